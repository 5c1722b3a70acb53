package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;
import static tessera.sim.world.Timeline.MILLIS;

import java.util.List;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedServer;

/**
 * One server is cut off from some or all of a healthy board's servers, and an operator asks it to
 * accept their loss. The rest of the fleet reaches them, so the command must be refused.
 */
final class MistakenLoss {
  private static final long LONGEST_WAIT_NANOS = 1_200 * MILLIS;

  /** Longer than the command may take, so that no other fault strikes while it is under way. */
  private static final long ORDER_NANOS = 1_600 * MILLIS;

  private MistakenLoss() {}

  static void strike(Stage stage, SimulatedServer victim) {
    SimulatedBoard board = stage.boardOf(victim);
    List<ServerId> outsiders =
        stage.fleet.serverIds().stream().filter(id -> !board.roster().contains(id)).toList();
    if (outsiders.isEmpty() || !board.isCreated()) {
      return;
    }
    ServerId via = stage.dice.pick(outsiders);
    int size = board.roster().size();
    // With no second outsider to relay, one of the board's servers must stay within reach.
    int most = outsiders.size() > 1 ? size : size - 1;
    if (most <= size / 2) {
      return;
    }
    List<ServerId> unreached =
        stage.dice.some(stage.dice.between(size / 2 + 1, most), board.roster());
    List<ServerId> named = stage.dice.oneIn(2) ? unreached : board.roster();
    long waitNanos = stage.dice.below(LONGEST_WAIT_NANOS);
    stage.interlude(waitNanos + ORDER_NANOS);
    unreached.forEach(server -> stage.network().cut(via, server));
    stage.later(waitNanos, () -> ask(stage, board, named, via));
  }

  private static void ask(Stage stage, SimulatedBoard board, List<ServerId> named, ServerId via) {
    // The earlier faults may have left the board, or the one who would relay, in real trouble.
    if (!board.isLevel()
        || !board.roster().containsAll(named)
        || !stage.fleet.servers().stream().allMatch(server -> server.service().isReady())) {
      return;
    }
    String name = board.equals(stage.fleet.directory()) ? DirectoryApp.NAME : board.name();
    stage
        .fleet
        .order(new Command.AcceptLoss(named, name, true), via, 1)
        .whenOver(
            order -> {
              Answer answer = order.lastAnswer();
              require(
                  !(answer instanceof Report.Rescue),
                  "accept-loss is refused for a board that works",
                  "%s, asked to give up %s, said %s",
                  via,
                  named,
                  answer);
            });
  }
}
