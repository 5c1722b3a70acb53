package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.List;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** Takes a server or a zone away for so long that boards take stand-ins, and brings it back. */
final class Outages {
  /** About when the first stand-in is chosen. */
  private static final long REPORTED_NANOS = 15 * SECONDS;

  /** The longest that a server which has flapped waits for its places. */
  private static final Duration LONGEST_RETURN = Duration.ofSeconds(125);

  private static final int MAX_LATE_MOVES = 10;

  private Outages() {}

  static void loseServer(FaultContext context, SimulatedServer victim) {
    lose(context, List.of(victim.id()));
  }

  static void loseZone(FaultContext context, SimulatedServer victim) {
    lose(context, context.fleet.zoneOf(victim.id()));
  }

  /** Lets the servers that have flapped settle, once all faults are over. */
  static void awaitReturns(SimulatedFleet fleet) {
    for (long left = LONGEST_RETURN.toSeconds(); left > 0 && hasStandIns(fleet); left--) {
      fleet.runFor(Duration.ofSeconds(1));
    }
  }

  private static List<Long> epochsOf(SimulatedFleet fleet) {
    return fleet.boards().stream().map(SimulatedBoard::epoch).toList();
  }

  /** Checks a fleet that has settled. A server with an excerpt hears of a board a little later. */
  static void checkNothingIsLeft(SimulatedFleet fleet) {
    List<Long> epochs = epochsOf(fleet);
    fleet.runFor(Duration.ofSeconds(2));
    require(!hasStandIns(fleet), "stand-ins leave once all servers are back", "some are left");
    // The fleet may have moved a board meanwhile, whose leaver is due the same two seconds.
    for (int left = MAX_LATE_MOVES; left > 0 && !epochs.equals(epochsOf(fleet)); left--) {
      epochs = epochsOf(fleet);
      fleet.runFor(Duration.ofSeconds(2));
    }
    for (SimulatedServer server : fleet.servers()) {
      require(
          server.metric("parked_histories") == 0,
          "a parked history is taken over or erased",
          "%s has some",
          server.id());
    }
  }

  static boolean hasStandIns(SimulatedFleet fleet) {
    return fleet.servers().stream()
        .filter(SimulatedServer::isUp)
        .flatMap(server -> server.directory().boards().stream())
        .anyMatch(board -> board.regulars() != null);
  }

  /** The servers often return in the middle of a roster's change, and often go again in another. */
  private static void lose(FaultContext context, List<ServerId> servers) {
    boolean isCut = context.random.oneIn(2);
    if (isCut) {
      context.network().partition(servers);
    } else {
      servers.forEach(server -> context.fleet.server(server).crash());
    }
    Runnable restore =
        () -> {
          if (isCut) {
            context.network().rejoin(servers);
          } else {
            servers.forEach(server -> context.fleet.server(server).start());
          }
          if (context.random.oneIn(2)) {
            soon(context, 8 * SECONDS, () -> lose(context, servers));
          }
        };
    context.later(REPORTED_NANOS, () -> soon(context, 30 * SECONDS, restore));
  }

  /** Runs the step within that time, and half of the time as soon as a roster is changing. */
  private static void soon(FaultContext context, long latestNanos, Runnable step) {
    boolean[] isDone = {false};
    Runnable once =
        () -> {
          if (!isDone[0]) {
            isDone[0] = true;
            step.run();
          }
        };
    boolean isAimed = context.random.oneIn(2);
    context.later(isAimed ? latestNanos : context.random.below(latestNanos), once);
    if (isAimed) {
      context.upon(
          context.random.pick(TriggerPoint.OF_ROSTERS),
          unused -> context.later(context.random.scaled(1 * MILLIS, 500 * MILLIS), once));
    }
  }
}
