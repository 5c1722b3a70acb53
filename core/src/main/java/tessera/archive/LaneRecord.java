package tessera.archive;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.log.Ledger;
import tessera.log.Log;

/** What an archive keeps about itself in the log, because its files may go missing. */
final class LaneRecord {
  private final Log log;
  private final Ledger ledger;
  private long runningMillis;
  private long lastBatch;

  LaneRecord(Log log) {
    this.log = log;
    this.ledger = log.ledger(Log.Namespace.HISTORY, Archive.TIME_LEDGER);
    byte[] state = ledger.state();
    if (state != null) {
      var in = new Decoder(state);
      runningMillis = in.number();
      lastBatch = in.remaining() > 0 ? in.number() : 0;
    }
  }

  /** See {@link RunningTime}. */
  long runningMillis() {
    return runningMillis;
  }

  /** No new pack may take a number up to this one, since a file that has it may be put back. */
  long lastBatch() {
    return lastBatch;
  }

  void setRunningMillis(long millis) {
    runningMillis = millis;
    save();
  }

  void setLastBatch(long batch) {
    lastBatch = batch;
    save();
  }

  private void save() {
    if (!log.isDiskFull()) {
      ledger.putState(new Encoder().number(runningMillis).number(lastBatch).toBytes());
    }
  }
}
