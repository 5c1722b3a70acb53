package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Spaces the hellos sent to one destination. The interval doubles at first, and then grows in
 * proportion to the silence. A long outage thus costs almost nothing, and is prolonged by only a
 * small share. Senders that began at different times never fall into step.
 */
final class HandshakeBackoff {
  private static final long FIRST_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_NANOS = SECONDS.toNanos(2);
  private static final int SILENCE_DIVISOR = 8;

  private long intervalNanos = FIRST_NANOS;
  private long firstTryNanos;
  private long dueNanos;

  /** Returns whether an attempt may be made now, and if so records it. */
  boolean tryNow(long nowNanos) {
    if (nowNanos < dueNanos) {
      return false;
    }
    if (intervalNanos == FIRST_NANOS) {
      firstTryNanos = nowNanos;
    }
    long shareNanos = Math.min((nowNanos - firstTryNanos) / SILENCE_DIVISOR, MAX_NANOS);
    dueNanos = nowNanos + Math.max(intervalNanos, shareNanos);
    intervalNanos = Math.min(2 * intervalNanos, RttEstimator.MAX_TIMEOUT_NANOS);
    return true;
  }

  long dueNanos() {
    return dueNanos;
  }

  /** Resets the backoff, because there is new information about the destination. */
  void reset(long nowNanos) {
    intervalNanos = FIRST_NANOS;
    dueNanos = Math.min(dueNanos, nowNanos + FIRST_NANOS);
  }
}
