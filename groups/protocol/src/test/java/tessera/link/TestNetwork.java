package tessera.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import tessera.base.Address;
import tessera.runtime.Clock;
import tessera.runtime.Network;

/** A seeded, in-memory network with simulated time, which can inject any fault that UDP allows. */
public final class TestNetwork {
  public static final long ONE_WAY_NANOS = MICROSECONDS.toNanos(500);

  /** A datagram as it was sent. Each server's host is its name. */
  public record Datagram(Address from, Address to, byte[] bytes) {
    public boolean isFrom(TestServer server) {
      return from.equals(server.address);
    }

    public boolean isTo(TestServer server) {
      return to.equals(server.address);
    }
  }

  private record Arrival(long nanos, long order, Datagram datagram) {}

  public final Random random;
  public final List<Datagram> sent = new ArrayList<>();
  public double loss;
  public double duplication;
  public double garbling;
  public boolean admitsProbes = true;
  public boolean hasJumboFrames;
  public Predicate<Datagram> blocked = datagram -> false;
  public ToLongFunction<Datagram> delayNanos = datagram -> ONE_WAY_NANOS;

  private final Map<Address, TestServer> servers = new LinkedHashMap<>();
  private final PriorityQueue<Arrival> arrivals =
      new PriorityQueue<>(Comparator.comparingLong(Arrival::nanos).thenComparing(Arrival::order));
  private long nanos;
  private long scheduled;

  /** The property {@code tessera.seed} varies the seed; see {@code testing/sim/scenarios}. */
  public TestNetwork(long seed) {
    random = new Random(seed + (Long.getLong("tessera.seed", 0) << Integer.SIZE));
  }

  public long nanos() {
    return nanos;
  }

  /** Starts a server that knows the others' addresses, replacing any of that name. */
  public TestServer start(String name) {
    TestServer server = start(name, new Address(name, 7400), new byte[32]);
    for (TestServer other : servers.values()) {
      server.links.learn(other.id, other.address);
      other.links.learn(server.id, server.address);
    }
    return server;
  }

  /** Starts a server that knows no other server's address. */
  public TestServer start(String name, Address address, byte[] secret) {
    var server = new TestServer(name, address, secret, this);
    servers.put(address, server);
    return server;
  }

  public void kill(TestServer server) {
    servers.remove(server.address);
  }

  /** Delivers a datagram at once, regardless of the network's conditions. */
  public void inject(Datagram datagram) {
    arrivals.add(new Arrival(nanos, scheduled++, datagram));
  }

  public void runMillis(long millis) {
    run(nanos + MILLISECONDS.toNanos(millis), () -> false);
  }

  /**
   * Runs until the goal is reached and returns the milliseconds taken. It fails if the limit passes
   * first.
   */
  public double runUntil(BooleanSupplier goal, long limitMillis) {
    long startNanos = nanos;
    run(nanos + MILLISECONDS.toNanos(limitMillis), goal);
    assertThat(goal.getAsBoolean()).as("the goal, after %d ms", limitMillis).isTrue();
    return (nanos - startNanos) / 1e6;
  }

  void send(Datagram datagram) {
    assertThat(datagram.bytes().length)
        .isLessThanOrEqualTo(
            hasJumboFrames ? Network.JUMBO_DATAGRAM_BYTES : Network.MAX_DATAGRAM_BYTES);
    sent.add(datagram);
    if (blocked.test(datagram) || random.nextDouble() < loss) {
      return;
    }
    do {
      Datagram copy = random.nextDouble() < garbling ? garble(datagram) : datagram;
      arrivals.add(new Arrival(nanos + delayNanos.applyAsLong(copy), scheduled++, copy));
    } while (random.nextDouble() < duplication);
  }

  private Datagram garble(Datagram datagram) {
    byte[] bytes = datagram.bytes().clone();
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return new Datagram(datagram.from(), datagram.to(), bytes);
  }

  private void run(long endNanos, BooleanSupplier goal) {
    while (true) {
      while (!arrivals.isEmpty() && arrivals.element().nanos() <= nanos) {
        Datagram datagram = arrivals.remove().datagram();
        TestServer server = servers.get(datagram.to());
        if (server != null) {
          server.enqueue(datagram);
        }
      }
      long next = Clock.NEVER;
      for (TestServer server : servers.values()) {
        next = Math.min(next, server.turn());
      }
      if (goal.getAsBoolean() || nanos == endNanos) {
        return;
      }
      next = arrivals.isEmpty() ? next : Math.min(next, arrivals.element().nanos());
      nanos = Math.max(nanos, Math.min(next, endNanos));
    }
  }
}
