package tessera.routing;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;

/** Takes over a request that has ended with a refusal, and so has had no effect. */
public interface RefusalHandler {
  /** Passes the refusal on. */
  RefusalHandler NONE =
      (route, request, deadlineNanos, refused, reply) -> reply.accept(new Reply(refused, null));

  /** Replies exactly once, by the deadline. */
  void onRefused(
      Route route,
      Request request,
      long deadlineNanos,
      Answer.Refused refused,
      Consumer<Reply> reply);
}
