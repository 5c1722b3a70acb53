package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether this server is <em>choked</em>: its own link to the network has become too narrow
 * for its traffic, in either direction. Heartbeats still pass such a link, but the messages with
 * which a slow server hands over its work do not.
 *
 * <p>A jam between two servers has four possible causes: either server is late, or either one's
 * link is narrow. So a server that has been late is no witness, and accuses nobody. Between two
 * prompt servers, the jam is blamed on the one that has at least twice as many. A bad network, or a
 * fleet that is short of processor time, therefore chokes nobody.
 *
 * <p>A network at its limit jams now one server and now another, and each that shed its work would
 * jam the next. So no server becomes choked for a minute after a neighbour was.
 */
final class ChokeDetector {
  /** One jam may be a fault of the path between two servers. */
  private static final int MIN_WITNESSES = 2;

  /** A tick that is later than this could explain a part of a jam. */
  private static final long PROMPT_NANOS = MILLISECONDS.toNanos(50);

  /** Jams outlast the delay that has caused them by up to this time. */
  private static final long AFTER_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** The signs stop when the work has gone, and the groups need time to do without this server. */
  private static final long HOLD_NANOS = SECONDS.toNanos(5);

  private static final long AFTER_NEIGHBOUR_NANOS = SECONDS.toNanos(60);

  private long lateUntilNanos;
  private long barredUntilNanos;
  private long chokedUntilNanos;
  private boolean isChoked;
  private int jammedHosts;

  /** Takes how late a tick was, and whether datagrams are waiting to be read. */
  void onTick(long lateNanos, boolean isBacklogged, long nowNanos) {
    if (lateNanos >= PROMPT_NANOS || isBacklogged) {
      long afterNanos =
          isBacklogged ? AFTER_DELAY_NANOS : Math.min(2 * lateNanos, AFTER_DELAY_NANOS);
      lateUntilNanos = Math.max(lateUntilNanos, nowNanos + afterNanos);
    }
  }

  /** Returns whether this server is found choked right now, as opposed to lately. */
  boolean judge(Neighbourhood others, boolean isSlow, long nowNanos) {
    boolean isPrompt = nowNanos >= lateUntilNanos;
    int troubled = others.countHosts(HeartbeatMonitor::isJamBuilding);
    jammedHosts =
        isPrompt && !isSlow ? Math.min(troubled, JamReport.NO_WITNESS) : JamReport.NO_WITNESS;
    if (!isChoked && others.hasChokedHost()) {
      barredUntilNanos = nowNanos + AFTER_NEIGHBOUR_NANOS;
    }
    boolean isFound =
        isPrompt
            && nowNanos >= barredUntilNanos
            && troubled >= MIN_WITNESSES
            && others.countHosts(it -> it.witnessesJam(troubled, nowNanos)) >= MIN_WITNESSES;
    chokedUntilNanos = isFound ? nowNanos + HOLD_NANOS : chokedUntilNanos;
    isChoked = nowNanos < chokedUntilNanos;
    return isFound;
  }

  boolean isChoked() {
    return isChoked;
  }

  JamReport reportOn(JamMeter link) {
    return new JamReport(link.isJammed(), jammedHosts, isChoked);
  }
}
