package tessera.discovery;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.AnswerCodec;
import tessera.api.Command;
import tessera.api.Request;
import tessera.api.RequestCodec;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.link.SessionlessCalls;

/**
 * Takes a command to the server at an address, whatever its cluster id. A server serves only the
 * kinds of command for which it has registered a handler here.
 */
public final class ForeignCalls {
  private final SessionlessCalls calls;
  private final Map<Class<?>, BiConsumer<Request, Consumer<Answer>>> handlers = new HashMap<>();

  public ForeignCalls(SessionlessCalls calls) {
    this.calls = calls;
    calls.serveWith(this::onRequest);
  }

  public <C extends Command> void serve(Class<C> kind, BiConsumer<C, Consumer<Answer>> handler) {
    handlers.put(kind, (request, answer) -> handler.accept(kind.cast(request), answer));
  }

  /** Answers exactly once, by the deadline, and with {@link Answer.Unknown} if nobody else has. */
  public void call(Address to, Command command, long deadlineNanos, Consumer<Answer> answer) {
    var out = new Encoder();
    RequestCodec.write(command, out);
    calls.call(
        to,
        out.toBytes(),
        deadlineNanos,
        outcome ->
            answer.accept(
                outcome
                    .map(ForeignCalls::decode)
                    .orElseGet(() -> new Answer.Unknown("no server answers at " + to))));
  }

  private static Answer decode(byte[] answer) {
    try {
      return AnswerCodec.read(new Decoder(answer));
    } catch (MalformedException e) {
      return new Answer.Unknown("the answer cannot be read: " + e.getMessage());
    }
  }

  private void onRequest(byte[] bytes, Consumer<byte[]> reply) {
    Request request = RequestCodec.read(new Decoder(bytes));
    Consumer<Answer> answer =
        given -> {
          var out = new Encoder();
          AnswerCodec.write(given, out);
          reply.accept(out.toBytes());
        };
    BiConsumer<Request, Consumer<Answer>> handler = handlers.get(request.getClass());
    if (handler == null) {
      answer.accept(
          new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, "that request needs a session"));
    } else {
      handler.accept(request, answer);
    }
  }
}
