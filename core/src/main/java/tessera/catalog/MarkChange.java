package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BoardMarks;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.Report;
import tessera.board.machine.BoardRefusals;
import tessera.directory.DirectoryChange;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryClient;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;

/**
 * Carries out one client's change of a board's marks: it reads them, and asks for the next
 * revision.
 *
 * <p>Only the client's own server chooses that revision, and only while the client waits. If a
 * replica chose it, one that was paused with a deletion in hand would delete the board again after
 * it had been brought back.
 */
final class MarkChange {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

  /** A deletion does not depend on the directory, so it waits only so long for its note there. */
  private static final long NOTE_NANOS = SECONDS.toNanos(1);

  private final CatalogRequest.Change change;
  private final BoardResolver resolver;
  private final DirectoryClient directory;
  private final FleetCalls fleet;
  private final TimeoutQueue deadlines;
  private final long deadlineNanos;
  private final Consumer<Answer> answer;

  MarkChange(
      CatalogRequest.Change change,
      BoardResolver resolver,
      DirectoryClient directory,
      FleetCalls fleet,
      TimeoutQueue deadlines,
      long deadlineNanos,
      Consumer<Answer> answer) {
    this.change = change;
    this.resolver = resolver;
    this.directory = directory;
    this.fleet = fleet;
    this.deadlines = deadlines;
    this.deadlineNanos = deadlineNanos;
    this.answer = answer;
  }

  void begin() {
    ask(new CatalogRequest.ReadMarks(change.board()), this::onRead);
  }

  private void ask(CatalogRequest.ToBoard request, Consumer<Answer> then) {
    resolver.submit(change.board(), request, deadlineNanos, reply -> then.accept(reply.answer()));
  }

  private void onRead(Answer given) {
    if (!(given instanceof CatalogAnswer.Marks found)) {
      onUnread(given);
      return;
    }
    BoardMarks marks = found.marks();
    BoardMarks next = change.applyTo(marks);
    if (marks.isDeleted() && change instanceof CatalogRequest.Relabel) {
      answer.accept(Answer.Invalid.deleted(change.board()));
    } else if (next.saysSameAs(marks)) {
      onSet(found);
    } else if (marks.condition() == BoardMarks.Condition.EXPIRED) {
      answer.accept(BoardResolver.noSuchBoard(change.board()));
    } else if (next.labels().size() > BoardMarks.MAX_LABELS) {
      answer.accept(
          new Answer.Invalid(
              Answer.Invalid.Reason.MALFORMED,
              "a board has at most %d labels, and this would give it %d"
                  .formatted(BoardMarks.MAX_LABELS, next.labels().size())));
    } else if (!hasTime()) {
      answer.accept(RoutingRefusals.overloaded("there was no time left to change the board"));
    } else {
      ask(new CatalogRequest.SetMarks(change.board(), next), this::onSet);
    }
  }

  private void onUnread(Answer failure) {
    String board = change.board();
    if (!(change instanceof CatalogRequest.SetDeleted order && order.isDeleted())) {
      answer.accept(failure);
    } else if (BoardRefusals.saysDeleted(failure, board)) {
      fleet.submit(new Command.FindPurged(board), deadlineNanos, answer);
    } else if (failure.equals(BoardRefusals.displaced(board))) {
      answer.accept(
          new Answer.Invalid(
              Answer.Invalid.Reason.NOT_POSSIBLE,
              board + " could not be brought back, so erase it with `tessera board purge`"));
    } else if (!canOnlyBePurged(failure, board)) {
      answer.accept(failure);
    } else if (order.mayPurge()) {
      fleet.submit(new Command.Delete(board), deadlineNanos, answer);
    } else {
      answer.accept(
          new Answer.Invalid(
              Answer.Invalid.Reason.FORBIDDEN,
              board + " can only be purged, which takes a token made with --admin"));
    }
  }

  private static boolean canOnlyBePurged(Answer failure, String board) {
    return failure.equals(BoardRefusals.keptCopy(board))
        || failure.equals(BoardRefusals.writtenOff(board));
  }

  private void onSet(Answer given) {
    if (given.equals(CatalogRequest.SetMarks.OVERTAKEN)) {
      begin();
    } else if (given instanceof CatalogAnswer.Marks set
        && change instanceof CatalogRequest.SetDeleted order) {
      awaitMoves(order, set);
    } else {
      answer.accept(given);
    }
  }

  /** A deleted board gets no new holds, so its state is final once it has none. */
  private void awaitMoves(CatalogRequest.SetDeleted order, Answer latest) {
    if (latest instanceof CatalogAnswer.Marks now && !(now.marks().isDeleted() && now.hasHolds())) {
      note(order, now.marks().isDeleted());
    } else if (hasTime()) {
      deadlines.after(
          POLL_NANOS,
          () -> ask(new CatalogRequest.ReadMarks(order.board()), now -> awaitMoves(order, now)));
    } else {
      answer.accept(
          new Answer.Unknown(order.board() + " is deleted, but its moves have yet to end"));
    }
  }

  /** The board's sequencer makes this note too. It is made here so that it precedes the answer. */
  private void note(CatalogRequest.SetDeleted order, boolean isDeleted) {
    Answer done =
        new Report.Accepted(order.board() + (order.isDeleted() ? " is deleted" : " is back"));
    long untilNanos = Math.min(deadlineNanos, deadlines.nanos() + NOTE_NANOS);
    directory.submit(
        new DirectoryChange.NoteDeleted(order.board(), isDeleted),
        untilNanos,
        outcome ->
            resolver.catchUp(untilNanos, () -> answer.accept(done), () -> answer.accept(done)));
  }

  private boolean hasTime() {
    return deadlineNanos - deadlines.nanos() > 2 * POLL_NANOS;
  }
}
