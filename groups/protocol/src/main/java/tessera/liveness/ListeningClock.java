package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Measures the time during which this server was able to hear its neighbours. All of the failure
 * detector's timeouts run on this clock, so a server that is paused, short of processor time or
 * behind with its socket does not blame others for its own delay. Lifeguard calls this local health
 * awareness.
 *
 * <p>The clock never stops altogether, so even an overloaded server finds a dead neighbour.
 */
final class ListeningClock {
  /** A tick may be this late before the delay is discounted. It is about one busy turn. */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(10);

  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(100);

  /** The clock runs this many times slower around a pause, and while datagrams wait to be read. */
  private static final int SLOWDOWN = 4;

  private long listenedNanos;
  private long tickedNanos;
  private long tickNanos;
  private boolean isBacklogged;

  /** Converts the present time from the server's monotonic clock. */
  long at(long nowNanos) {
    long elapsedNanos = Math.min(nowNanos - tickedNanos, tickNanos + SLACK_NANOS);
    boolean isBehind = isBacklogged || isPausedAt(nowNanos);
    return listenedNanos + (isBehind ? elapsedNanos / SLOWDOWN : elapsedNanos);
  }

  /** Returns whether the detector's tick is so late that this server must have been paused. */
  boolean isPausedAt(long nowNanos) {
    return nowNanos - tickedNanos - tickNanos >= PAUSE_NANOS;
  }

  /** Records that the detector has run, and expects to run again after {@code delayNanos}. */
  void onTick(long nowNanos, long delayNanos) {
    listenedNanos = at(nowNanos);
    tickedNanos = nowNanos;
    tickNanos = delayNanos;
  }

  void setBacklogged(boolean isBacklogged) {
    this.isBacklogged = isBacklogged;
  }

  boolean isBacklogged() {
    return isBacklogged;
  }
}
