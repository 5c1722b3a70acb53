package tessera.routing;

import java.util.function.Consumer;
import tessera.api.Reply;
import tessera.api.Request;

/** Takes over a request whose failure may be due to a route that is out of date. */
public interface FailureHandler {
  /** Passes the failure on. */
  FailureHandler NONE = (route, request, deadlineNanos, failure, reply) -> reply.accept(failure);

  /**
   * Replies exactly once, by the deadline.
   *
   * @param failure a refusal, an unknown outcome, or history that all on the route have discarded
   */
  void onFailed(
      Route route, Request request, long deadlineNanos, Reply failure, Consumer<Reply> reply);
}
