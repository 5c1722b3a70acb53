package tessera.migration;

import tessera.board.machine.DedupTable;

/**
 * The arithmetic by which disk format 6 forgot outcomes. It had no tombstones, but one floor on
 * {@code at} that never fell, and that served as the logical clock too. Each outcome had an expiry,
 * and was forgotten once the floor had passed that.
 */
public final class RisingFloor {
  /** An outcome's expiry was more than this much above the floor at which it was recorded. */
  public static final long LIFETIME_MILLIS = 2 * DedupTable.RESEND_WINDOW_MILLIS;

  private static final long STEP_MILLIS = 10_000;

  private RisingFloor() {}

  /**
   * Whether every edit so far was logged in format 6. The table then follows that format's rules,
   * and nothing that its snapshots lack may count: one replica replays the entries that another has
   * in its snapshot, and both must reach the same state.
   */
  public static boolean isInForce(long floorMillis, long tick) {
    return floorMillis != 0 && tick == floorMillis;
  }

  /** Returns the floor that had to be passed before an outcome was forgotten. */
  public static long expiryOf(long atMillis, long floorMillis) {
    long millis =
        Math.max(atMillis + DedupTable.RESEND_WINDOW_MILLIS, floorMillis + LIFETIME_MILLIS);
    return (millis / STEP_MILLIS + 1) * STEP_MILLIS;
  }

  /** Returns the tick that stands for an expiry. Its outcome was remembered no later than that. */
  public static long tickOf(long expiryMillis) {
    return expiryMillis - LIFETIME_MILLIS;
  }
}
