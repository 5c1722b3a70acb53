package tessera.liveness;

/**
 * How hard a server has worked over the last second or so.
 *
 * @param busyPercent the share of the time in which its event loop had work
 * @param diskMillis the mean age of its oldest unfinished write
 */
public record Vitals(int busyPercent, int diskMillis) {
  /** These are assumed of a server that has not told its own. */
  public static final Vitals IDLE = new Vitals(0, 0);

  /** Above this, an event loop that gets more work mostly queues it. */
  private static final int FULL_PERCENT = 90;

  /**
   * The share of a server's work that goes with its tokens and clients. The rest is that of a
   * follower, which the other members already do too. See journal/decisions/no-collapse.md.
   */
  private static final double MOVABLE_SHARE = 0.6;

  /** A server that is less busy than this is not held up by its own work. */
  private static final int SATURATED_PERCENT = 80;

  public boolean isSaturated() {
    return busyPercent >= SATURATED_PERCENT;
  }

  /** Returns the percentage of one server's time that more work could have. */
  public int sparePercent() {
    return Math.max(0, FULL_PERCENT - busyPercent);
  }

  /** Returns the percentage of one server's time that others would need to take its work. */
  public double movablePercent() {
    return MOVABLE_SHARE * busyPercent;
  }
}
