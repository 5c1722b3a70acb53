package tessera.discovery;

import java.util.List;
import java.util.Objects;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.link.DatagramLinks;

/** Passes servers' addresses on, since an excerpt has only those of its server's neighbours. */
public record AddressDistributor(DirectoryMirror mirror, DatagramLinks links) {
  /** Of those that are on record here. */
  public List<Report.Site> sitesOf(List<ServerId> servers) {
    return servers.stream()
        .map(mirror.directory()::seat)
        .filter(Objects::nonNull)
        .map(seat -> new Report.Site(seat.id(), seat.server().address(), seat.server().zone()))
        .toList();
  }

  /** Hearsay gives way to the mirror, which is kept up to date. */
  public void learn(Report.Site site) {
    if (mirror.directory().seat(site.server()) == null) {
      links.learn(site.server(), site.address());
    }
  }
}
