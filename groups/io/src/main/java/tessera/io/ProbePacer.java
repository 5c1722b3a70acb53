package tessera.io;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * Spaces the datagrams for silent peers, so that they fill at most half of the socket's buffer.
 * Linux charges a datagram to its socket for as long as it asks in vain for the hardware address of
 * a machine that is off. A full buffer would hold up the datagrams for all other peers.
 */
final class ProbePacer {
  /** How long Linux asks by default. */
  private static final long HELD_NANOS = SECONDS.toNanos(3);

  /** What Linux charges for a datagram beyond its length, rounded up. */
  private static final int OVERHEAD_BYTES = 1024;

  /** While the gap is shorter than this, a stream's first datagram is not held back. */
  private static final long PROMPT_NANOS = SECONDS.toNanos(1) / 10;

  private static final long FORGET_NANOS = SECONDS.toNanos(10);

  private static final class Stream {
    long askedNanos;
    long dueNanos;
  }

  /** The stream that asked longest ago comes first. */
  private final LinkedHashMap<Object, Stream> streams = new LinkedHashMap<>(16, 0.75f, true);

  private final IntSupplier budgetBytes;
  private final RandomGenerator random;

  ProbePacer(IntSupplier budgetBytes, RandomGenerator random) {
    this.budgetBytes = budgetBytes;
    this.random = random;
  }

  boolean admits(Object key, int bytes, long nowNanos) {
    Stream stream = streams.get(key);
    if (stream == null) {
      stream = new Stream();
      streams.put(key, stream);
      stream.dueNanos = nowNanos + (long) (random.nextDouble() * gapNanos(bytes)) - PROMPT_NANOS;
    }
    stream.askedNanos = nowNanos;
    for (var oldest = streams.values().iterator();
        nowNanos - oldest.next().askedNanos > FORGET_NANOS; ) {
      oldest.remove();
    }
    if (nowNanos - stream.dueNanos < 0) {
      return false;
    }
    // The peers of a lost zone fall silent together, and their datagrams must not stay in step.
    stream.dueNanos = nowNanos + (long) (random.nextDouble(0.5, 1.5) * gapNanos(bytes));
    return true;
  }

  private double gapNanos(int bytes) {
    return (double) HELD_NANOS * streams.size() * (OVERHEAD_BYTES + bytes) / budgetBytes.getAsInt();
  }
}
