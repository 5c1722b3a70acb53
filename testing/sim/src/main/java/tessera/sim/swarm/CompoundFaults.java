package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/** Faults of several steps, in shapes that quorum protocols are known to get wrong. */
final class CompoundFaults {
  private CompoundFaults() {}

  /**
   * Two majorities in turn, which share only the victim. Whatever the first confirmed, the second
   * can learn only from the victim, and between the two it may restart, forget or lose its disk.
   */
  static void pivot(FaultContext context, SimulatedServer victim) {
    var others = new ArrayList<>(context.dice.shuffled(context.boardOf(victim).roster()));
    others.remove(victim.id());
    List<ServerId> leftOutFirst = List.copyOf(others.subList(0, others.size() / 2));
    List<ServerId> leftOutSecond = List.copyOf(others.subList(others.size() / 2, others.size()));
    SimulatedDisk.Image before = victim.disk().image();
    context.network().partition(leftOutFirst);
    context.workload.burst();
    context.later(
        context.dice.oneIn(2) ? context.dice.scaled(1 * MILLIS, 50 * MILLIS) : context.outage(),
        () -> {
          int fate = context.dice.between(0, 3);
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

  /** Cuts off one sequencer after another, so that views shrink until no majority is left. */
  static void attrition(FaultContext context, SimulatedServer victim) {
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
        context.dice.scaled(300 * MILLIS, 900 * MILLIS), () -> behead(context, board, fallen));
  }

  /**
   * Restarts the token's home, which gets it back ten seconds later. By then the wires are slow and
   * the clients busy, so that the pass falls among messages that are ordered but not delivered.
   */
  static void busyHandover(FaultContext context, SimulatedServer victim) {
    List<ServerId> roster = context.boardOf(victim).roster();
    context.interlude(10_300 * MILLIS);
    context.fleet.restart(roster.get(0));
    context.later(
        9_900 * MILLIS,
        () -> {
          for (ServerId from : roster) {
            for (ServerId to : context.others(context.fleet.server(from))) {
              context.network().delay(from, to, context.dice.scaled(5 * MILLIS, 50 * MILLIS));
            }
          }
        });
    for (long millis = 9_950; millis <= 10_100; millis += 30) {
      context.later(millis * MILLIS, context.workload::burst);
    }
  }

  /** A partition with nothing else going on, long enough that the minority must have noticed. */
  static void cleanPartition(FaultContext context, SimulatedServer victim) {
    long durationNanos = 2_200 * MILLIS + context.dice.below(500 * MILLIS);
    List<ServerId> side = NetworkFaults.sideOf(context, victim);
    context.truce(durationNanos);
    context.fleet.isolate(side.toArray(ServerId[]::new));
    context.later(2_000 * MILLIS, () -> context.fleet.serverIds().forEach(context.workload::askAt));
    context.later(
        durationNanos,
        () -> {
          context.network().rejoin(side);
          context.network().setWeather(context.swarm.conditions());
        });
  }
}
