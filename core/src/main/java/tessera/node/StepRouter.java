package tessera.node;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.MultiBoardStep;
import tessera.board.machine.BoardRefusals;
import tessera.board.multiboard.StepSender;
import tessera.discovery.BoardResolver;
import tessera.runtime.Clock;

/**
 * Routes the steps of multi-board edits like clients' requests: by board name, to any member that
 * can serve them. The directory answers a reminder whose decider is deleted.
 */
final class StepRouter implements StepSender {
  private final BoardResolver resolver;
  private final DirectoryRequestHandler directoryRequests;
  private final Clock clock;

  StepRouter(BoardResolver resolver, DirectoryRequestHandler directoryRequests, Clock clock) {
    this.resolver = resolver;
    this.directoryRequests = directoryRequests;
    this.clock = clock;
  }

  @Override
  public void send(MultiBoardStep step, long timeoutNanos, Consumer<Answer> answer) {
    resolver.submit(
        step.board(),
        step,
        clock.nanos() + timeoutNanos,
        reply -> {
          if (step instanceof MultiBoardStep.Remind reminder
              && reminder.seq() == 0
              && BoardRefusals.saysDeleted(reply.answer(), step.board())) {
            directoryRequests.submit(
                new Command.Recall(reminder), clock.nanos() + timeoutNanos, answer);
          } else {
            answer.accept(reply.answer());
          }
        });
  }
}
