package tessera.board;

import static java.util.concurrent.TimeUnit.DAYS;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Report;
import tessera.api.Request;
import tessera.archive.ArchiveStream;
import tessera.archive.Retention;
import tessera.board.history.BaseSchedule;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.multiboard.CommitParticipant;

/** Decides which part of a board's history must be kept, and answers the requests about that. */
record RetentionHandler(Board board, BoardResources resources) implements ArchiveStream.Owner {
  /** Serves a request as of a read barrier, so it shows every change that has been answered. */
  void serve(Request.Retention request, CommitParticipant participant, Consumer<Answer> answer) {
    if (request.days() == 0 && request.requireAt() == null) {
      // No hold changes the retention, so a board in doubt can tell it too.
      participant.answerAfterBarrier(() -> board.isSealed() ? board.refusal() : report(), answer);
      return;
    }
    board.whenCurrent(
        answer,
        current -> {
          Boolean requireAt = request.requireAt();
          if (requireAt != null && requireAt != board.machine().dedupTable().requiresAt()) {
            participant.multicast(
                new BoardMessage.RequireAt(requireAt),
                given -> current.accept(given instanceof Answer.Reached ? report() : given));
          } else if (request.days() == 0 || request.days() == board.machine().retainDays()) {
            current.accept(report());
          } else if (request.isFirstWish()) {
            current.accept(
                new Answer.Invalid(
                    Answer.Invalid.Reason.CONFLICT,
                    "board "
                        + board.name()
                        + " exists, with a retainDays of "
                        + board.machine().retainDays()));
          } else {
            participant.multicast(
                new BoardMessage.Retain(request.days()),
                given -> current.accept(given instanceof Answer.Reached ? report() : given));
          }
        });
  }

  private Report report() {
    long oldestSeq = board.editHistory().oldestSeq();
    String era = board.machine().eraId().toString();
    Boolean requireAt = board.machine().dedupTable().requiresAt() ? true : null;
    return new Report.Retention(
        board.name(), board.machine().retainDays(), oldestSeq, era, requireAt);
  }

  @Override
  public Retention retention() {
    // A replica that is behind may not know yet that the board has asked for longer.
    if (!board.isCreated() || !board.isWorking()) {
      return board.isDeleted() ? Retention.FOR_EVER : Retention.UNKNOWN;
    }
    long agreedMillis = resources.majorityClock().agreedMillis(board.group().roster());
    long nowMillis = Math.min(resources.clock().wallMillis(), agreedMillis);
    long keepMillis = DAYS.toMillis(board.machine().retainDays());
    BoardContent content = board.machine().content();
    if (content.keepsPast() && content.timeMillis() >= nowMillis - keepMillis) {
      // While any edit stays, whole days expire. The others of its day would lose their base.
      nowMillis = BaseSchedule.startOfDay(board.name(), nowMillis);
    }
    // A deleted board must come back as it was, and frees its room when it is purged.
    return new Retention(keepMillis, nowMillis, !board.isDeleted());
  }

  @Override
  public boolean mayLeaveOut() {
    return board.needsWholeHistory() && new HistoryRoom(board, resources).isOnMajority();
  }

  @Override
  public void onMissingChanged() {
    holdLeavers();
    resources.historyListener().accept(board);
  }

  /** Lets no server leave the roster that could still supply an edit. */
  void holdLeavers() {
    board.group().holdLeavers(board.editHistory().isIncomplete() && board.needsWholeHistory());
  }
}
