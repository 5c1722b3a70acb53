package tessera.log;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.runtime.BootMark;

/**
 * A series of processes of which each has found all that the one before had synced. To the quorum
 * rules they are like one process that has paused.
 *
 * <p>The log says which process last wrote it, and so does the {@link BootMark}, which moves before
 * any sync is reported. An old copy of the disk names another process, or ends before the mark.
 *
 * @param id the incarnation of its first process
 * @param place where its mark is
 * @param isDiskOld whether this process found a log that lacks batches which were synced here
 */
public record Lineage(long id, long place, boolean isDiskOld) {
  private static final int LEDGER = 7;

  /** Returns the lineage of this process. Call this before the log's first flush. */
  public static Lineage enter(SegmentedLog log, BootMark mark, long incarnation) {
    Ledger ledger = log.ledger(Log.Namespace.SERVER, LEDGER);
    byte[] state = ledger.state();
    long lineage = incarnation;
    boolean isDiskOld = state != null && log.syncedBatch() < mark.batch();
    if (state != null && !ledger.wasDamaged()) {
      var in = new Decoder(state);
      if (in.fixed64() == mark.writer() && !isDiskOld) {
        lineage = in.fixed64();
      }
    }
    ledger.putState(new Encoder().fixed64(incarnation).fixed64(lineage).toBytes());
    log.onBatchSynced(batch -> mark.set(incarnation, batch));
    return new Lineage(lineage, mark.place(), isDiskOld);
  }
}
