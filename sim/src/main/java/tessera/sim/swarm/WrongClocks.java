package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MILLIS;

import java.time.Duration;
import java.util.List;
import tessera.sim.world.SimulatedServer;

/**
 * All wall clocks, or all but one, are set ahead or behind together, and are then put right. They
 * may stay wrong for longer than an outcome is kept, and real time may later reach what they
 * showed.
 */
final class WrongClocks {
  private static final long LEAST_ERROR_MILLIS = Duration.ofMinutes(6).toMillis();
  private static final long GREATEST_ERROR_MILLIS = Duration.ofDays(60).toMillis();
  private static final Duration OUTCOME_LIFE = Duration.ofMinutes(11);

  private final Stage stage;
  private final List<SimulatedServer> victims;
  private final long errorMillis;

  private WrongClocks(Stage stage, SimulatedServer spared) {
    boolean sparesOne = stage.dice.oneIn(2);
    long sizeMillis = stage.dice.scaled(LEAST_ERROR_MILLIS, GREATEST_ERROR_MILLIS);
    this.stage = stage;
    this.victims =
        stage.fleet.servers().stream().filter(it -> !(sparesOne && it.equals(spared))).toList();
    this.errorMillis = stage.dice.oneIn(4) ? -sizeMillis : sizeMillis;
  }

  static void strike(Stage stage, SimulatedServer spared) {
    var fault = new WrongClocks(stage, spared);
    fault.setClocks(fault.errorMillis);
    fault.then(stage.dice.oneIn(2) ? fault::stayWrong : fault::putRight);
  }

  private void stayWrong() {
    if (!stage.isInTruce()) {
      stage.skippedMillis += OUTCOME_LIFE.toMillis();
      setClocks(errorMillis);
      stage.fleet.lapse(OUTCOME_LIFE.toNanos());
    }
    then(stage.dice.oneIn(2) ? this::stayWrong : this::putRight);
  }

  private void putRight() {
    setClocks(0);
    if (errorMillis > 0 && stage.dice.oneIn(2)) {
      then(this::reachTheTimeShown);
    }
  }

  private void reachTheTimeShown() {
    stage.skippedMillis += errorMillis;
    setClocks(0);
  }

  private void setClocks(long offMillis) {
    for (SimulatedServer server : stage.fleet.servers()) {
      server.setClock(stage.skippedMillis + (victims.contains(server) ? offMillis : 0));
    }
  }

  /** Edits come once heartbeats have spread the new time, and the next step after them. */
  private void then(Runnable step) {
    long spreadNanos = stage.dice.scaled(10 * MILLIS, 300 * MILLIS);
    stage.later(spreadNanos, stage.workload::burst);
    stage.later(spreadNanos + stage.dice.scaled(1 * MILLIS, 300 * MILLIS), step);
  }
}
