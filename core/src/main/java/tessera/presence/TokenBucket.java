package tessera.presence;

import static java.util.concurrent.TimeUnit.SECONDS;

/** A rate limit that needs no timer: a token bucket that holds one second's worth. */
final class TokenBucket {
  private static final long BURST_NANOS = SECONDS.toNanos(1);

  private final long nanosEach;
  private long spentUntilNanos;

  TokenBucket(int perSecond) {
    this.nanosEach = BURST_NANOS / perSecond;
  }

  /** May overdraw, so that a word for more seats than the rate allows is slowed, not silenced. */
  boolean take(int count, long nowNanos) {
    if (spentUntilNanos - nowNanos >= BURST_NANOS) {
      return false;
    }
    spentUntilNanos = Math.max(spentUntilNanos, nowNanos) + count * nanosEach;
    return true;
  }
}
