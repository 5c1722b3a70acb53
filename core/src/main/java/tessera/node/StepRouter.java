package tessera.node;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Eras;
import tessera.api.MultiBoardStep;
import tessera.base.ServerId;
import tessera.board.machine.BoardRefusals;
import tessera.board.multiboard.StepSender;
import tessera.discovery.BoardResolver;
import tessera.link.Links;
import tessera.routing.Route;
import tessera.runtime.Clock;

/**
 * Routes the steps of multi-board edits like clients' requests: by board name, to any member that
 * can serve them. The directory answers for a board that is deleted, and for an era that is gone.
 */
final class StepRouter implements StepSender {
  private final BoardResolver resolver;
  private final DirectoryRequestHandler directoryRequests;
  private final Links links;
  private final Clock clock;

  StepRouter(
      BoardResolver resolver, DirectoryRequestHandler directoryRequests, Links links, Clock clock) {
    this.links = links;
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
              && BoardRefusals.saysPurged(reply.answer())) {
            directoryRequests.submit(
                new Command.Recall(reminder), clock.nanos() + timeoutNanos, answer);
          } else if (reply.answer().equals(BoardRefusals.earlierEra())) {
            answerIfEraIsGone(step, timeoutNanos, answer);
          } else {
            answer.accept(reply.answer());
          }
        });
  }

  @Override
  public int knownEraOf(String board) {
    Route route = resolver.known(board);
    return route == null ? 0 : route.roster().era();
  }

  @Override
  public boolean seemsDeleted(String board) {
    return resolver.seemsDeleted(board);
  }

  @Override
  public long roundTripNanosTo(List<ServerId> servers) {
    return servers.stream()
        .mapToLong(links::roundTripNanosTo)
        .sorted()
        .skip(servers.size() / 2)
        .findFirst()
        .orElse(0);
  }

  /**
   * When a server is adopted, an era of its own may be set aside in favour of an earlier one. What
   * that era held or decided is then lost, and the other boards must not wait for it for ever.
   */
  private void answerIfEraIsGone(MultiBoardStep step, long timeoutNanos, Consumer<Answer> answer) {
    int named = Eras.numberIn(Eras.orFirst(step.eras()).of(step.board()));
    Answer ifGone =
        step instanceof MultiBoardStep.Remind
            ? Answer.Verdict.RELEASE
            : new Answer.Reached(MultiBoardStep.NO_SEQ);
    directoryRequests.submit(
        new Command.FindEra(step.board()),
        clock.nanos() + timeoutNanos,
        given ->
            answer.accept(
                given instanceof Answer.Reached listed && listed.seq() < named
                    ? ifGone
                    : BoardRefusals.earlierEra()));
  }
}
