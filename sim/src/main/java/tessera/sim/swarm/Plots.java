package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/** Faults of several steps, in shapes that quorum protocols are known to get wrong. */
final class Plots {
  private Plots() {}

  /**
   * Two majorities in turn, which share only the victim. Whatever the first confirmed, the second
   * can learn only from the victim, and between the two it may restart, forget or lose its disk.
   */
  static void pivot(Stage stage, SimulatedServer victim) {
    var others = new ArrayList<>(stage.dice.shuffled(stage.boardOf(victim).roster()));
    others.remove(victim.id());
    List<ServerId> leftOutFirst = List.copyOf(others.subList(0, others.size() / 2));
    List<ServerId> leftOutSecond = List.copyOf(others.subList(others.size() / 2, others.size()));
    SimulatedDisk.Image before = victim.disk().image();
    stage.network().partition(leftOutFirst);
    stage.workload.burst();
    stage.later(
        stage.dice.oneIn(2) ? stage.dice.scaled(1 * MILLIS, 50 * MILLIS) : stage.outage(),
        () -> {
          int fate = stage.dice.between(0, 3);
          if (fate == 0 && stage.disks.allowsAgeing(victim.id())) {
            victim.restoreDisk(before);
          } else if (fate == 1 && stage.disks.allowsLosing(victim.id())) {
            victim.wipe();
          } else if (fate == 2) {
            victim.crash();
          }
          stage.network().rejoin(leftOutFirst);
          stage.network().partition(leftOutSecond);
          victim.start();
          stage.later(500 * MILLIS + stage.outage(), () -> stage.network().rejoin(leftOutSecond));
        });
  }

  /** Cuts off one sequencer after another, so that views shrink until no majority is left. */
  static void attrition(Stage stage, SimulatedServer victim) {
    behead(stage, stage.boardOf(victim), new ArrayList<>());
  }

  private static void behead(Stage stage, SimulatedBoard board, List<ServerId> fallen) {
    Optional<ServerId> next = board.sequencer().filter(server -> !fallen.contains(server));
    if (next.isEmpty()) {
      fallen.forEach(
          server -> stage.later(stage.outage(), () -> stage.network().rejoin(List.of(server))));
      return;
    }
    fallen.add(next.get());
    stage.network().partition(List.of(next.get()));
    stage.later(stage.dice.scaled(300 * MILLIS, 900 * MILLIS), () -> behead(stage, board, fallen));
  }

  /**
   * Restarts the token's home, which gets it back ten seconds later. By then the wires are slow and
   * the clients busy, so that the pass falls among messages that are ordered but not delivered.
   */
  static void busyHandover(Stage stage, SimulatedServer victim) {
    List<ServerId> roster = stage.boardOf(victim).roster();
    stage.interlude(10_300 * MILLIS);
    stage.fleet.restart(roster.get(0));
    stage.later(
        9_900 * MILLIS,
        () -> {
          for (ServerId from : roster) {
            for (ServerId to : stage.others(stage.fleet.server(from))) {
              stage.network().delay(from, to, stage.dice.scaled(5 * MILLIS, 50 * MILLIS));
            }
          }
        });
    for (long millis = 9_950; millis <= 10_100; millis += 30) {
      stage.later(millis * MILLIS, stage.workload::burst);
    }
  }

  /** A partition with nothing else going on, long enough that the minority must have noticed. */
  static void cleanPartition(Stage stage, SimulatedServer victim) {
    long durationNanos = 2_200 * MILLIS + stage.dice.below(500 * MILLIS);
    List<ServerId> side = NetworkFaults.sideOf(stage, victim);
    stage.truce(durationNanos);
    stage.fleet.isolate(side.toArray(ServerId[]::new));
    stage.later(2_000 * MILLIS, () -> stage.fleet.serverIds().forEach(stage.workload::askAt));
    stage.later(
        durationNanos,
        () -> {
          stage.network().rejoin(side);
          stage.network().setWeather(stage.swarm.weather());
        });
  }
}
