package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BoardFacts;
import tessera.api.BoardMarks;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Request;
import tessera.api.RevisionAges;
import tessera.base.Formats;
import tessera.board.history.BoardWatchers;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.SettingRules;
import tessera.board.multiboard.CommitParticipant;
import tessera.guard.GuardedApp;

/**
 * Serves the requests about one replica's {@link BoardMarks}, and ends the watches of a deleted
 * board. A replica says that its board is deleted only after a read barrier, since it may have yet
 * to learn that the board is back.
 */
final class MarksHandler {
  /** A barrier may fail without any change that would bring the watches up again. */
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);

  private final Board board;
  private final CommitParticipant participant;
  private final BoardWatchers watchers;
  private final BoardResources resources;
  private final long openedNanos;
  private @Nullable RevisionAges ages;
  private boolean isEndingWatches;

  MarksHandler(
      Board board,
      CommitParticipant participant,
      BoardWatchers watchers,
      BoardResources resources) {
    this.board = board;
    this.participant = participant;
    this.watchers = watchers;
    this.resources = resources;
    this.openedNanos = resources.clock().nanos();
  }

  void read(Consumer<Answer> answer) {
    participant.answerAfterBarrier(
        () ->
            board.isSealed()
                ? board.refusal()
                : new CatalogAnswer.Marks(board.name(), board.marks(), hasHolds()),
        answer);
  }

  void readRevision(List<String> settings, Consumer<Answer> answer) {
    participant.answerAfterBarrier(
        () -> {
          BoardStateMachine machine = board.machine();
          long nanos = resources.clock().nanos();
          return board.isSealed()
              ? board.refusal()
              : ages().tell(machine.revisions(), machine.eraDigest(), settings, nanos);
        },
        answer);
  }

  void noteRevisions() {
    if (board.machine().revisions().count() > 0) {
      ages().note(board.machine().revisions(), resources.clock().nanos());
    }
  }

  private RevisionAges ages() {
    if (ages == null) {
      ages = new RevisionAges(SettingRules.MAX_REVISIONS, openedNanos);
    }
    return ages;
  }

  /** Orders a {@link CatalogRequest.SetMarks} or a {@link CatalogRequest.Configure}. */
  void set(CatalogRequest.ToBoard request, Consumer<Answer> answer) {
    long millis = resources.isRestoring().getAsBoolean() ? 0 : board.agreedWallMillis();
    participant.multicast(
        request instanceof CatalogRequest.SetMarks change
            ? new BoardMessage.SetMarks(change.next())
            : new BoardMessage.Configure((CatalogRequest.Configure) request, millis),
        answer);
  }

  /** Serves a client's read. A replica that may be behind shows a deleted board to nobody. */
  void readState(Request.Read request, Consumer<Answer> answer) {
    if (!board.isDeleted()) {
      show(request, answer);
    } else if (board.isStalled()) {
      answer.accept(board.refusal());
    } else {
      read(
          given -> {
            if (!(given instanceof CatalogAnswer.Marks now)) {
              answer.accept(given);
            } else if (now.marks().isDeleted()) {
              answer.accept(Answer.Invalid.deleted(board.name()));
            } else {
              show(request, answer);
            }
          });
    }
  }

  private void show(Request.Read request, Consumer<Answer> answer) {
    board
        .queries()
        .readEvenIfDeleted(
            request,
            shown ->
                answer.accept(
                    shown instanceof Answer.Found
                            && request.atLeast().isEmpty()
                            && board.isDeleted()
                        ? Answer.Invalid.deleted(board.name())
                        : withFacts(shown)));
  }

  /** Turns a shown state into the answer to a client's read. */
  Answer withFacts(Answer shown) {
    return shown instanceof Answer.Found found && resources.format().number() >= Formats.BOARD_MARKS
        ? new Answer.Found(
            found
                .snapshot()
                .with(
                    new BoardFacts(GuardedApp.withoutVersion(board.app()), board.marks().labels())))
        : shown;
  }

  /** Says whether the board is surely deleted, and never does so within this call. */
  void confirmDeletion(Consumer<Boolean> isDeleted) {
    Runnable check =
        () -> {
          if (board.canTakeEdits()) {
            read(
                given ->
                    isDeleted.accept(
                        given instanceof CatalogAnswer.Marks now && now.marks().isDeleted()));
          } else {
            isDeleted.accept(false);
          }
        };
    resources.clock().timer(check).setAfter(0);
  }

  /** Ends the watches if the board is deleted, once they have had the last edit that it holds. */
  void reconsiderWatches() {
    if (!isEndingWatches && watchers.size() > 0 && isAtRest() && board.isWorking()) {
      isEndingWatches = true;
      confirmDeletion(
          isDeleted -> {
            isEndingWatches = false;
            if (isDeleted && isAtRest()) {
              watchers.endAsDeleted();
            } else {
              resources.clock().timer(this::reconsiderWatches).setAfter(RETRY_NANOS);
            }
          });
    }
  }

  private boolean isAtRest() {
    return board.isDeleted() && !hasHolds();
  }

  private boolean hasHolds() {
    return board.machine().timestampQueue().hasWaiting();
  }
}
