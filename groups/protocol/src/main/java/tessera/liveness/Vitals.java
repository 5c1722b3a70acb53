package tessera.liveness;

/**
 * How hard a server has worked over the last second or so.
 *
 * @param busyPercent the share of the time in which its event loop had work, or more if its
 *     processors were nearly full
 * @param diskMillis the mean age of its oldest unfinished write
 * @param stolenPercent the share of the time that a hypervisor withheld from it
 */
public record Vitals(int busyPercent, int diskMillis, int stolenPercent) {
  /** These are assumed of a server that has not told its own. */
  public static final Vitals IDLE = new Vitals(0, 0, 0);

  /**
   * The share of a server's work that goes with its tokens and clients. The rest is that of a
   * follower, which the other members already do too. See journal/decisions/no-collapse.md.
   */
  private static final double MOVABLE_SHARE = 0.6;

  /**
   * An event loop that shares its core with the gateway and the kernel is this busy when that core
   * is full. One with a core of its own can do more, but then only by making edits wait.
   */
  static final int SATURATED_PERCENT = 70;

  /** Batching keeps a saturated loop below this, until its clients' edits begin to queue. */
  private static final int FULL_PERCENT = 95;

  /** A smaller difference between two servers may be noise. */
  private static final int RELIEF_PERCENT = 12;

  public boolean isFull() {
    return busyPercent >= FULL_PERCENT;
  }

  /** Whether this server is full, and the other has clearly more time. */
  public boolean isRelievedBy(Vitals other) {
    return isFull() && other.busyPercent <= busyPercent - RELIEF_PERCENT;
  }

  public boolean isSaturated() {
    return busyPercent >= SATURATED_PERCENT;
  }

  /** Returns the percentage of one server's time that more work could have. */
  public int sparePercent() {
    return Math.max(0, SATURATED_PERCENT - busyPercent);
  }

  /** Returns the percentage of one server's time that others would need to take its work. */
  public double movablePercent() {
    return MOVABLE_SHARE * busyPercent;
  }
}
