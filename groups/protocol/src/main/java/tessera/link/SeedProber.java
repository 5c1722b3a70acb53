package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.ServerId;
import tessera.runtime.Clock;

/**
 * Sends hellos to seed addresses, whose servers are not yet known by name, and records which server
 * answered at each.
 *
 * <p>A whole fleet may start at once, and all of it has the same few seeds. A server therefore
 * greets one seed at a time, with one exponential backoff for all of them, and a seed answers only
 * so many greetings in a second. The exception is a server that is <em>in a hurry</em>, because it
 * is a seed itself or is founding the cluster. There are few of those, and each greets all seeds at
 * once.
 */
final class SeedProber {
  /** The latest claim that a server of some cluster has made on this one. */
  private record Claimant(long cluster, long nanos) {}

  /**
   * The number is never given to another seed, since an answer may come after this one has gone.
   */
  private record Seed(int number, Address address, HandshakeBackoff hellos) {}

  /**
   * How long after it starts a server insists that a majority of its seeds agree on the cluster id.
   */
  private static final long GRACE_NANOS = SECONDS.toNanos(1);

  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(4);

  /** A server that has met one seed can join, so it gives way to those that have met none. */
  private static final long MAX_PAUSE_AFTER_MEETING_NANOS = SECONDS.toNanos(16);

  /** This many handshakes take about a seventh of one core in a JVM that has just started. */
  private static final int MAX_GREETINGS_PER_PERIOD = 32;

  /** This is not zero, because a server must be able to join a fleet that is always busy. */
  private static final int MAX_BACKLOGGED_GREETINGS_PER_PERIOD = 2;

  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(500);

  /** A claim no longer stands in the way of a founding if it is not repeated within this time. */
  private static final long CLAIM_NANOS = SECONDS.toNanos(5);

  private static final int MAX_CLAIMANTS = 16;

  /** Those that only list this server come and go, and must not displace those that invite it. */
  private final Map<ServerId, Claimant> inviters = new LinkedHashMap<>();

  private final Map<ServerId, Claimant> claimants = new LinkedHashMap<>();
  private final List<Seed> seeds = new ArrayList<>();
  private final Map<Address, Occupant> occupants = new HashMap<>();

  /**
   * The cluster id that each server last reported, since a server may learn its cluster after it
   * was first contacted.
   */
  private final Map<ServerId, Long> clusters = new HashMap<>();

  private final Clock clock;
  private final Clock.Timer timer;
  private final Predicate<Occupant> isMet;
  private final ObjIntConsumer<Address> sayHello;
  private final ServerId self;
  private final Address advertised;
  private final RandomGenerator random;
  private final RateLimit greetings = new RateLimit(MAX_GREETINGS_PER_PERIOD, PERIOD_NANOS);
  private final RateLimit backloggedGreetings =
      new RateLimit(MAX_BACKLOGGED_GREETINGS_PER_PERIOD, PERIOD_NANOS);
  private @Nullable Occupant reclaimant;
  private boolean isInHurry;
  private long pauseNanos = FIRST_PAUSE_NANOS;
  private int turn;
  private int lastNumber;
  private long backloggedUntilNanos;

  /** How many seeds have had their turn, counting each time. The latest may yet answer. */
  private long turnsTaken;

  /**
   * Creates a prober that sends hellos, tagged with the seed's number, to each seed until its
   * occupant satisfies {@code isMet}.
   */
  SeedProber(
      ServerId self,
      Address advertised,
      Clock clock,
      RandomGenerator random,
      Predicate<Occupant> isMet,
      ObjIntConsumer<Address> sayHello) {
    this.self = self;
    this.advertised = advertised;
    this.random = random;
    this.clock = clock;
    this.isMet = isMet;
    this.sayHello = sayHello;
    this.timer = clock.timer(this::greetUnmet);
    occupants.put(advertised, Occupant.self(self, advertised));
  }

  void add(Address address) {
    if (seeds.stream().noneMatch(seed -> seed.address().equals(address))) {
      seeds.add(new Seed(++lastNumber, address, new HandshakeBackoff()));
      turn = random.nextInt(seeds.size());
      review();
    }
  }

  void retainOnly(List<Address> addresses) {
    seeds.removeIf(seed -> !addresses.contains(seed.address()));
  }

  private @Nullable Address greetedWith(int greeting) {
    return seeds.stream()
        .filter(seed -> seed.number() == greeting)
        .map(Seed::address)
        .findAny()
        .orElse(null);
  }

  /** Greets all seeds at once from now on. */
  void hurry() {
    if (!isInHurry) {
      isInHurry = true;
      review();
    }
  }

  /** Answers far fewer greetings for one period, because this server has left datagrams unread. */
  void onBacklog() {
    backloggedUntilNanos = clock.nanos() + PERIOD_NANOS;
  }

