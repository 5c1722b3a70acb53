package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Halves the admission rate of an overloaded server while one of its followers is falling behind. A
 * group runs at the pace of its majority, and at full load no server has spare time for catching
 * up. Without this, a follower that lost a second to JIT compilation would be declared slow, and
 * its work would fall on the others.
 *
 * <p>The rate is never reduced further, so a follower that really is slow is still detected.
 */
final class FollowerThrottle {
  /**
   * Unused time is credited up to this much. Otherwise every long turn would lower the rate
   * further.
   */
  private static final long CREDIT_NANOS = MILLISECONDS.toNanos(20);

  /** The interval per unit of weight, or 0 while the throttle is off. */
  private long gapNanos;

  private long nextNanos;

  /** Turns the throttle on. Later calls keep the rate that the first one set. */
  void apply(long usualGapNanos) {
    if (gapNanos == 0) {
      gapNanos = 2 * usualGapNanos;
    }
  }

  void release() {
    gapNanos = 0;
  }

  void onAdmitted(int weight, long nowNanos) {
    nextNanos = Math.max(nextNanos, nowNanos - CREDIT_NANOS) + weight * gapNanos;
  }

  /** Zero if an edit may be admitted now. */
  long opensInNanos(long nowNanos) {
    return gapNanos == 0 ? 0 : Math.max(0, nextNanos - nowNanos);
  }
}
