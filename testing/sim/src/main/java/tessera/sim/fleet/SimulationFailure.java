package tessera.sim.fleet;

import static java.util.Objects.requireNonNullElse;

import tessera.sim.world.Trace;

/** The failure of a simulation, together with the events that led to it. */
public final class SimulationFailure extends AssertionError {
  public SimulationFailure(Trace trace, Throwable cause) {
    super(
        "at "
            + trace.now()
            + " s, "
            + requireNonNullElse(cause.getMessage(), cause.toString())
            + "\nthe latest faults:\n  "
            + String.join("\n  ", trace.recentFaults()),
        cause);
  }
}
