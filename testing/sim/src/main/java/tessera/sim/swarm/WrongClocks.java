package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.time.Duration;
import java.util.List;
import tessera.sim.world.SimulatedServer;

/**
 * Sets all wall clocks, or all but one, ahead or behind together, and then corrects them. They may
 * stay wrong for longer than an outcome is retained, and real time may later reach the time that
 * they showed.
 */
final class WrongClocks {
  private static final long LEAST_ERROR_MILLIS = Duration.ofMinutes(6).toMillis();
  private static final long GREATEST_ERROR_MILLIS = Duration.ofDays(60).toMillis();
  private static final Duration OUTCOME_LIFE = Duration.ofMinutes(11);

  private final FaultContext context;
  private final List<SimulatedServer> victims;
  private final long errorMillis;

  private WrongClocks(FaultContext context, SimulatedServer spared) {
    boolean sparesOne = context.random.oneIn(2);
    long sizeMillis = context.random.scaled(LEAST_ERROR_MILLIS, GREATEST_ERROR_MILLIS);
    this.context = context;
    this.victims =
        context.fleet.servers().stream().filter(it -> !(sparesOne && it.equals(spared))).toList();
    this.errorMillis = context.random.oneIn(4) ? -sizeMillis : sizeMillis;
  }

  static void inject(FaultContext context, SimulatedServer spared) {
    var fault = new WrongClocks(context, spared);
    fault.setClocks(fault.errorMillis);
    fault.then(context.random.oneIn(2) ? fault::stayWrong : fault::putRight);
  }

  private void stayWrong() {
    if (!context.isInTruce()) {
      context.skippedMillis += OUTCOME_LIFE.toMillis();
      setClocks(errorMillis);
      context.fleet.lapse(OUTCOME_LIFE.toNanos());
    }
    then(context.random.oneIn(2) ? this::stayWrong : this::putRight);
  }

  private void putRight() {
    setClocks(0);
    if (errorMillis > 0 && context.random.oneIn(2)) {
      then(this::reachTheTimeShown);
    }
  }

  private void reachTheTimeShown() {
    context.skippedMillis += errorMillis;
    setClocks(0);
  }

  private void setClocks(long offMillis) {
    for (SimulatedServer server : context.fleet.servers()) {
      server.setClock(context.skippedMillis + (victims.contains(server) ? offMillis : 0));
    }
  }

  /** Sends edits once heartbeats have spread the new time, and then runs the next step. */
  private void then(Runnable step) {
    long spreadNanos = context.random.scaled(10 * MILLIS, 300 * MILLIS);
    context.later(spreadNanos, context.workload::burst);
    context.later(spreadNanos + context.random.scaled(1 * MILLIS, 300 * MILLIS), step);
  }
}
