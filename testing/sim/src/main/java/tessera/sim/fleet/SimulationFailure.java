package tessera.sim.fleet;

import tessera.sim.world.Trace;

/** A simulation that went wrong, with what led up to it. */
public final class SimulationFailure extends AssertionError {
  public SimulationFailure(Trace trace, Throwable cause) {
    super(
        "at "
            + trace.now()
            + " s, "
            + cause.getMessage()
            + "\nthe latest faults:\n  "
            + String.join("\n  ", trace.recentFaults()),
        cause);
  }
}