  /**
   * Returns whether to answer a hello. Only greetings are limited, and not those of other seeds, so
   * a crowd of starting servers delays neither the founding nor any group.
   */
  boolean mayAnswer(Hello hello) {
    return hello.greeting() == 0
        || seeds.stream().anyMatch(seed -> seed.address().equals(hello.advertised()))
        || (clock.nanos() < backloggedUntilNanos ? backloggedGreetings : greetings)
            .tryNow(clock.nanos());
  }

  /** Checks the seeds again. Call this when the session with a seed's server may have ended. */
  void review() {
    timer.setWithin(0);
  }

  @Nullable Occupant occupantOf(Address address) {
    return occupants.get(address);
  }

  /**
   * Records the sender of an answer. {@code greeting} is the number of the seed that it answers
   * for, or zero.
   */
  void onAnswer(Hello hello, int greeting) {
    Occupant occupant = Occupant.of(hello, clock.nanos());
    Address greeted = greetedWith(greeting);
    if (greeted != null && !occupants.containsKey(greeted)) {
      // A seed's first answer lets the next one be greeted at once, with no longer a pause.
      pauseNanos = Math.max(FIRST_PAUSE_NANOS, pauseNanos / 2);
      review();
    }
    Occupant displaced = occupants.get(hello.advertised());
    if (displaced != null && !displaced.server().equals(occupant.server())) {
      onDisplaced(displaced.server());
    }
    if (occupants.size() < LinkTable.MAX_PEERS || occupants.containsKey(hello.advertised())) {
      occupants.put(hello.advertised(), occupant);
      clusters.put(occupant.server(), occupant.cluster());
    }
    // A seed that is listed by an alias must be greeted again to learn that it is in a new cluster.
    for (Seed seed : seeds) {
      Occupant former = occupants.get(seed.address());
      if (former != null
          && former.server().equals(occupant.server())
          && former.cluster() != occupant.cluster()
          && occupant.cluster() != 0
          && former.cluster() != 0
          && greeted == null) {
        sayHello.accept(seed.address(), seed.number());
      }
    }
    if (greeted != null) {
      Occupant former = occupants.put(greeted, occupant);
      if (former != null && !former.server().equals(occupant.server())) {
        review();
      }
    }
    onClaim(hello);
  }

  /** Another server has this one's address now, though the session with it may never end. */
  private void onDisplaced(ServerId server) {
    for (int i = 0; i < seeds.size(); i++) {
      Occupant former = occupants.get(seeds.get(i).address());
      if (former != null && former.server().equals(server) && !server.equals(self)) {
        sayHello.accept(seeds.get(i).address(), seeds.get(i).number());
        review();
      }
    }
  }

  /**
   * Notes that a greeting has come back to this server. The address may be an alias of its own, but
   * the network may also have reflected it. So the seed is still greeted, and any other answer
   * wins.
   */
  void onOwnGreeting(int greeting) {
    Address greeted = greetedWith(greeting);
    if (greeted != null
        && occupants.putIfAbsent(greeted, Occupant.self(self, advertised)) == null) {
      review();
    }
  }

  /** Records the claim of a hello, which must not be a replay from an earlier start. */
  void onClaim(Hello hello) {
    if (hello.claim() == Claim.RECLAIMED) {
      reclaimant = Occupant.of(hello, clock.nanos());
    } else if (hello.claim() == Claim.LISTED || hello.claim() == Claim.INVITED) {
      Map<ServerId, Claimant> table = hello.claim() == Claim.INVITED ? inviters : claimants;
      table.put(hello.sender().server(), new Claimant(hello.cluster(), clock.nanos()));
      if (table.size() > MAX_CLAIMANTS) {
        table.remove(table.keySet().iterator().next());
      }
    }
  }

