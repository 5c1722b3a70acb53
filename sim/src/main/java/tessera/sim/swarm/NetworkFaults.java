package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MICROS;
import static tessera.sim.world.Timeline.MILLIS;
import static tessera.sim.world.Timeline.SECONDS;

import java.util.List;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedServer;

/** Faults of the wires. */
final class NetworkFaults {
  private NetworkFaults() {}

  static void isolate(Stage stage, SimulatedServer victim) {
    cutOff(stage, List.of(victim.id()), true, true);
  }

  static void partition(Stage stage, SimulatedServer victim) {
    cutOff(stage, sideOf(stage, victim), true, true);
  }

  static void partitionOneWay(Stage stage, SimulatedServer victim) {
    boolean mute = stage.dice.oneIn(2);
    cutOff(stage, stage.dice.oneIn(2) ? List.of(victim.id()) : sideOf(stage, victim), mute, !mute);
  }

  /** Leaves some paths round the cut, so that servers disagree about who is alive. */
  static void partitionPartly(Stage stage, SimulatedServer victim) {
    long outageNanos = stage.outage();
    for (ServerId from : sideOf(stage, victim)) {
      for (ServerId to : someOthers(stage, stage.fleet.server(from))) {
        if (stage.dice.oneIn(4)) {
          stage.network().cutOneWay(from, to);
        } else {
          stage.network().cut(from, to);
        }
        stage.later(outageNanos, () -> stage.network().mend(from, to));
      }
    }
  }

  /** Blocks wires one by one, and frees them in another order: FoundationDB's best fault. */
  static void clog(Stage stage, SimulatedServer victim) {
    long spreadNanos = stage.dice.scaled(100 * MICROS, 300 * MILLIS);
    for (ServerId server : sideOf(stage, victim)) {
      for (ServerId other : someOthers(stage, stage.fleet.server(server))) {
        boolean outward = stage.dice.oneIn(2);
        ServerId from = outward ? server : other;
        ServerId to = outward ? other : server;
        stage.later(
            stage.dice.below(spreadNanos),
            () -> {
              stage.network().hold(from, to);
              stage.later(stage.outage(), () -> stage.network().mendOneWay(from, to));
            });
      }
    }
  }

  static void slowWires(Stage stage, SimulatedServer victim) {
    for (ServerId other : someOthers(stage, victim)) {
      boolean outward = stage.dice.oneIn(2);
      ServerId from = outward ? victim.id() : other;
      ServerId to = outward ? other : victim.id();
      stage.network().delay(from, to, stage.dice.scaled(2 * MILLIS, 1 * SECONDS));
      stage.later(2 * stage.outage(), () -> stage.network().mendOneWay(from, to));
    }
  }

  static void storm(Stage stage, SimulatedServer unused) {
    stage.network().setWeather(Swarm.weather(stage.dice, 0.5));
    stage.later(stage.outage(), () -> stage.network().setWeather(stage.swarm.weather()));
  }

  /** The victim, with up to half of the others. */
  static List<ServerId> sideOf(Stage stage, SimulatedServer victim) {
    List<ServerId> others = stage.others(victim);
    List<ServerId> side = stage.dice.some(stage.dice.between(0, others.size() / 2), others);
    side.add(victim.id());
    return side;
  }

  static List<ServerId> someOthers(Stage stage, SimulatedServer server) {
    List<ServerId> others = stage.others(server);
    return stage.dice.some(stage.dice.between(1, others.size()), others);
  }

  private static void cutOff(Stage stage, List<ServerId> side, boolean leaving, boolean entering) {
    stage.network().partition(side, leaving, entering);
    stage.later(stage.outage(), () -> stage.network().rejoin(side));
  }
}
