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
    Shown shown = new Shown();
    private long seq;
    private @Nullable SeenEra era;

    private @Nullable ReusedNumbers reused;

    /** The seq at which the session last asked for the era. */
    private long askedSeq;

    long seq() {
      return seq;
    }

    /** Its seq goes on rising while the board stays in that era. */
    @Nullable SeenEra era() {
      return era;
    }

    /** Returns the id of its era if the session has seen that seq in it, or an empty string. */
    String presentEraOf(long seen) {
      return era != null && seen <= era.seq ? era.id : "";
    }

    /** Returns the id of the era from which the user has that seq, or an empty string. */
    String eraOf(long seen) {
      return reused != null && reused.includes(seen) ? reused.era().id : presentEraOf(seen);
    }

    /** Returns the era from which the user has the numbers that this edit names. */
    @Nullable SeenEra eraOf(Edit edit) {
      // A user's app may name versions in a way of its own.
      return reused != null
              && (edit.numbers().isEmpty() || edit.numbers().stream().anyMatch(reused::includes))
          ? reused.era()
          : era;
    }

    /** The user has been told that the edit's numbers do not match, and will look again. */
    void onChanged(Edit edit) {
      if (reused != null && edit.numbers().isEmpty()) {
        reused = null;
      } else if (reused != null) {
        edit.numbers().forEach(reused::renew);
      }
    }

    /** Notes that the user knows what this number means now. */
    void renew(long number) {
      if (reused != null) {
        reused.renew(number);
      }
    }

    /** Notes that the user has read the board anew, in this era. */
    void renewAll(String eraId) {
      if (era != null && era.id.equals(eraId)) {
        reused = null;
      }
    }

    /** Whether the session has shown nothing of the board. */
    boolean isEmpty() {
      return seq == 0 && shown.isEmpty();
    }

    void onState(ServerMessage state) {
      raise(state.seq, state.era);
      shown.onState(state);
    }

    /** Notes a seq that has come without its era. */
    void raise(long to) {
      seq = Math.max(seq, to);
      if (era != null && to > era.seq && to - era.seq < SeenEra.LEAST_JUMP) {
        era.seq = to;
      }
    }

    /** Notes a seq of this era, which is empty if the server is too old to name it. */
    void raise(long to, String eraId) {
      if (era != null && era.id.equals(eraId)) {
        era.seq = Math.max(era.seq, to);
      } else if (!eraId.isEmpty()) {
        if (era != null && !era.follows(eraId)) {
          reused = ReusedNumbers.after(reused, era, eraId);
          if (era.seq == seq) {
            // The numbers of an era that the board has left say nothing about the new one.
            seq = 0;
          }
        }
        era = new SeenEra(eraId, to);
      }
      raise(to);
    }

    /** Notes that the board has gone on in another era than the one that an edit has named. */
    void onEraTold(String named, String told) {
      SeenEra left = era != null ? era : new SeenEra(named, seq);
      if (!left.follows(told)) {
        long shared = Math.min(seq, left.sharedWith(told));
        reused = era == null ? reused : ReusedNumbers.after(reused, left, told);
        seq = shared;
        era = new SeenEra(told, shared);
      }
    }

    /** Says, once for each jump of seq, that the board may be in an era which is not known yet. */
    boolean claimQuestion() {
      boolean hasJumped = seq - Math.max(askedSeq, era == null ? 0 : era.seq) >= SeenEra.LEAST_JUMP;
      askedSeq = hasJumped ? seq : askedSeq;
      return hasJumped;
    }

    /** Drops the numbers of an era that was set aside, or of a board that no longer exists. */
    void forget() {
      seq = 0;
      era = null;
      reused = null;
      askedSeq = 0;
      shown = new Shown();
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
