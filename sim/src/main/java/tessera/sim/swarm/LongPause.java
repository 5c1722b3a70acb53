package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MILLIS;

import java.util.ArrayList;
import java.util.List;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/**
 * A server is paused with edits waiting in its sockets, and wakes after their board has applied
 * their resends and forgotten the outcomes. The edits carry no {@code at}.
 */
final class LongPause {
  private LongPause() {}

  static void strike(Stage stage, SimulatedServer victim) {
    if (stage.fleet.boards().isEmpty()) {
      return;
    }
    SimulatedBoard board = stage.dice.pick(stage.fleet.boards());
    List<Submission> edits = new ArrayList<>();
    Runnable send = () -> stage.workload.editWithoutAt(victim.id(), board).ifPresent(edits::add);
    // The server may have read this one, and be in the middle of it when it stops.
    send.run();
    stage.later(
        stage.dice.below(MILLIS / 2),
        () -> {
          if (stage.dice.oneIn(3)) {
            victim.suspend();
          } else {
            victim.pause();
          }
          send.run();
          stage.later(step(stage), () -> resend(stage, victim, board, edits));
        });
  }

  private static void resend(
      Stage stage, SimulatedServer victim, SimulatedBoard board, List<Submission> edits) {
    edits.forEach(edit -> edit.resendVia(stage.dice.pick(stage.others(victim))));
    stage.later(step(stage), () -> age(stage, victim, board, 2));
  }

  /** A board forgets an outcome only at the second edit that comes minutes after the one before. */
  private static void age(Stage stage, SimulatedServer victim, SimulatedBoard board, int rounds) {
    if (rounds == 0) {
      victim.resume();
      return;
    }
    ServerFaults.outliveOutcomes(stage);
    stage.later(
        step(stage),
        () -> {
          stage.others(victim).forEach(other -> stage.workload.editAt(other, board));
          stage.later(step(stage), () -> age(stage, victim, board, rounds - 1));
        });
  }

  private static long step(Stage stage) {
    return stage.dice.scaled(50 * MILLIS, 500 * MILLIS);
  }
}
