package tessera.discovery;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
 *
 * <p>A host name may stand for several servers, and all of them are greeted. Wherever most seeds
 * must agree, the name counts as one seed, and its best informed server speaks for it. New servers
 * that outnumber the old ones behind a name therefore still find the cluster.
 */
public final class SeedList {
  /** The list takes no more entries than this, and a directory no more replicas. */
  public static final int MAX_SEEDS = 9;

  private final ServerEntry self;
  private final Map<Address, SeedAddresses> listed = new LinkedHashMap<>();
  private final DatagramLinks links;

  public SeedList(ServerEntry self, List<Address> addresses, DatagramLinks links) {
    this.self = self;
    this.links = links;
    addresses.forEach(seed -> listed.put(seed, SeedAddresses.of(seed)));
    links.greetInTurn(addresses);
  }

  /** Takes note of what an entry of the list stands for now. */
  public void onResolved(Address seed, SeedAddresses addresses) {
    if (!addresses.equals(listed.replace(seed, addresses))) {
      links.greetInTurn(allAddresses());
    }
  }

  private List<Address> allAddresses() {
    return listed.values().stream().flatMap(seed -> seed.all().stream()).distinct().toList();
  }

  /** Returns one address for each entry of the list. */
  private List<Address> speakers() {
    return listed.values().stream().map(this::speakerFor).toList();
  }

  /** Prefers another server, of the cluster that most of them name, and then of this one's. */
  private Address speakerFor(SeedAddresses seed) {
    if (seed.all().size() == 1) {
      return seed.all().get(0);
    }
    List<Address> others = seed.all().stream().filter(address -> !isSelf(address)).toList();
    Map<Long, Long> votes = others.stream().collect(groupingBy(this::clusterAt, counting()));
    votes.remove(0L);
    return others.stream()
        .max(
            Comparator.<Address>comparingLong(other -> votes.getOrDefault(clusterAt(other), 0L))
                .thenComparing(other -> !links.isForeign(other))
                .thenComparing(other -> links.serverAt(other) != null))
        .orElse(seed.all().get(0));
  }

  /** A server may have named its cluster only within its session. */
  private long clusterAt(Address address) {
    ServerId server = links.serverAt(address);
    long cluster = links.clusterAt(address);
    return cluster != 0 || server == null ? cluster : links.clusterOf(server);
  }

  /** Greets all seeds at once, because the cluster cannot be founded without any of them. */
  void hurry() {
    allAddresses().forEach(links::greet);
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
    return allAddresses().stream().map(this::resolved).toList().contains(resolved(address));
  }

  /** Whether another seed is listed by exactly this address, or by a name that has it. */
  boolean includeOtherAt(Address address) {
    return (listed.containsKey(address) || allAddresses().contains(address)) && !isSelf(address);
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
    if (answered().size() < listed.size()) {
      return Optional.of(
          "finds only "
              + answered().servers()
              + " at "
              + listed.keySet()
              + ", but needs a different seed at each");
    }
    if (listed.size() == 1) {
      SeedAddresses sole = listed.values().iterator().next();
      if (!sole.canBeFoundedBy(answered().size())) {
        return Optional.of(
            "finds only %s at %s, but needs most of those servers, and three if there are as many"
                .formatted(answered().servers(), sole.all()));
      }
    }
    return answered().size() == 1 && !allAddresses().equals(List.of(self.address()))
        ? Optional.of("is a sole seed, and must be listed as " + self.address())
        : Optional.empty();
  }

  /** Identifies the list, whatever its order. It is never 0. */
  long digest() {
    return listed.keySet().stream().mapToLong(seed -> seed.toString().hashCode()).sum() << 1 | 1;
  }

  List<Address> others() {
    return speakers().stream().filter(seed -> !isSelf(seed)).toList();
  }

  /**
   * Returns the seeds that have answered, sorted so that every seed builds the same roster whatever
   * the order on its command line.
   */
  Roster answered() {
    return new Roster(
        allAddresses().stream()
            .map(links::serverAt)
            .filter(Objects::nonNull)
            .distinct()
            .sorted()
            .toList());
  }

  /** Returns the servers on which a new directory begins. */
  Roster founders() {
    return new Roster(answered().servers().stream().limit(MAX_SEEDS).toList());
  }

  boolean includeThisServer() {
    return allAddresses().stream().anyMatch(this::isSelf);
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
    return listed.entrySet().stream()
        .filter(seed -> seed.getValue().all().stream().allMatch(it -> links.serverAt(it) == null))
        .map(Map.Entry::getKey)
        .toList();
  }

  List<Address> foreign() {
    return speakers().stream().filter(links::isForeign).toList();
  }

  /**
   * Whether any seed already belongs to a cluster, even if it holds no replica of the directory.
   */
  boolean knowOfACluster() {
    return allAddresses().stream().anyMatch(seed -> links.clusterAt(seed) != 0);
  }

  /**
   * Whether these are most of the seeds, or all but this server. One misconfigured seed must not
   * stop a healthy server.
   */
  boolean areMost(List<Address> some) {
    return !some.isEmpty() && (some.size() > listed.size() / 2 || some.size() == others().size());
  }

  private boolean isSelf(Address seed) {
    return seed.equals(self.address()) || self.id().equals(links.serverAt(seed));
  }
}
