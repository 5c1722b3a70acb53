package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import tessera.runtime.Clock;

/**
 * Decides when this server asks its peers for fewer datagrams. That slows every group which needs
 * it, and the detection of its failure. So it asks only while it has groups to catch up with,
 * cannot read its input, and is alone in that. See journal/decisions/rations.md.
 */
final class RationPolicy {
  /** The backlog is gone as soon as the rations work, so they last for a while. */
  static final long RATIONS_NANOS = SECONDS.toNanos(8);

  private static final long LONG_BACKLOG_NANOS = MILLISECONDS.toNanos(300);

  /** A neighbour that is this busy may have a backlog of its own. */
  private static final int BEHIND_PERCENT = 90;

  private long backloggedSinceNanos = Clock.NEVER;
  private boolean isCatchingUp;

  void setBacklogged(boolean isBacklogged, long nowNanos) {
    backloggedSinceNanos = isBacklogged ? Math.min(backloggedSinceNanos, nowNanos) : Clock.NEVER;
  }

  void setCatchingUp(boolean isCatchingUp) {
    this.isCatchingUp = isCatchingUp;
  }

  boolean wantsRations(Collection<HeartbeatMonitor> neighbours, long nowNanos) {
    if (!isCatchingUp || backloggedSinceNanos > nowNanos - LONG_BACKLOG_NANOS) {
      return false;
    }
    // Verdicts do not count, since a server that is this late finds nobody alive.
    int balance = 0;
    for (HeartbeatMonitor neighbour : neighbours) {
      if (neighbour.hasToldVitals()) {
        balance += neighbour.vitals().busyPercent() >= BEHIND_PERCENT ? -1 : 1;
      }
    }
    return balance > 0;
  }
}
