package tessera.archive;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * Counts how long processes have run on this log. No setting of the wall clock moves it. It stands
 * still while the server is stopped, and a restart takes it back to what was last stored.
 */
final class RunningTime {
  private static final long MIN_STORE_MILLIS = MINUTES.toMillis(1);
  private static final long MAX_STORE_MILLIS = MINUTES.toMillis(30);

  /** Between those limits, a restart loses at most this fraction of the process's time. */
  private static final int UPTIME_PER_STORE = 8;

  private final Log log;
  private final LaneRecord stored;
  private final Clock clock;
  private final long startNanos;
  private final long startMillis;

  RunningTime(Log log, LaneRecord stored, Clock clock) {
    this.log = log;
    this.stored = stored;
    this.clock = clock;
    this.startNanos = clock.nanos();
    this.startMillis = stored.runningMillis();
  }

  long millis() {
    return millisAt(nanos());
  }

  /** Returns this moment, in a form that is valid only in this process. */
  long nanos() {
    return clock.nanos();
  }

  long millisAt(long nanos) {
    return startMillis + NANOSECONDS.toMillis(nanos - startNanos);
  }

  /** Returns whether the time is due to be stored, and stores it. */
  boolean store() {
    long pauseMillis = (millis() - startMillis) / UPTIME_PER_STORE;
    pauseMillis = Math.min(Math.max(MIN_STORE_MILLIS, pauseMillis), MAX_STORE_MILLIS);
    if (millis() < stored.runningMillis() + pauseMillis || log.isDiskFull()) {
      return false;
    }
    stored.setRunningMillis(millis());
    return true;
  }
}
