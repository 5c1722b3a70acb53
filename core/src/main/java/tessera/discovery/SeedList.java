package tessera.discovery;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.directory.ServerEntry;
import tessera.group.api.Roster;
import tessera.link.Claim;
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

  /** Returns the seeds with which there is a session, and then the {@link #inviters}. */
  List<ServerId> met() {
    return Stream.concat(
            answered().servers().stream().filter(seed -> links.sessionWith(seed) != null),
            inviters().stream())
        .distinct()
        .toList();
  }

  /** Returns the directory's members that have called this server. They can stand in for seeds. */
  List<ServerId> inviters() {
    return links.inviters();
  }

  /**
   * Returns the seeds that a server's cluster must vouch for, before this server may join it. One
   * answer is not enough, because a mistaken address may belong to another cluster with the same
   * secret. There are none if most seeds name that cluster.
   */
  List<Address> toBeVouchedBy(ServerId server) {
    return agreeOn(links.clusterOf(server))
        ? List.of()
        : others().stream().map(links::advertisedAt).toList();
  }

  /** Whether a server without a cluster finds that one at most of its seeds, or has no others. */
  boolean agreeOn(long cluster) {
    List<Address> agreeing =
        others().stream()
            .filter(
                seed -> {
                  ServerId occupant = links.serverAt(seed);
                  return occupant != null && links.clusterOf(occupant) == cluster;
                })
            .toList();
    return others().isEmpty() || areMost(agreeing);
  }

  /** Whether a seed names a cluster that would have to vouch for the others. */
  boolean areInDoubt() {
    return met().stream()
        .anyMatch(seed -> links.clusterOf(seed) != 0 && !toBeVouchedBy(seed).isEmpty());
  }

  /** Whether an address is in the list, perhaps under another host name. */
  boolean include(Address address) {
    return addresses.stream().map(this::resolved).toList().contains(resolved(address));
  }

  Address resolved(Address address) {
    return links.resolved(address);
  }

  /** Returns the server that has a session from that address, which need not be in the list. */
  @Nullable ServerId inSessionAt(Address address) {
    ServerId server = links.serverAt(address);
    return server != null
            && links.sessionWith(server) != null
            && address.equals(links.addressOf(server))
        ? server
        : null;
  }

  @Nullable ServerId claimant(Claim least) {
    return links.claimant(least);
  }

  /**
   * Says why the seeds' answers cannot be trusted for a founding. The network may have taken
   * greetings to other servers than they were meant for, or back to this one. A few wiped seeds
   * would then pass for all of them, and would found a second cluster.
   */
  Optional<String> ambiguity() {
    if (answered().size() < addresses.size()) {
      return Optional.of(
          "finds only "
              + answered().servers()
              + " at "
              + addresses
              + ", but needs a different seed at each");
    }
    return addresses.size() == 1 && !addresses.contains(self.address())
        ? Optional.of("is a sole seed, and must be listed as " + self.address())
        : Optional.empty();
  }

  /** Identifies the list, whatever its order. It is never 0. */
  long digest() {
    return addresses.stream().mapToLong(seed -> seed.toString().hashCode()).sum() << 1 | 1;
  }

  List<Address> others() {
    return addresses.stream().filter(seed -> !isSelf(seed)).toList();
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

  ServerId ownName() {
    return self.id();
  }

  Address ownAddress() {
    return self.address();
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
    return addresses.stream().anyMatch(seed -> links.clusterAt(seed) != 0);
  }

  /**
   * Whether these are most of the seeds, or all but this server. One misconfigured seed must not
   * stop a healthy server.
   */
  boolean areMost(List<Address> some) {
    return !some.isEmpty()
        && (some.size() > addresses.size() / 2 || some.size() == others().size());
  }

  private boolean isSelf(Address seed) {
    return seed.equals(self.address()) || self.id().equals(links.serverAt(seed));
  }
}
