package tessera.client;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The highest seq that a session has seen of each board, through its edits, reads and watches. */
final class SeenSeqs {
  /** Boards beyond this many are not tracked, and so are only ever read linearizably. */
  static final int MAX_BOARDS = 1 << 16;

  /** One board's highest seq. A watch keeps its mark, and so looks it up only once. */
  static final class Mark {
    private long seq;
    private @Nullable SeenEra era;

    /** The seq at which the session last asked for the era. */
    private long askedSeq;

    long seq() {
      return seq;
    }

    /** Its seq goes on rising while the board stays in that era. */
    @Nullable SeenEra era() {
      return era;
    }

    /** Returns the id of the era in which the session has seen that seq, or an empty string. */
    String eraOf(long seen) {
      return era != null && seen <= era.seq ? era.id : "";
    }

    /** Notes a seq that has come without its era. */
    void raise(long to) {
      seq = Math.max(seq, to);
      if (era != null && !era.isOver && to > era.seq && to - era.seq < SeenEra.LEAST_JUMP) {
        era.seq = to;
      }
    }

    /** Notes a seq of this era, which is empty if the server is too old to name it. */
    void raise(long to, String eraId) {
      if (era != null && era.id.equals(eraId)) {
        era.seq = Math.max(era.seq, to);
      } else if (!eraId.isEmpty()) {
        if (era != null && era.seq == seq && !era.follows(eraId)) {
          seq = 0; // The numbers of an era that the board has left say nothing about the new one.
        }
        era = new SeenEra(eraId, to);
      }
      raise(to);
    }

    /** Says, once for each jump of seq, that the board may be in an era which is not known yet. */
    boolean claimQuestion() {
      boolean hasJumped = seq - Math.max(askedSeq, era == null ? 0 : era.seq) >= SeenEra.LEAST_JUMP;
      askedSeq = hasJumped ? seq : askedSeq;
      return hasJumped;
    }

    /** Resets a deleted board, because another board with its name would start from 0. */
    void forget() {
      seq = 0;
      era = null;
      askedSeq = 0;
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
