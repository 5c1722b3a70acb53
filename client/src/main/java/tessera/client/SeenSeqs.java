package tessera.client;

import java.util.HashMap;
import java.util.Map;

/** How far a session has seen each board, by its own edits, its reads and its watches. */
final class SeenSeqs {
  /** Boards beyond this many are not tracked, and so are only ever read linearizably. */
  static final int MAX_BOARDS = 1 << 16;

  private final Map<String, Long> highest = new HashMap<>();

  void raise(String board, long seq) {
    if (knows(board)) {
      highest.merge(board, seq, Math::max);
    }
  }

  /** The board is deleted, and another of its name would start from 0. */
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
