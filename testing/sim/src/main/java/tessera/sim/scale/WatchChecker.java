package tessera.sim.scale;

import static tessera.sim.check.Violation.require;

import java.util.OptionalLong;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;

/** Watches one board from its first edit, and checks that it sees every confirmed edit in order. */
final class WatchChecker {
  private final BoardModel board;
  private SimulatedMachine server;
  private int watches;
  private long seq;
  private boolean isRefused;

  WatchChecker(BoardModel board) {
    this.board = board;
    this.server = board.preferred();
  }

  void watch() {
    int watch = ++watches;
    SimulatedMachine at = server;
    OptionalLong after = OptionalLong.of(seq);
    isRefused = false;
    at.post(
        service ->
            service.watch(
                board.name,
                after,
                false,
                at.toClient(reply -> onReply(watch, reply)),
                at.toClient(event -> onEvent(watch, event))));
  }

  /** Resumes the watch at another member if its server refused the watch or is not running. */
  void reconnectIfNeeded() {
    if (isRefused || !server.isRunning()) {
      server = board.roster.get((board.roster.indexOf(server) + 1) % board.roster.size());
      watch();
    }
  }

  boolean hasSeenAll() {
    return seq == board.finalSeq();
  }

  private void onReply(int watch, Reply reply) {
    isRefused |= watch == watches && !(reply.answer() instanceof Answer.Watching);
  }

  private void onEvent(int watch, Event event) {
    if (watch == watches && event instanceof Event.Edit edit) {
      require(edit.seq() == ++seq, "gapless watches", board.name + " skipped or repeated an edit");
      board.onSeen(seq, edit.n());
    }
  }
}
