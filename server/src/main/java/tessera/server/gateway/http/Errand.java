package tessera.server.gateway.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.app.App;
import tessera.guard.GuardedApp;
import tessera.server.gateway.connection.RequestCharge;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.ResponseJson;

/**
 * A request that takes several steps within one timeout. The first step that fails answers it. Only
 * the last step may have an effect, so such a failure is never in doubt.
 */
final class Errand {
  private static final Logger LOG = LoggerFactory.getLogger(Errand.class);

  private final HttpRoutes.Exchange exchange;
  private final ServiceBridge bridge;
  private final long startNanos = System.nanoTime();
  private Consumer<Reply> onFailure;

  Errand(HttpRoutes.Exchange exchange, ServiceBridge bridge) {
    this.exchange = exchange;
    this.bridge = bridge;
    this.onFailure = exchange::refuse;
  }

  /** Hands the next failure of a step to this action, instead of answering with it. */
  void onFailure(Consumer<Reply> action) {
    onFailure = action;
  }

  private void fail(Reply failure) {
    Consumer<Reply> action = onFailure;
    onFailure = exchange::refuse;
    action.accept(failure);
  }

  /** Ends the errand with a refusal, after which its client may try again. */
  void refuse(String why) {
    fail(ServiceBridge.refusal(Answer.Refused.Reason.OVERLOADED, why));
  }

  /** Goes on with the cluster's format. */
  void withFormat(Consumer<Integer> then) {
    exchange.charged(charge -> bridge.ask(Service::format, charge, step(then), this::fail));
  }

  private long leftMillis() {
    long spentMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    return Math.max(1, RequestValidator.timeoutMillis(exchange.message()) - spentMillis);
  }

  /** Takes the timeout of a body that its route has read by itself, unless that has none. */
  void setTimeout(long millis) {
    if (millis != ClientRequest.ABSENT) {
      exchange.message().timeoutMillis = millis;
      RequestValidator.timeoutMillis(exchange.message());
    }
  }

  boolean isHalfSpent() {
    return 2 * leftMillis() < RequestValidator.timeoutMillis(exchange.message());
  }

  /** Submits a request, and goes on if its answer is of the expected type. */
  <T extends Answer> void ask(Request request, Class<T> expected, Consumer<T> then) {
    ask(request, expected, then, this::fail);
  }

  /** Like {@link #ask}, but goes on in another way if the history no longer has the answer. */
  <T extends Answer> void askUnlessGone(
      Request request, Class<T> expected, Consumer<T> then, Runnable ifGone) {
    askUnless(it -> it.reason() == Answer.Invalid.Reason.GONE, request, expected, then, ifGone);
  }

  /** Like {@link #ask}, but goes on in another way if no later try would be answered either. */
  <T extends Answer> void askUnlessInvalid(
      Request request, Class<T> expected, Consumer<T> then, Runnable ifInvalid) {
    askUnless(it -> true, request, expected, then, ifInvalid);
  }

  private <T extends Answer> void askUnless(
      Predicate<Answer.Invalid> isExcused,
      Request request,
      Class<T> expected,
      Consumer<T> then,
      Runnable otherwise) {
    ask(
        request,
        expected,
        then,
        reply -> {
          if (reply.answer() instanceof Answer.Invalid it && isExcused.test(it)) {
            otherwise.run();
          } else {
            fail(reply);
          }
        });
  }

  private <T extends Answer> void ask(
      Request request, Class<T> expected, Consumer<T> then, Consumer<Reply> otherwise) {
    exchange.charged(
        charge -> {
          Consumer<Reply> next =
              reply -> {
                if (!expected.isInstance(reply.answer())) {
                  otherwise.accept(reply);
                } else if (charge.tryAdd(ResponseJson.bytes(reply.answer()))) {
                  then.accept(expected.cast(reply.answer())); // The later steps may keep it.
                } else {
                  exchange.refuse(bridge.tooManyInFlight());
                }
              };
          bridge.submit(request, leftMillis(), charge, step(next));
        });
  }

  /** Submits a request that may have an effect. Whatever its reply is, the errand goes on. */
  void submit(Request request, Consumer<Reply> then) {
    exchange.charged(charge -> bridge.submit(request, leftMillis(), charge, then));
  }

  /** Goes on with the app of this name, if it can do what the type stands for. */
  <T extends App> void withApp(String name, Class<T> type, String ability, Consumer<T> then) {
    Consumer<List<App>> choose =
        apps ->
            then.accept(
                apps.stream()
                    .filter(app -> app.name().equals(name) && type.isInstance(app))
                    .map(type::cast)
                    .findAny()
                    .orElseThrow(
                        () ->
                            notPossible(
                                "the app "
                                    + GuardedApp.withoutVersion(name)
                                    + " has no "
                                    + ability)));
    exchange.charged(charge -> bridge.ask(Service::apps, charge, step(choose), this::fail));
  }

  /** Does work on states of so many bytes, away from the event loop. */
  <T> void compute(long bytes, Supplier<T> work, Consumer<T> then) {
    exchange.charged(
        unused ->
            bridge.compute(bytes, leftMillis(), () -> contained(work), step(then), this::fail));
  }

  /** Such work changes nothing, so a bug in it need not stop the server as others do. */
  private static <T> T contained(Supplier<T> work) {
    try {
      return work.get();
    } catch (RequestDeniedException denial) {
      throw denial;
    } catch (RuntimeException bug) {
      LOG.error("The work on a request has failed; please report this", bug);
      throw notPossible("the server has failed on this input, and its log says why");
    }
  }

  /** Goes on if the request may keep so many more bytes until it is answered. */
  void keep(long bytes, Runnable then) {
    keepIf(charge -> charge.tryAdd(bytes), then);
  }

  /**
   * Works like {@link #keep}, for a request that may last long, and so must leave room for edits.
   */
  void keepIfAmple(long bytes, Runnable then) {
    keepIf(charge -> charge.isRoomAmple() && charge.tryAdd(bytes), then);
  }

  private void keepIf(Predicate<RequestCharge> hasTaken, Runnable then) {
    exchange.charged(
        charge -> {
          if (hasTaken.test(charge)) {
            then.run();
          } else {
            exchange.refuse(bridge.tooManyInFlight());
          }
        });
  }

  private <T> Consumer<T> step(Consumer<T> action) {
    return value -> {
      try {
        action.accept(value);
      } catch (RequestDeniedException denial) {
        fail(new Reply(denial.answer(), null));
      }
    };
  }

  static RequestDeniedException notPossible(String why) {
    return new RequestDeniedException(Answer.Invalid.Reason.NOT_POSSIBLE, why);
  }
}
