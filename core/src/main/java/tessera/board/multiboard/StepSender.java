package tessera.board.multiboard;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;
import tessera.base.ServerId;

/** Sends a step of a multi-board edit to the board that it names, on whichever server that is. */
public interface StepSender {
  /**
   * Answers exactly once, and possibly before this call returns. The timeout limits the search for
   * a replica that takes the step. Once a live one has it, its answer is awaited for several
   * seconds more, since giving up would only cause the same work again.
   */
  void send(MultiBoardStep step, long timeoutNanos, Consumer<Answer> answer);

  /** Returns the latest era of a board that this server has heard of, without asking anyone. */
  default int knownEraOf(String board) {
    return 0;
  }

  /** Whether the directory, as far as this server has it, notes that the board is deleted. */
  default boolean seemsDeleted(String board) {
    return false;
  }

  /** Returns the round trip within which a majority of these servers answers. */
  default long roundTripNanosTo(List<ServerId> servers) {
    return 0;
  }
}
