package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MILLIS;
import static tessera.sim.world.Timeline.SECONDS;

import java.util.List;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedServer;

/** Orderly stops by SIGTERM. Other faults go on striking while a server hands over. */
final class Terminations {
  private Terminations() {}

  /** Mostly one server is stopped, and sometimes several or all at the same moment. */
  static void terminate(Stage stage, SimulatedServer victim) {
    stopAndRestart(stage, victim, () -> {});
    if (stage.dice.oneIn(4)) {
      List<ServerId> others = stage.others(victim);
      for (ServerId other : stage.dice.some(stage.dice.between(1, others.size()), others)) {
        stopAndRestart(stage, stage.fleet.server(other), () -> {});
      }
    }
  }

  /** A hasty operator stops each server soon after the last has started, ready or not. */
  static void restartInTurn(Stage stage, SimulatedServer first) {
    stopAndRestart(stage, first, () -> restartEach(stage, stage.others(first)));
  }

  private static void restartEach(Stage stage, List<ServerId> servers) {
    if (!servers.isEmpty()) {
      stage.later(
          stage.dice.scaled(1 * MILLIS, 500 * MILLIS),
          () ->
              stopAndRestart(
                  stage,
                  stage.fleet.server(servers.get(0)),
                  () -> restartEach(stage, servers.subList(1, servers.size()))));
    }
  }

  private static void stopAndRestart(Stage stage, SimulatedServer server, Runnable onStarted) {
    long noticeNanos = stage.dice.oneIn(3) ? 0 : stage.dice.scaled(1 * MILLIS, 1 * SECONDS);
    server.terminate(
        noticeNanos,
        () ->
            stage.later(
                stage.outage(),
                () -> {
                  server.start();
                  onStarted.run();
                }));
  }
}
