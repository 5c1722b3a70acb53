package tessera.client;

import java.util.HashMap;
import java.util.Map;

/** The highest seq that a session has seen of each board, through its edits, reads and watches. */
final class SeenSeqs {
  /** Boards beyond this many are not tracked, and so are only ever read linearizably. */
  static final int MAX_BOARDS = 1 << 16;

  private final Map<String, Long> highest = new HashMap<>();

  void raise(String board, long seq) {
    if (knows(board)) {
      highest.merge(board, seq, Math::max);
    }
  }

  /** Resets a deleted board, because another board with its name would start from 0. */
  void forget(String board) {
    highest.computeIfPresent(board, (unused, seq) -> 0L);
  }

  /** Whether {@link #highest} covers all that the session has seen of the board. */
  boolean knows(String board) {
    return highest.size() < MAX_BOARDS || highest.containsKey(board);
  }

  long highest(String board) {
    return highest.getOrDefault(board, 0L);
  }
}
