package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Capped exponential backoff for the hellos sent to one destination. */
final class HandshakeBackoff {
  private static final long FIRST_NANOS = MILLISECONDS.toNanos(10);

  private long intervalNanos = FIRST_NANOS;
  private long dueNanos;

  /** Returns whether an attempt may be made now, and if so records it. */
  boolean tryNow(long nowNanos) {
    if (nowNanos < dueNanos) {
      return false;
    }
    dueNanos = nowNanos + intervalNanos;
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
