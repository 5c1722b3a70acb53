package tessera.discovery;

import java.util.List;
import java.util.Objects;
import tessera.base.Address;
import tessera.directory.ServerEntry;
import tessera.group.api.Roster;
import tessera.link.DatagramLinks;

/**
 * The servers through which this one finds its cluster. They are addresses, and tell their names.
 */
public final class SeedList {
  private final ServerEntry self;
  private final List<Address> addresses;
  private final DatagramLinks links;

  public SeedList(ServerEntry self, List<Address> addresses, DatagramLinks links) {
    this.self = self;
    this.addresses = addresses;
    this.links = links;
    addresses.forEach(links::greet);
  }

  /** Sorted, so that every seed makes the same roster of them, whatever its command line. */
  Roster answered() {
    return new Roster(
        addresses.stream()
            .map(links::serverAt)
            .filter(Objects::nonNull)
            .distinct()
            .sorted()
            .toList());
  }

  boolean includeThisServer() {
    return addresses.stream().anyMatch(this::isSelf);
  }

  String ownZone() {
    return self.zone();
  }

  List<Address> silent() {
    return addresses.stream().filter(seed -> links.serverAt(seed) == null).toList();
  }

  List<Address> foreign() {
    return addresses.stream().filter(links::isForeign).toList();
  }

  /**
   * Whether any belongs to a cluster, though it may hold no replica of the directory to prove it.
   */
  boolean knowOfACluster() {
    return addresses.stream().anyMatch(links::isFounded);
  }

  /** Whether the seeds disown this server. One stray seed must not end a healthy server. */
  boolean disownThisServer() {
    int foreign = foreign().size();
    long others = addresses.stream().filter(seed -> !isSelf(seed)).count();
    return foreign > addresses.size() / 2 || (foreign > 0 && foreign == others);
  }

  private boolean isSelf(Address seed) {
    return seed.equals(self.address()) || self.id().equals(links.serverAt(seed));
  }
}
