package tessera.board.multiboard;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;

/** Sends a step of a multi-board edit to the board that it names, on whichever server that is. */
public interface StepSender {
  /** Answers exactly once, within the timeout, and possibly before this call returns. */
  void send(MultiBoardStep step, long timeoutNanos, Consumer<Answer> answer);
}
