package tessera.catalog;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.KeptCopyName;
import tessera.base.Formats;
import tessera.board.BoardTable;
import tessera.directory.DirectoryMirror;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryClient;
import tessera.log.Log;
import tessera.routing.Router;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/** Dispatches the {@link CatalogRequest}s that reach one lane. */
public final class Catalog {
  private static final Answer NOT_FINALIZED =
      new Answer.Invalid(
          Answer.Invalid.Reason.NOT_POSSIBLE,
          "this needs `tessera upgrade finalize`; until then a board can only be erased for good,"
              + " with `tessera board purge` or ?purge=true");

  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardResolver resolver;
  private final FleetCalls fleet;
  private final TimeoutQueue deadlines;
  private final DeletionAges ages;

  public Catalog(
      BoardTable boards,
      DirectoryMirror mirror,
      DirectoryClient directory,
      BoardResolver resolver,
      Router router,
      FleetCalls fleet,
      Log log,
      TimeoutQueue deadlines,
      Clock clock) {
    this.mirror = mirror;
    this.directory = directory;
    this.resolver = resolver;
    this.fleet = fleet;
    this.deadlines = deadlines;
    this.ages = new DeletionAges(log, boards.archive()::runningMillis);
    new DeletedBoardKeeper(boards, mirror, directory, router, ages, clock).start();
  }

  /** Answers a client's request exactly once, by the deadline. */
  public void submit(CatalogRequest request, long deadlineNanos, Consumer<Answer> answer) {
    if (mirror.directory().cluster() == 0) {
      answer.accept(RoutingRefusals.catchingUp("this server has not heard from the directory"));
    } else if (request instanceof CatalogRequest.SetDeleted order
        && order.isDeleted()
        && order.mayPurge()
        && KeptCopyName.matches(order.board())) {
      fleet.submit(new Command.Delete(order.board()), deadlineNanos, answer);
    } else if (mirror.directory().format() < Formats.BOARD_MARKS) {
      // The upgrade may just have been finalized through another server.
      directory.catchUp(
          deadlineNanos, () -> submitIfFinalized(request, deadlineNanos, answer), answer::accept);
    } else {
      submitIfFinalized(request, deadlineNanos, answer);
    }
  }

  private void submitIfFinalized(
      CatalogRequest request, long deadlineNanos, Consumer<Answer> answer) {
    if (mirror.directory().format() < Formats.BOARD_MARKS) {
      answer.accept(NOT_FINALIZED);
    } else if (request instanceof CatalogRequest.Change change) {
      new MarkChange(change, resolver, directory, fleet, deadlines, deadlineNanos, answer).begin();
    } else if (request instanceof CatalogRequest.ToBoard direct) {
      resolver.submit(
          direct.board(), direct, deadlineNanos, reply -> answer.accept(reply.answer()));
    } else {
      answer.accept(new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, "not a client's request"));
    }
  }

  /** Answers another server's request. */
  public void serve(CatalogRequest request, Consumer<Answer> answer) {
    if (request instanceof CatalogRequest.AskDeletionAge ask) {
      answer.accept(new Answer.Reached(ages.millisOf(ask.group(), ask.revision())));
    } else {
      answer.accept(new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, "not a server's request"));
    }
  }
}
