package tessera.board;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Step;

/** Takes a step of a multi-board edit to the board that it names, wherever that is. */
public interface Courier {
  /** Answers exactly once, within the timeout, and perhaps within this call. */
  void send(Step step, long timeoutNanos, Consumer<Answer> answer);
}
