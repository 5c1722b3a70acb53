package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Halves the rate of an overloaded server while one of its followers is falling behind. A group
 * runs at its majority's pace, and at full tilt nobody has time to spare for catching up. So a
 * follower that lost a second to its compiler would be called slow, and leave the others its work.
 *
 * <p>It never slows further, so one that really is slow is found out as before.
 */
final class FollowerThrottle {
  /** Unused time counts for this long, or every long turn would lower the rate further. */
  private static final long CREDIT_NANOS = MILLISECONDS.toNanos(20);

  /** For each unit of weight; 0 while it is released. */
  private long gapNanos;

  private long nextNanos;

  /** Keeps to the rate that it found when it was first applied. */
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
