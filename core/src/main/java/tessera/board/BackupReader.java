package tessera.board;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Event;
import tessera.api.Request;
import tessera.board.history.SeqJumps;
import tessera.board.machine.BoardStateMachine;
import tessera.guard.AppFailure;
import tessera.guard.GuardedState;

/** Answers a backup's reads. They leave no state behind, and never block an edit. */
final class BackupReader {
  private BackupReader() {}

  static void serve(
      Board board,
      ReadHandler reads,
      SeqJumps jumps,
      BackupRequest.Export export,
      Consumer<Answer> answer) {
    if (!board.canAnswer() || board.isSealed()) {
      answer.accept(board.refusal());
    } else if (export instanceof BackupRequest.Tail tail) {
      if (jumps.hasOneAfter(tail.after())) {
        // The copy may hold edits that were lost, so it must be taken again.
        answer.accept(new Answer.Invalid(Answer.Invalid.Reason.GONE, "a loss was accepted since"));
      } else if (tail.after() < 0 || tail.after() > board.seq() - tail.count()) {
        answer.accept(board.refusal());
      } else {
        reads.history(new Request.History(tail.board(), tail.after(), tail.count()), answer);
      }
    } else {
      reads.whenCurrent(
          answer,
          export instanceof BackupRequest.Copy
              ? now -> reads.show(shown -> now.accept(restorable(board, shown)))
              : now -> now.accept(mark(board)));
    }
  }

  /**
   * A user's app may be unable to write or restore its present state. The backup command need not
   * have the app, so the test is made here.
   */
  private static Answer restorable(Board board, Answer shown) {
    boolean hasAppFailed =
        shown instanceof Answer.Invalid invalid
            && invalid.reason() == Answer.Invalid.Reason.APP_FAILED;
    if (!(shown instanceof Answer.Found || hasAppFailed)
        || !(board.machine().content().state() instanceof GuardedState guarded)) {
      return shown;
    }
    try {
      return new Answer.Found(
          new Event.Snapshot(
              board.name(), board.seq(), board.hash(), 0, guarded.toBackup(), List.of()));
    } catch (AppFailure failure) {
      board.machine().content().onFailure(failure, board.hash());
      return new Answer.Invalid(
          Answer.Invalid.Reason.APP_FAILED,
          "the application cannot rebuild this board's state; see the server's log");
    }
  }

  private static Answer mark(Board board) {
    BoardStateMachine machine = board.machine();
    return new Answer.Marked(
        board.seq(), board.hash(), machine.dedupTable().judged(machine.decisions().all()));
  }
}
