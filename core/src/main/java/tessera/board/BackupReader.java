package tessera.board;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Request;
import tessera.board.history.SeqJumps;
import tessera.board.machine.BoardStateMachine;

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
          export instanceof BackupRequest.Copy ? reads::show : now -> now.accept(mark(board)));
    }
  }

  private static Answer mark(Board board) {
    BoardStateMachine machine = board.machine();
    return new Answer.Marked(
        board.seq(), board.hash(), machine.dedupTable().judged(machine.decisions().all()));
  }
}
