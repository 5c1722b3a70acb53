package tessera.archive;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * Counts how long processes have run on this log. No setting of the wall clock moves it. It stands
 * still while the server is stopped, and a restart takes it back to what was last stored.
 */
final class RunningTime {
  private static final long STORE_MILLIS = MINUTES.toMillis(30);

  private final Log log;
  private final Ledger ledger;
  private final Clock clock;
  private final long startNanos;
  private final long startMillis;
  private long storedMillis;

  RunningTime(Log log, Clock clock) {
    this.log = log;
    this.ledger = log.ledger(Log.Namespace.HISTORY, Archive.TIME_LEDGER);
    this.clock = clock;
    this.startNanos = clock.nanos();
    byte[] state = ledger.state();
    this.startMillis = state == null ? 0 : new Decoder(state).number();
    this.storedMillis = startMillis;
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

  /** In an earlier format every restart begins the count again, so entries only last longer. */
  boolean isStorable() {
    return log.format() >= Formats.HISTORY_AGES;
  }

  /** Returns whether the time is due to be stored, and stores it if the format allows. */
  boolean store() {
    if (millis() < storedMillis + STORE_MILLIS || log.isDiskFull()) {
      return false;
    }
    storedMillis = millis();
    if (isStorable()) {
      ledger.putState(new Encoder().number(storedMillis).toBytes());
    }
    return true;
  }
}
