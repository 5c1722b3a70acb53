package tessera.presence;

import static java.util.concurrent.TimeUnit.SECONDS;

/** A token bucket rate limiter that holds one second of tokens and needs no timer. */
final class TokenBucket {
  private static final long BURST_NANOS = SECONDS.toNanos(1);

  private final long nanosEach;
  private long spentUntilNanos;

  TokenBucket(int perSecond) {
    this.nanosEach = BURST_NANOS / perSecond;
  }

  /**
   * Takes tokens unless the bucket is empty. It may overdraw, so that an update with more
   * recipients than the bucket holds can still be sent occasionally.
   */
  boolean take(int count, long nowNanos) {
    if (spentUntilNanos - nowNanos >= BURST_NANOS) {
      return false;
    }
    spentUntilNanos = Math.max(spentUntilNanos, nowNanos) + count * nanosEach;
    return true;
  }
}
