package tessera.board.machine;

/**
 * Chooses where a board's numbers go on after a loss, so that none of them is a lost edit's.
 *
 * <p>Each era has a range of its own. Directories that cannot talk may issue the same era, so each
 * recovered directory draws an offset into the lower half of the range. A restored board counts
 * from the time in microseconds, which is beyond the ranges of all but very late eras. It goes on
 * from the present time, so that a later restore is still ahead of it.
 */
public final class SeqRanges {
  /** An era's range starts at its number times two to this power. */
  static final int ERA_SHIFT = 40;

  /** Every jump passes at least this many numbers. */
  static final long LEAST_JUMP = 1 << 20;

  /** JavaScript represents the numbers below this exactly. */
  private static final long LIMIT = 1L << 53;

  private static final long LAST_ERA = (LIMIT >> ERA_SHIFT) - 1;

  /** A later time would leave too few numbers. */
  private static final long LATEST_MILLIS = LIMIT / 1_000 * 7 / 8;

  /** With a clock that is behind it, a restored board skips two to this power for each era. */
  private static final int BLIND_JUMP_SHIFT = 32;

  /** Such a jump takes at most one of this many shares of the numbers that are left. */
  private static final int BLIND_JUMP_SHARES = 32;

  private SeqRanges() {}

  /**
   * Returns the first {@code seq} of a new board. A restore or a recovered directory may have
   * forgotten a board of the same name, whose numbers its clients still know.
   *
   * @param era lies below all that the directory issues, and is 0 if it was never recovered
   * @param restoredMillis the time if the cluster was restored, and otherwise 0
   */
  public static long firstOfNewBoard(long era, long offset, long restoredMillis) {
    return Math.max((Math.min(era, LAST_ERA) << ERA_SHIFT) + offset, microsOf(restoredMillis));
  }

  /**
   * Returns the first {@code seq} of an era, for a board that has reached {@code seq}.
   *
   * @param wallMillis matters only if the board is beyond the start of the era's range
   */
  public static long firstOf(long era, long offset, long seq, long wallMillis) {
    if (era <= LAST_ERA && era << ERA_SHIFT > seq) {
      return (era << ERA_SHIFT) + offset;
    }
    long nowMicros = microsOf(wallMillis);
    return nowMicros > seq + LEAST_JUMP
        ? nowMicros
        : seq + Math.min(era << BLIND_JUMP_SHIFT, (LIMIT - seq) / BLIND_JUMP_SHARES);
  }

  /** Whether a jump must lie between the two numbers. */
  public static boolean isRangeAhead(long seenSeq, long seq) {
    return seenSeq - seq >= LEAST_JUMP;
  }

  private static long microsOf(long wallMillis) {
    return wallMillis < LATEST_MILLIS ? 1_000 * wallMillis : 0;
  }
}
