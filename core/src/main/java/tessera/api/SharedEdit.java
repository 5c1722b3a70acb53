package tessera.api;

/**
 * A multi-board edit, as one of its boards remembers it.
 *
 * @param board another of the edit's boards, or {@link #ANY_BOARD}
 * @param timestamp the edit's place in the order of all multi-board edits, which is the same on
 *     each of its boards
 * @param seq where the remembering board has applied it. It is 0 or {@link #ASKED_SINCE_JUMP} for a
 *     hold whose outcome is not known
 */
public record SharedEdit(String board, long timestamp, long seq) {
  /** Stands for all the boards whose names are no longer remembered. */
  public static final String ANY_BOARD = "";

  /** Marks a hold that the other board has asked for, as its decider, since the last jump. */
  public static final long ASKED_SINCE_JUMP = -1;

  /** Whether its board may have every edit that it shares with that one, up to the timestamp. */
  public boolean covers(String other, long otherTimestamp) {
    return timestamp >= otherTimestamp && (board.equals(other) || board.equals(ANY_BOARD));
  }
}
