package tessera.discovery;

import java.util.random.RandomGenerator;

/** Capped exponential backoff with jitter. */
final class Backoff {
  private final long firstNanos;
  private final long maxNanos;
  private final RandomGenerator random;
  private long nanos;

  Backoff(long firstNanos, long maxNanos, RandomGenerator random) {
    this.firstNanos = firstNanos;
    this.maxNanos = maxNanos;
    this.random = random;
    this.nanos = firstNanos;
  }

  /** Returns the delay after one more failure. */
  long next() {
    long delayNanos = random.nextLong(nanos / 2, nanos);
    nanos = Math.min(2 * nanos, maxNanos);
    return delayNanos;
  }

  void reset() {
    nanos = firstNanos;
  }
}
