package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BoardMarks;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.Reply;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.Sending;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.SettingRules;
import tessera.directory.DirectoryChange;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryClient;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;

/**
 * Carries out one client's change of a board's settings. Only the client or its own server chooses
 * the revision that the change names. If a replica chose it, one that was paused with a deletion in
 * hand would delete the board again after it had been brought back.
 */
final class MarkChange {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

  /** A deletion does not depend on the directory, so it waits only so long for its note there. */
  private static final long NOTE_NANOS = SECONDS.toNanos(1);

  private static final Answer NO_TIME =
      RoutingRefusals.overloaded("there was no time left to change the board");

  private final CatalogRequest.Change change;
  private final BoardResolver resolver;
  private final DirectoryClient directory;
  private final FleetCalls fleet;
  private final TimeoutQueue deadlines;
  private final long deadlineNanos;
  private final Consumer<Answer> answer;
  private boolean isOvertaken;

  MarkChange(
      CatalogRequest.Change change,
      BoardResolver resolver,
      DirectoryClient directory,
      FleetCalls fleet,
      TimeoutQueue deadlines,
      long deadlineNanos,
      Consumer<Reply> reply) {
    this.change = change;
    this.resolver = resolver;
    this.directory = directory;
    this.fleet = fleet;
    this.deadlines = deadlines;
    this.deadlineNanos = deadlineNanos;
    this.answer = given -> reply.accept(new Reply(given, null, Reply.Pace.NORMAL, isOvertaken));
  }

  void begin(Sending sending) {
    ask(
        new CatalogRequest.ReadRevision(change.board(), change.settings()),
        given -> {
          if (given instanceof CatalogAnswer.Revision present) {
            sending.choose(present, revision -> configure(revision, sending), answer);
          } else {
            onUnread(given);
          }
        });
  }

  private void configure(long revision, Sending sending) {
    if (hasTime()) {
      ask(new CatalogRequest.Configure(revision, change), set -> onSet(sending.blaming(set)));
    } else {
      answer.accept(NO_TIME);
    }
  }

  /** Before format 14 it reads the marks, and asks for their next revision. */
  void beginUnguarded() {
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
    Answer objection = SettingRules.objectionTo(change, marks);
    if (objection != null) {
      answer.accept(objection);
    } else if (next.saysSameAs(marks)) {
      onSet(found);
    } else if (!hasTime()) {
      answer.accept(NO_TIME);
    } else {
      ask(new CatalogRequest.SetMarks(change.board(), next), this::onSet);
    }
  }

  private void onUnread(Answer failure) {
    String board = change.board();
    if (!(change instanceof CatalogRequest.SetDeleted order && order.isDeleted())) {
      answer.accept(failure);
    } else if (BoardRefusals.saysPurged(failure)) {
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
    return failure.equals(BoardRefusals.keptCopy(board)) || BoardRefusals.saysWrittenOff(failure);
  }

  private void onSet(Answer given) {
    isOvertaken =
        given instanceof CatalogAnswer.Marks now
            && !change.applyTo(now.marks()).saysSameAs(now.marks());
    if (given.equals(CatalogRequest.SetMarks.OVERTAKEN)) {
      beginUnguarded();
    } else if (given instanceof CatalogAnswer.Marks set
        && change instanceof CatalogRequest.SetDeleted order) {
      awaitMoves(order, set);
    } else if (given instanceof CatalogAnswer.Marks
        && change instanceof CatalogRequest.Retain retain) {
      showRetention(retain);
    } else {
      answer.accept(given);
    }
  }

  /** Reads what a change of the retention has led to. It is made, so it cannot be refused. */
  private void showRetention(CatalogRequest.Retain retain) {
    resolver.submit(
        change.board(),
        new Request.Retention(change.board(), 0),
        deadlineNanos,
        reply -> {
          if (reply.answer() instanceof Report.Retention now) {
            isOvertaken =
                retain.requireAt() == null
                    ? retain.days() != now.retainDays()
                    : retain.requireAt() != (now.requireAt() != null);
            answer.accept(now);
          } else {
            answer.accept(
                new Answer.Unknown("the retention was set, but cannot be shown: ask again"));
          }
        });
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
    String state = isDeleted ? " is deleted" : " is back";
    String why = isDeleted == order.isDeleted() ? "" : ", by a later request";
    Answer done = new Report.Accepted(order.board() + state + why);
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
