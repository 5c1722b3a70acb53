package tessera.control.recovery;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Request;

/** Sends a request to any replica of a board that can serve it, and answers at most once. */
public interface BoardCaller {
  void call(String board, Request request, Consumer<Answer> answer);
}
