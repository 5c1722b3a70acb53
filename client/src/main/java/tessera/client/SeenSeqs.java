package tessera.client;

import java.util.HashMap;
import java.util.Map;

/** The highest seq that a session has seen of each board, through its edits, reads and watches. */
final class SeenSeqs {
  /** Boards beyond this many are not tracked, and so are only ever read linearizably. */
  static final int MAX_BOARDS = 1 << 16;

  /** One board's highest seq. A watch keeps its mark, and so looks it up only once. */
  static final class Mark {
    private long seq;

    long seq() {
      return seq;
    }

    void raise(long to) {
      seq = Math.max(seq, to);
    }

    /** Resets a deleted board, because another board with its name would start from 0. */
    void forget() {
      seq = 0;
    }
  }

  private final Map<String, Mark> marks = new HashMap<>();

  Mark markOf(String board) {
    Mark mark = marks.get(board);
    if (mark == null) {
      mark = new Mark();
      if (marks.size() < MAX_BOARDS) {
        marks.put(board, mark);
      }
    }
    return mark;
  }

  /** Whether {@link #markOf} covers all that the session has seen of the board. */
  boolean knows(String board) {
    return marks.size() < MAX_BOARDS || marks.containsKey(board);
  }
}
