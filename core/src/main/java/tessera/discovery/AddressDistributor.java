package tessera.discovery;

import java.util.List;
import java.util.Objects;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.link.DatagramLinks;
import tessera.routing.Zones;

/**
 * Attaches servers' addresses to messages and learns them from messages, because an excerpt holds
 * only the addresses of a server's neighbours.
 */
public record AddressDistributor(DirectoryMirror mirror, DatagramLinks links, Zones zones) {
  /** Returns the addresses of those servers that the mirror knows. */
  public List<Report.Site> sitesOf(List<ServerId> servers) {
    return servers.stream()
        .map(mirror.directory()::position)
        .filter(Objects::nonNull)
        .map(
            position ->
                new Report.Site(
                    position.id(), position.server().address(), position.server().zone()))
        .toList();
  }

  /** Returns the addresses of all servers that the mirror lists as neither down nor removed. */
  public List<Report.Site> sitesThatMayRun() {
    return sitesOf(
        mirror.directory().positions().stream()
            .filter(position -> !position.isDown() && position.duty() != FleetPosition.Duty.REMOVED)
            .map(FleetPosition::id)
            .toList());
  }

  /** Returns the servers that have a session with this one, but are missing from its mirror. */
  public List<ServerId> unlistedPeers() {
    return links.peers().stream().filter(id -> mirror.directory().position(id) == null).toList();
  }

  /**
   * Learns an address from another server, unless the mirror has one. The mirror wins because it is
   * kept up to date.
   */
  public void learn(Report.Site site) {
    if (mirror.directory().position(site.server()) == null) {
      links.learn(site.server(), site.address());
      zones.learn(site.server(), site.zone());
    }
  }

  /** Has the link to the server try its next handshake at once. */
  public void hurry(ServerId server) {
    links.hurry(server);
  }
}
