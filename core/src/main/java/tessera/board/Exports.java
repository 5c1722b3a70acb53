package tessera.board;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Archival;
import tessera.api.Request;

/** Answers a backup's reads. None of them leaves anything behind, or holds up an edit. */
final class Exports {
  private Exports() {}

  static void serve(Board board, Reads reads, Archival.Export export, Consumer<Answer> answer) {
    if (!board.canAnswer() || board.isSealed()) {
      answer.accept(board.refusal());
    } else if (export instanceof Archival.Tail tail) {
      if (tail.after() < 0 || tail.after() > board.seq() - tail.count()) {
        answer.accept(board.refusal());
      } else {
        reads.history(new Request.History(tail.board(), tail.after(), tail.count()), answer);
      }
    } else {
      reads.whenCurrent(
          answer, now -> now.accept(export instanceof Archival.Copy ? board.show() : mark(board)));
    }
  }

  private static Answer mark(Board board) {
    Machine machine = board.machine();
    return new Answer.Marked(
        board.seq(), board.hash(), machine.outcomes().judged(machine.decisions().all()));
  }
}
