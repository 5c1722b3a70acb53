package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;

/**
 * Decides whether this server is <em>slow</em>: alive, but in no state to have others wait for it.
 * Only its senders can see that, so they complain to it, and it tells everyone what it makes of
 * that. All of a group's members thus act on one opinion, and one bad link makes nobody slow.
 */
final class SlownessDetector {
  /** Relief ends the complaints, so this is what keeps the work from coming straight back. */
  private static final long AFTER_COMPLAINTS_NANOS = SECONDS.toNanos(10);

  /** That time doubles each time that it proves too short, up to 80 s. */
  private static final int MAX_RELAPSES = 3;

  private static final long FORGIVE_NANOS = SECONDS.toNanos(60);

  /** It has all its boards to catch up on, and may not know yet which it was dropped from. */
  private static final long AFTER_PAUSE_NANOS = SECONDS.toNanos(3);

  /** Short, since the complaints themselves outlast the backlog by about a second. */
  private static final long SWAMPED_NANOS = MILLISECONDS.toNanos(500);

  private static final int MIN_COMPLAINTS = 2;

  private long awakeNanos;
  private long swampedUntilNanos;
  private long relievedNanos = -FORGIVE_NANOS;
  private int relapses;
  private boolean isReturning;
  private boolean isSlow;
  private boolean mayComplain;
  private boolean isLeaving;
  private boolean isOutrunning;

  boolean isSlow() {
    return isSlow;
  }

  /**
   * Clients are turned away for this, so unlike being slow it ends soon after the complaints do.
   */
  boolean isSwamped(long nowNanos) {
    return nowNanos < swampedUntilNanos;
  }

  private boolean isUnderRelief(long nowNanos) {
    return nowNanos < relievedNanos;
  }

  /** False if most neighbours lag, since the fault is then this server's own or the network's. */
  boolean mayComplain() {
    return mayComplain;
  }

  /**
   * Whether a few neighbours are falling behind, and have not yet given up and called that slow.
   */
  boolean isOutrunning() {
    return isOutrunning;
  }

  void onWoken(long nowNanos) {
    awakeNanos = nowNanos + AFTER_PAUSE_NANOS;
  }

  /** A server that is about to stop wants just what a slow one does, and for good. */
  void onLeaving() {
    isLeaving = true;
  }

  void setReturning(boolean isReturning) {
    this.isReturning = isReturning;
  }

  /** True if the opinion changed. */
  boolean judge(Collection<HeartbeatMonitor> neighbours, long nowNanos) {
    int lagging = 0;
    int complaints = 0;
    boolean anyStraggles = false;
    for (HeartbeatMonitor neighbour : neighbours) {
      lagging += neighbour.lag().isBuilding() ? 1 : 0;
      anyStraggles |=
          neighbour.lag().isBuilding() && neighbour.isAlive(nowNanos) && !neighbour.isSlow();
      complaints += neighbour.complains() ? 1 : 0;
    }
    mayComplain = lagging <= neighbours.size() / 2;
    isOutrunning = anyStraggles && mayComplain;
    // Once its work has gone elsewhere, few may have enough for it to notice.
    int enough = isUnderRelief(nowNanos) ? 1 : Math.max(MIN_COMPLAINTS, neighbours.size() / 4);
    if (complaints >= enough) {
      swampedUntilNanos = nowNanos + SWAMPED_NANOS;
      if (!isUnderRelief(nowNanos)) {
        relapses =
            nowNanos - relievedNanos < FORGIVE_NANOS ? Math.min(relapses + 1, MAX_RELAPSES) : 0;
      }
      relievedNanos = nowNanos + (AFTER_COMPLAINTS_NANOS << relapses);
    }
    if (isReturning) {
      onWoken(nowNanos);
    }
    boolean wasSlow = isSlow;
    isSlow = isLeaving || nowNanos < Math.max(awakeNanos, relievedNanos);
    return isSlow != wasSlow;
  }
}
