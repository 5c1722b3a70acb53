package tessera.board.machine;

import java.util.Collections;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Fingerprint;

/**
 * The final outcome of an edit. Nearly all edits are confirmed on this board alone, and need only
 * their {@code seq}.
 *
 * @param other the answer in any other case. A retry that an earlier try has confirmed has both
 * @param fingerprint that of the edit whose outcome this is
 */
record EditOutcome(long seq, @Nullable Answer other, long fingerprint) {
  static EditOutcome appliedAt(long seq, long fingerprint) {
    return new EditOutcome(seq, null, fingerprint);
  }

  static EditOutcome of(Answer answer, long fingerprint) {
    return new EditOutcome(0, answer, fingerprint);
  }

  boolean isAppliedHereAlone() {
    return seq != 0;
  }

  boolean isOfOtherEdit(long attemptsFingerprint) {
    return Fingerprint.differ(fingerprint, attemptsFingerprint);
  }

  /** Returns the answer to an attempt that has this outcome's name and the given content. */
  Answer answerTo(long attemptsFingerprint, String board) {
    if (isOfOtherEdit(attemptsFingerprint)) {
      return BoardRefusals.REUSED;
    }
    return other != null ? other : new Answer.Confirmed(Collections.singletonMap(board, seq));
  }
}
