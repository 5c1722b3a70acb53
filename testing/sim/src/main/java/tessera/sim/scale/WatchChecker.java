package tessera.sim.scale;

import static tessera.sim.check.Violation.require;

import java.util.OptionalLong;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;

/** Watches one board from its first edit on. It must be shown each confirmed edit, in order. */
final class WatchChecker {
  private final BoardModel quay;
  private SimulatedMachine server;
  private int watches;
  private long seq;
  private long digest;
  private boolean isTurnedAway;

  WatchChecker(BoardModel quay) {
    this.quay = quay;
    this.server = quay.preferred();
  }

  void watch() {
    int watch = ++watches;
    SimulatedMachine at = server;
    OptionalLong after = OptionalLong.of(seq);
    isTurnedAway = false;
    at.post(
        service ->
            service.watch(
                quay.name,
                after,
                false,
                at.toClient(reply -> onReply(watch, reply)),
                at.toClient(event -> onEvent(watch, event))));
  }

  /** Goes on from where it is at another member, if its own has fallen silent. */
  void moveIfNeglected() {
    if (isTurnedAway || !server.isRunning()) {
      server = quay.roster.get((quay.roster.indexOf(server) + 1) % quay.roster.size());
      watch();
    }
  }

  boolean hasSeenAll() {
    if (seq < quay.finalSeq()) {
      return false;
    }
    require(
        digest == quay.digest(), "one order", quay.name + " showed other edits than it confirmed");
    return true;
  }

  private void onReply(int watch, Reply reply) {
    isTurnedAway |= watch == watches && !(reply.answer() instanceof Answer.Watching);
  }

  private void onEvent(int watch, Event event) {
    if (watch == watches && event instanceof Event.Edit edit) {
      require(edit.seq() == ++seq, "gapless watches", quay.name + " skipped or repeated an edit");
      digest += BoardModel.digestOf(seq, edit.n());
    }
  }
}
