package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Spaces the hellos to one destination: closely at first, and never very far apart. */
final class HandshakeBackoff {
  private static final long FIRST_NANOS = MILLISECONDS.toNanos(10);

  private long intervalNanos = FIRST_NANOS;
  private long dueNanos;

  /** Whether an attempt may be made now, in which case it is counted. */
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

  /** There is news of the destination, so the next attempt need hardly wait. */
  void reset(long nowNanos) {
    intervalNanos = FIRST_NANOS;
    dueNanos = Math.min(dueNanos, nowNanos + FIRST_NANOS);
  }
}
