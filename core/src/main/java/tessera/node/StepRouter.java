package tessera.node;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;
import tessera.board.multiboard.StepSender;
import tessera.discovery.BoardResolver;
import tessera.runtime.Clock;

/**
 * Routes the steps of multi-board edits like clients' requests: by board name, to any member that
 * can serve them.
 */
final class StepRouter implements StepSender {
  private final BoardResolver resolver;
  private final Clock clock;

  StepRouter(BoardResolver resolver, Clock clock) {
    this.resolver = resolver;
    this.clock = clock;
  }

  @Override
  public void send(MultiBoardStep step, long timeoutNanos, Consumer<Answer> answer) {
    resolver.submit(
        step.board(), step, clock.nanos() + timeoutNanos, reply -> answer.accept(reply.answer()));
  }
}
