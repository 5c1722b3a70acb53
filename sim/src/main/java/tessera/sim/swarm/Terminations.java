package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;
import static tessera.sim.world.Timeline.MILLIS;
import static tessera.sim.world.Timeline.SECONDS;

import java.util.List;
import tessera.base.ServerId;
import tessera.node.Departure;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** Orderly stops by SIGTERM. Other faults go on striking while a server hands over. */
final class Terminations {
  private static final long LONGEST_NOTICE_NANOS = 1 * SECONDS;

  /** The notice, 5 s for the requests under way, the wait for the groups, and 1 s of slack. */
  private static final long LONGEST_STOP_NANOS =
      LONGEST_NOTICE_NANOS + 6 * SECONDS + Departure.PATIENCE_NANOS;

  private Terminations() {}

  /** Runs a fleet that has no faults until every server that has had SIGTERM has exited. */
  static void awaitExits(SimulatedFleet fleet) {
    long deadlineNanos = fleet.world().nanos() + LONGEST_STOP_NANOS;
    for (SimulatedServer server : fleet.servers()) {
      fleet.runUntil(() -> !server.isTerminating() || fleet.world().nanos() > deadlineNanos);
      require(!server.isTerminating(), "a server exits after SIGTERM", "%s is up", server.id());
    }
  }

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
    if (!servers.isEmpty() && !stage.isOver()) {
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
    long noticeNanos =
        stage.dice.oneIn(3) ? 0 : stage.dice.scaled(1 * MILLIS, LONGEST_NOTICE_NANOS);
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
