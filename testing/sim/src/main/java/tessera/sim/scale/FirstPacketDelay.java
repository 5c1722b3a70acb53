package tessera.sim.scale;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import tessera.base.ServerId;
import tessera.sim.world.EventQueue;

/**
 * Holds the first datagrams between each pair of machines for a random time, as an overlay network
 * does while it looks up the path.
 */
final class FirstPacketDelay {
  private final Map<Set<ServerId>, Long> openNanos = new HashMap<>();
  private final EventQueue timeline;
  private final long fromNanos;
  private final long maxNanos;
  private final RandomGenerator random;

  FirstPacketDelay(EventQueue timeline, long afterNanos, long maxNanos, RandomGenerator random) {
    this.timeline = timeline;
    this.fromNanos = timeline.nanos() + afterNanos;
    this.maxNanos = maxNanos;
    this.random = random;
  }

  void pass(ServerId from, ServerId to, Runnable arrival) {
    long dueNanos =
        from.equals(to)
            ? 0
            : openNanos.computeIfAbsent(
                Set.of(from, to),
                unused ->
                    timeline.nanos() < fromNanos
                        ? 0
                        : timeline.nanos() + random.nextLong(maxNanos));
    if (dueNanos <= timeline.nanos()) {
      arrival.run();
    } else {
      timeline.after(dueNanos - timeline.nanos(), arrival);
    }
  }
}
