package tessera.catalog;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Request;

/** Sends a request that needs the whole directory, and answers exactly once, by the deadline. */
public interface FleetCalls {
  void submit(Request request, long deadlineNanos, Consumer<Answer> answer);
}
