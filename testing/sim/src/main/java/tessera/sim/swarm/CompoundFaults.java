package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/** Multi-step faults, in patterns that quorum protocols are known to handle incorrectly. */
final class CompoundFaults {
  private CompoundFaults() {}

  /**
   * Forms two majorities in turn that share only the victim. The second can learn what the first
   * confirmed only from the victim, which may restart, lose writes or lose its disk in between.
   */
  static void pivot(FaultContext context, SimulatedServer victim) {
    var others = new ArrayList<>(context.random.shuffled(context.boardOf(victim).roster()));
    others.remove(victim.id());
    List<ServerId> leftOutFirst = List.copyOf(others.subList(0, others.size() / 2));
    List<ServerId> leftOutSecond = List.copyOf(others.subList(others.size() / 2, others.size()));
    SimulatedFolder.Image before = victim.image();
    context.network().partition(leftOutFirst);
    context.workload.burst();
    context.later(
        context.random.oneIn(2) ? context.random.scaled(1 * MILLIS, 50 * MILLIS) : context.outage(),
        () -> {
          int fate = context.random.between(0, 3);
          if (fate == 0 && context.disks.allowsAgeing(victim.id())) {
            victim.restoreDisk(before);
          } else if (fate == 1 && context.disks.allowsLosing(victim.id())) {
            victim.wipe();
          } else if (fate == 2) {
            victim.crash();
          }
          context.network().rejoin(leftOutFirst);
          context.network().partition(leftOutSecond);
          victim.start();
          context.later(
              500 * MILLIS + context.outage(), () -> context.network().rejoin(leftOutSecond));
        });
  }

  /** Isolates one sequencer after another, so that views shrink until no majority is left. */
  static void isolateSuccessiveSequencers(FaultContext context, SimulatedServer victim) {
    behead(context, context.boardOf(victim), new ArrayList<>());
  }

  private static void behead(FaultContext context, SimulatedBoard board, List<ServerId> fallen) {
    Optional<ServerId> next = board.sequencer().filter(server -> !fallen.contains(server));
    if (next.isEmpty()) {
      fallen.forEach(
          server ->
              context.later(context.outage(), () -> context.network().rejoin(List.of(server))));
      return;
    }
    fallen.add(next.get());
    context.network().partition(List.of(next.get()));
    context.later(
        context.random.scaled(300 * MILLIS, 900 * MILLIS), () -> behead(context, board, fallen));
  }

  /**
   * Restarts the preferred sequencer, which gets the token back ten seconds later. By then the
   * network is slow and the clients are busy, so the token is passed while messages are ordered but
   * not yet delivered.
   */
  static void busyHandover(FaultContext context, SimulatedServer victim) {
    List<ServerId> roster = context.boardOf(victim).roster();
    context.runExclusively(10_300 * MILLIS);
    context.fleet.restart(roster.get(0));
    context.later(
        9_900 * MILLIS,
        () -> {
          for (ServerId from : roster) {
            for (ServerId to : context.others(context.fleet.server(from))) {
              context.network().delay(from, to, context.random.scaled(5 * MILLIS, 50 * MILLIS));
            }
          }
        });
    for (long millis = 9_950; millis <= 10_100; millis += 30) {
      context.later(millis * MILLIS, context.workload::burst);
    }
  }

  /** Injects a partition with no other faults, for long enough that the minority must notice it. */
  static void cleanPartition(FaultContext context, SimulatedServer victim) {
    long durationNanos = 2_200 * MILLIS + context.random.below(500 * MILLIS);
    List<ServerId> side = NetworkFaults.sideOf(context, victim);
    context.suspendFaults(durationNanos);
    context.fleet.isolate(side.toArray(ServerId[]::new));
    context.later(2_000 * MILLIS, () -> context.fleet.serverIds().forEach(context.workload::askAt));
    context.later(
        durationNanos,
        () -> {
          context.network().rejoin(side);
          context.network().setConditions(context.swarm.conditions());
        });
  }
}
