package tessera.board.machine;

import java.util.Collections;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;

/**
 * What finally became of an edit. Nearly all are confirmed on this board alone, and take only a
 * number to remember.
 *
 * @param other the answer, if it is anything but that
 */
record EditOutcome(long seq, @Nullable Answer other) {
  static EditOutcome appliedAt(long seq) {
    return new EditOutcome(seq, null);
  }

  static EditOutcome of(Answer answer) {
    return new EditOutcome(0, answer);
  }

  Answer toAnswer(String board) {
    return other != null ? other : new Answer.Confirmed(Collections.singletonMap(board, seq));
  }
}
