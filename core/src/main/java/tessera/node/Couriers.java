package tessera.node;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Step;
import tessera.board.Courier;
import tessera.routing.Router;
import tessera.runtime.Clock;

/** Delivers the boards' steps as it would a client's requests: by name, to whoever can serve. */
final class Couriers implements Courier {
  private final Resolver resolver;
  private final Router router;
  private final Clock clock;

  Couriers(Resolver resolver, Router router, Clock clock) {
    this.resolver = resolver;
    this.router = router;
    this.clock = clock;
  }

  @Override
  public void send(Step step, long timeoutNanos, Consumer<Answer> answer) {
    long deadlineNanos = clock.nanos() + timeoutNanos;
    resolver.resolve(
        step.board(),
        deadlineNanos,
        route -> router.submit(route, step, deadlineNanos, reply -> answer.accept(reply.answer())),
        answer);
  }
}
