package tessera.board.multiboard;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;

/** Takes a step of a multi-board edit to the board that it names, wherever that is. */
public interface StepSender {
  /** Answers exactly once, within the timeout, and perhaps within this call. */
  void send(MultiBoardStep step, long timeoutNanos, Consumer<Answer> answer);
}
