package tessera.board;

import java.util.Collections;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.app.Rejection;

/**
 * What finally became of an edit.
 *
 * @param seq the sequence number that it was given, or at which it was rejected
 */
record Outcome(long seq, @Nullable Rejection rejection) {
  Answer toAnswer(String board) {
    return rejection == null
        ? new Answer.Confirmed(Collections.singletonMap(board, seq))
        : new Answer.Rejected(board, seq, rejection.reason(), rejection.message());
  }
}
