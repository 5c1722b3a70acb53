package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.List;
import tessera.base.ServerId;
import tessera.node.GracefulShutdown;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** Graceful shutdowns by SIGTERM. Other faults continue while a server hands over. */
final class Terminations {
  private static final long LONGEST_NOTICE_NANOS = 1 * SECONDS;

  /** The notice, 5 s for the requests under way, the wait for the groups, and 1 s of slack. */
  private static final long LONGEST_STOP_NANOS =
      LONGEST_NOTICE_NANOS + 6 * SECONDS + GracefulShutdown.PATIENCE_NANOS;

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
  static void terminate(FaultContext context, SimulatedServer victim) {
    stopAndRestart(context, victim, () -> {});
    if (context.random.oneIn(4)) {
      List<ServerId> others = context.others(victim);
      for (ServerId other : context.random.some(context.random.between(1, others.size()), others)) {
        stopAndRestart(context, context.fleet.server(other), () -> {});
      }
    }
  }

  /** A hasty operator stops each server soon after the last has started, ready or not. */
  static void restartInTurn(FaultContext context, SimulatedServer first) {
    stopAndRestart(context, first, () -> restartEach(context, context.others(first)));
  }

  private static void restartEach(FaultContext context, List<ServerId> servers) {
    if (!servers.isEmpty() && !context.isOver()) {
      context.later(
          context.random.scaled(1 * MILLIS, 500 * MILLIS),
          () ->
              stopAndRestart(
                  context,
                  context.fleet.server(servers.get(0)),
                  () -> restartEach(context, servers.subList(1, servers.size()))));
    }
  }

  private static void stopAndRestart(
      FaultContext context, SimulatedServer server, Runnable onStarted) {
    long noticeNanos =
        context.random.oneIn(3) ? 0 : context.random.scaled(1 * MILLIS, LONGEST_NOTICE_NANOS);
    server.terminate(
        noticeNanos,
        () ->
            context.later(
                context.outage(),
                () -> {
                  server.start();
                  onStarted.run();
                }));
  }
}
