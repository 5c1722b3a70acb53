package tessera.node;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Step;
import tessera.board.Courier;
import tessera.runtime.Clock;

/** Delivers the boards' steps as it would a client's requests: by name, to whoever can serve. */
final class Couriers implements Courier {
  private final Resolver resolver;
  private final Clock clock;

  Couriers(Resolver resolver, Clock clock) {
    this.resolver = resolver;
    this.clock = clock;
  }

  @Override
  public void send(Step step, long timeoutNanos, Consumer<Answer> answer) {
    resolver.submit(
        step.board(), step, clock.nanos() + timeoutNanos, reply -> answer.accept(reply.answer()));
  }
}