  /** Returns a server that has lately made this claim on this one, or a stronger claim. */
  @Nullable ServerId claimant(Claim least) {
    return Stream.concat(
            inviters.entrySet().stream(),
            least == Claim.INVITED ? Stream.empty() : claimants.entrySet().stream())
        .filter(entry -> clock.nanos() - entry.getValue().nanos() < CLAIM_NANOS)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  @Nullable Occupant reclaimant() {
    return reclaimant;
  }

  List<ServerId> inviters() {
    return List.copyOf(inviters.keySet());
  }

  /**
   * Records the cluster that a server reports within its session. A seed that was met before the
   * founding sends no further hello, and its vote is needed to meet any other server. A session
   * names only the id, so the seed is greeted again for its ancestors.
   */
  void onCluster(ServerId server, long cluster) {
    Long former = clusters.replace(server, cluster);
    if (former != null && former != cluster) {
      review();
    }
  }

  /**
   * Returns whether a server that does not know its cluster may join this one. Every cluster
   * numbers its groups in the same way, so a stray data folder from another cluster would fill an
   * empty disk with the wrong replicas. A majority of the seeds decides. After the grace period,
   * and once every seed has had time to answer, a plurality of those that did is enough. If none of
   * them names a cluster, a cluster that invites this server is accepted, unless another does too.
   */
  boolean acceptsCluster(long cluster) {
    var votes = new HashMap<Long, Integer>();
    boolean isAnyFenced = false;
    for (Seed seed : seeds) {
      Occupant occupant = occupants.get(seed.address());
      if (occupant != null) {
        votes.merge(voteOf(occupant), 1, Integer::sum);
        isAnyFenced |= occupant.facts().isFenced();
      }
    }
    int inFavour = votes.getOrDefault(cluster, 0);
    votes.remove(cluster);
    votes.remove(0L);
    int against = votes.values().stream().max(Integer::compare).orElse(0);
    boolean isInvited =
        against == 0
            && !inviters.isEmpty()
            && inviters.values().stream().allMatch(inviter -> inviter.cluster() == cluster);
    return seeds.isEmpty()
        || (inFavour > seeds.size() / 2 && !isAnyFenced)
        || ((inFavour > against || isInvited) && clock.nanos() >= GRACE_NANOS && hasAskedAll());
  }

  /** A fenced seed votes for the cluster of its lineage that serves, if a seed is in that one. */
  private long voteOf(Occupant seed) {
    long own = clusterOf(seed.server());
    if (!seed.facts().isFenced()) {
      return own;
    }
    return seeds.stream()
        .map(other -> occupants.get(other.address()))
        .filter(other -> other != null && !other.facts().isFenced())
        .map(other -> clusterOf(other.server()))
        .filter(cluster -> cluster != 0 && ClusterId.lineageOf(cluster) == ClusterId.lineageOf(own))
        .findFirst()
        .orElse(own);
  }

  /** Returns the cluster that the seeds name by {@link #acceptsCluster that rule}, or else zero. */
  long acceptedCluster() {
    return clusters.values().stream()
        .filter(cluster -> cluster != 0 && !seeds.isEmpty() && acceptsCluster(cluster))
        .findAny()
        .orElse(0L);
  }

  /** Returns the id as a hello has named it, or none if no hello has. */
  ClusterId withAncestors(long cluster) {
    return occupants.values().stream()
        .map(occupant -> occupant.facts().ancestry())
        .filter(known -> known.id() == cluster)
        .findAny()
        .orElse(ClusterId.NONE);
  }

  long clusterOf(ServerId server) {
    return clusters.getOrDefault(server, 0L);
  }

  private boolean hasAskedAll() {
    return isInHurry
        || turnsTaken > seeds.size()
        || seeds.stream().allMatch(seed -> occupants.containsKey(seed.address()));
  }

  private void greetUnmet() {
    isInHurry |= seeds.stream().anyMatch(this::isSelf);
    if (isInHurry) {
      greetAll();
    } else {
      greetNext();
    }
  }

  private void greetAll() {
    for (int i = 0; i < seeds.size(); i++) {
      Seed seed = seeds.get(i);
      if (!isMet(seed)) {
        if (seed.hellos().tryNow(clock.nanos())) {
          sayHello.accept(seed.address(), seed.number());
        }
        timer.setWithin(seed.hellos().dueNanos() - clock.nanos());
      }
    }
  }

  private void greetNext() {
    for (int i = 0; i < seeds.size(); i++) {
      turn = (turn + 1) % seeds.size();
      turnsTaken++;
      if (!isMet(seeds.get(turn))) {
        sayHello.accept(seeds.get(turn).address(), seeds.get(turn).number());
        timer.setAfter(random.nextLong(pauseNanos / 2, pauseNanos));
        boolean hasMetOne = seeds.stream().anyMatch(this::isMet);
        pauseNanos =
            Math.min(2 * pauseNanos, hasMetOne ? MAX_PAUSE_AFTER_MEETING_NANOS : MAX_PAUSE_NANOS);
        return;
      }
    }
  }

  /**
   * An answer shows who has received a greeting, but the network decides where a greeting goes. A
   * seed therefore stays unmet while it seems to be this server or the same as another seed.
   */
  private boolean isMet(Seed seed) {
    Occupant occupant = occupants.get(seed.address());
    return seed.address().equals(advertised)
        || (occupant != null
            && occupant.cluster() == clusterOf(occupant.server())
            && !isSelf(seed)
            && isMet.test(occupant)
            && !isShared(seed, occupant));
  }

  private boolean isShared(Seed seed, Occupant occupant) {
    return seeds.stream()
        .filter(other -> !other.equals(seed))
        .map(other -> occupants.get(other.address()))
        .anyMatch(other -> other != null && other.server().equals(occupant.server()));
  }

  private boolean isSelf(Seed seed) {
    Occupant occupant = occupants.get(seed.address());
    return occupant != null && occupant.server().equals(self);
  }
}
