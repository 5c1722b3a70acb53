package tessera.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.runtime.Clock;

/**
 * Sends hellos to seed addresses, whose servers are not yet known by name, and records which server
 * answered at each.
 */
final class SeedProber {
  /** The server that answered at an address. */
  record Occupant(ServerId server, long cluster) {}

  private record Seed(Address address, HandshakeBackoff hellos) {}

  /**
   * How long after it starts a server insists that a majority of its seeds agree on the cluster id.
   */
  private static final long GRACE_NANOS = SECONDS.toNanos(1);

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

  /**
   * Creates a prober that sends hellos, tagged with the seed's number, to each seed until its
   * occupant satisfies {@code isMet}.
   */
  SeedProber(Clock clock, Predicate<Occupant> isMet, ObjIntConsumer<Address> sayHello) {
    this.clock = clock;
    this.isMet = isMet;
    this.sayHello = sayHello;
    this.timer = clock.timer(this::greetUnmet);
  }

  void add(Address address) {
    if (seeds.stream().noneMatch(seed -> seed.address().equals(address))) {
      seeds.add(new Seed(address, new HandshakeBackoff()));
      review();
    }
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
    var occupant = new Occupant(hello.sender().server(), hello.cluster());
    if (occupants.size() < LinkTable.MAX_PEERS || occupants.containsKey(hello.advertised())) {
      occupants.put(hello.advertised(), occupant);
      clusters.put(occupant.server(), occupant.cluster());
    }
    if (greeting >= 1 && greeting <= seeds.size()) {
      occupants.put(seeds.get(greeting - 1).address(), occupant);
    }
  }

  /**
   * Returns whether a server that does not know its cluster may join this one. Every cluster
   * numbers its groups in the same way, so a stray data folder from another cluster would fill an
   * empty disk with the wrong replicas. A majority of the seeds decides. After the grace period, a
   * plurality of those that answered is enough.
   */
  boolean acceptsCluster(long cluster) {
    var votes = new HashMap<Long, Integer>();
    for (Seed seed : seeds) {
      Occupant occupant = occupants.get(seed.address());
      if (occupant != null) {
        votes.merge(clusters.getOrDefault(occupant.server(), 0L), 1, Integer::sum);
      }
    }
    int inFavour = votes.getOrDefault(cluster, 0);
    votes.remove(cluster);
    votes.remove(0L);
    int against = votes.values().stream().max(Integer::compare).orElse(0);
    return seeds.isEmpty()
        || inFavour > seeds.size() / 2
        || (inFavour > against && clock.nanos() >= GRACE_NANOS);
  }

  void onOwnAddress(Address address, ServerId self) {
    occupants.put(address, new Occupant(self, 0));
  }

  private void greetUnmet() {
    for (int i = 0; i < seeds.size(); i++) {
      Seed seed = seeds.get(i);
      Occupant occupant = occupants.get(seed.address());
      if (occupant == null || !isMet.test(occupant)) {
        if (seed.hellos().tryNow(clock.nanos())) {
          sayHello.accept(seed.address(), i + 1);
        }
        timer.setWithin(seed.hellos().dueNanos() - clock.nanos());
      }
    }
  }
}
