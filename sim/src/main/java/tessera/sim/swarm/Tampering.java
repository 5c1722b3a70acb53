package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MILLIS;

import java.util.List;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedServer;

/** Silently changes one replica's state. Once a board, so that there is only one wrong copy. */
final class Tampering {
  /** Enough edits that, with small settings, a member that misses them is given a snapshot. */
  private static final int EDITS_MISSED = 40;

  private static final long EDIT_GAP_NANOS = 2 * MILLIS;

  private Tampering() {}

  /** Whatever else is going on. */
  static void tamper(Stage stage, SimulatedServer victim) {
    tamper(stage, stage.boardOf(victim), victim.id());
  }

  /**
   * A member falls far behind. Then the victim goes wrong where nobody can compare with it, and is
   * the only one that the laggard can hear when it comes back.
   */
  static void contagion(Stage stage, SimulatedServer victim) {
    SimulatedBoard board = stage.boardOf(victim);
    if (!isEligible(stage, board)) {
      return;
    }
    List<ServerId> others =
        stage.dice.shuffled(board.roster()).stream()
            .filter(server -> !server.equals(victim.id()))
            .toList();
    SimulatedServer laggard = stage.fleet.server(others.get(0));
    long awayNanos = 900 * MILLIS;
    stage.interlude(awayNanos + 500 * MILLIS + stage.dice.below(1_000 * MILLIS));
    laggard.crash();
    for (int i = 0; i < EDITS_MISSED; i++) {
      stage.later(
          600 * MILLIS + i * EDIT_GAP_NANOS, () -> stage.workload.editAt(victim.id(), board));
    }
    stage.later(
        awayNanos,
        () -> {
          stage.network().partition(List.of(victim.id(), laggard.id()));
          tamper(stage, board, victim.id());
          laggard.start();
        });
  }

  private static void tamper(Stage stage, SimulatedBoard board, ServerId victim) {
    if (isEligible(stage, board) && board.isOn(victim) && board.on(victim).seq() > 0) {
      stage.tamperedBoards.add(board.name());
      board.on(victim).replica().tamper();
    }
  }

  private static boolean isEligible(Stage stage, SimulatedBoard board) {
    return stage.fleet.boards().contains(board)
        && board.isCreated()
        && (!stage.hasHadCatastrophe || isWholeAgain(stage, board))
        && !stage.tamperedBoards.contains(board.name());
  }

  /** Until then, the survivors of a loss may be too few to outvote a wrong copy. */
  private static boolean isWholeAgain(Stage stage, SimulatedBoard board) {
    return board.roster().size() >= 3 && stage.disks.isSound(board.group().orElseThrow());
  }
}
