package tessera.client;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a session has shown of one board, beyond the {@code seq} that it can ask a replica for.
 * Labels and deletions change no {@code seq}, and some answers give one without its era. A replica
 * that may lack any of that is not believed, and the board's majority is asked instead.
 */
final class Shown {
  /** Counts the notes, so that a read can tell whether one was made while it was under way. */
  private long notes;

  /** The note of something that only the majority is known to have, or 0. */
  private long doubtNote;

  private long seq;

  /** Those of the newest state, which has {@link #labelsSeq}. */
  private @Nullable Map<String, String> labels;

  private long labelsSeq;

  /** Notes a change that has no {@code seq}, or a state whose {@code seq} was not told. */
  void onUnnumbered() {
    doubtNote = ++notes;
  }

  void onSeq(long shownSeq) {
    notes++;
    seq = Math.max(seq, shownSeq);
  }

  void onState(ServerMessage state) {
    if (tellsLabels(state) && state.seq >= labelsSeq) {
      labels = state.labels;
      labelsSeq = state.seq;
    }
  }

  /** Returns what {@link #onCurrentState} takes, for a default read that begins now. */
  long ticket() {
    return notes;
  }

  /** Such a state has all that was noted before its read began, or is of a later era. */
  void onCurrentState(ServerMessage state, long ticket) {
    if (ticket >= doubtNote) {
      doubtNote = 0;
      labels = state.labels;
      labelsSeq = state.seq;
    }
    if (ticket == notes) {
      seq = 0;
    }
  }

  boolean isEmpty() {
    return notes == 0 && labels == null;
  }

  boolean needsMajority() {
    return doubtNote != 0;
  }

  /** Whether this answer of a single replica takes back nothing that was shown. */
  boolean admits(ServerMessage answer) {
    return !needsMajority()
        && answer.seq >= seq
        && (labels == null
            || !tellsLabels(answer)
            || answer.seq > labelsSeq
            || labels.equals(answer.labels));
  }

  /** The snapshot of a watch does not. */
  private static boolean tellsLabels(ServerMessage state) {
    return !state.app.isEmpty();
  }
}
