package tessera.board.machine;

import java.util.Collections;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;

/**
 * The final outcome of an edit. Nearly all edits are confirmed on this board alone, and need only
 * their {@code seq}.
 *
 * @param other the answer in any other case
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
