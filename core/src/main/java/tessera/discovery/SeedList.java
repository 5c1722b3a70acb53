package tessera.discovery;

import java.util.List;
import java.util.Objects;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.directory.ServerEntry;
import tessera.group.api.Roster;
import tessera.link.DatagramLinks;

/**
 * The seed servers through which this server finds its cluster. They are configured by address, and
 * their names are learned when they answer.
 */
public final class SeedList {
  private final ServerEntry self;
  private final List<Address> addresses;
  private final DatagramLinks links;

  public SeedList(ServerEntry self, List<Address> addresses, DatagramLinks links) {
    this.self = self;
    this.addresses = addresses;
    this.links = links;
    links.greetInTurn(addresses);
  }

  /** Greets all seeds at once, because the cluster cannot be founded without any of them. */
  void hurry() {
    addresses.forEach(links::greet);
  }

  /** Returns the seeds with which there is a session. */
  List<ServerId> met() {
    return answered().servers().stream().filter(seed -> links.sessionWith(seed) != null).toList();
  }

  /**
   * Returns the seeds that have answered, sorted so that every seed builds the same roster whatever
   * the order on its command line.
   */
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
   * Whether any seed already belongs to a cluster, even if it holds no replica of the directory.
   */
  boolean knowOfACluster() {
    return addresses.stream().anyMatch(links::isFounded);
  }

  /**
   * Whether most seeds, or all the others, belong to a different cluster. One misconfigured seed
   * must not stop a healthy server.
   */
  boolean belongToAnotherCluster() {
    int foreign = foreign().size();
    long others = addresses.stream().filter(seed -> !isSelf(seed)).count();
    return foreign > addresses.size() / 2 || (foreign > 0 && foreign == others);
  }

  private boolean isSelf(Address seed) {
    return seed.equals(self.address()) || self.id().equals(links.serverAt(seed));
  }
}
