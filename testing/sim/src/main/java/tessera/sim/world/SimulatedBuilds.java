package tessera.sim.world;

import static tessera.sim.check.Violation.require;

import java.util.Map;
import tessera.base.Build;
import tessera.base.ServerId;

/**
 * The two builds that simulated servers run, and the check that no server leaves the older one's
 * format unasked. The newer build's entries, snapshots, identities and hellos name a later format.
 * The older build throws if it is ever given such an entry or snapshot, which fails the run.
 */
public final class SimulatedBuilds {
  public static final Build THIS = Build.named("this");
  public static final Build NEXT = new Build("next", THIS.format() + 1);

  /** This code, limited to the format of the latest release. */
  public static final Build RELEASED = new Build("released", 13);

  /** This code, limited to the oldest format that it can write. */
  public static final Build FORMAT_12 = new Build("earlier", 12);

  private Build older = THIS;
  private Build newer = NEXT;
  private boolean isNextFormatWanted;
  private long rises;
  private long stopped;

  /**
   * Has the servers start as an earlier build and be upgraded to {@link #THIS}, so that a run
   * passes through every gate since that build. Call it before the first server is made.
   */
  public void startFrom(Build earlier) {
    if (earlier.format() < THIS.format()) {
      older = earlier;
      newer = THIS;
    }
  }

  /** Returns the build with which a server starts. */
  public Build older() {
    return older;
  }

  public Build newer() {
    return newer;
  }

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
        format <= older.format() || isNextFormatWanted,
        "a server can go back until the upgrade is finalized",
        "%s writes format %s",
        lane,
        format);
  }
}
