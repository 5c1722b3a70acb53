package tessera.sim.world;

import static tessera.sim.check.Violation.require;

import java.util.Map;
import tessera.base.Build;
import tessera.base.ServerId;

/**
 * The two builds that simulated servers run, and the check that no server leaves the first one's
 * format unasked. The next build's entries, snapshots, identities and hellos name a later format.
 * This build throws if it is ever given such an entry or snapshot, which fails the run.
 */
public final class SimulatedBuilds {
  public static final Build THIS = Build.named("this");
  public static final Build NEXT = new Build("next", THIS.format() + 1);

  private boolean isNextFormatWanted;
  private long rises;
  private long stopped;

  /** Takes note that the operator has finalized an upgrade, or may have. */
  public void onNextFormatWanted() {
    isNextFormatWanted = true;
  }

  boolean isNextFormatWanted() {
    return isNextFormatWanted;
  }

  /** Adds how often lanes have taken the next format, and running builds were stopped for it. */
  public void addCountsTo(Map<String, Long> totals) {
    totals.put("format_rises_total", rises);
    totals.put("old_builds_stopped_total", stopped);
  }

  void onStopped() {
    stopped++;
  }

  void onRaised(ServerId lane, int format) {
    rises++;
    require(
        format <= THIS.format() || isNextFormatWanted,
        "a server can go back until the upgrade is finalized",
        "%s writes format %s",
        lane,
        format);
  }
}
