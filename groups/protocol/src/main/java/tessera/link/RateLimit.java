package tessera.link;

/** Allows a fixed number of actions in each period. */
final class RateLimit {
  private final int maxPerPeriod;
  private final long periodNanos;
  private long periodEndNanos;
  private int usedInPeriod;

  RateLimit(int maxPerPeriod, long periodNanos) {
    this.maxPerPeriod = maxPerPeriod;
    this.periodNanos = periodNanos;
  }

  /** Returns whether an action is allowed now, and if so records it. */
  boolean tryNow(long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + periodNanos;
      usedInPeriod = 0;
    }
    if (usedInPeriod == maxPerPeriod) {
      return false;
    }
    usedInPeriod++;
    return true;
  }
}
