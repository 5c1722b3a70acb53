package tessera.log;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.migration.TrailingFields;
import tessera.runtime.BootMark;

/**
 * A series of processes of which each has found all that the one before had synced. To the quorum
 * rules they are like one process that has paused.
 *
 * <p>The log says which process last wrote it, and so does the {@link BootMark}, which moves before
 * any sync is reported. An old copy of the disk names another process, or ends before the mark. A
 * process that dies before it has moved the mark has acknowledged nothing. So it also logs whose
 * mark it found, and its log stays current for as long as the mark is still that one's.
 *
 * <p>The mark moves only once the log has what the former mark has shown. A log that is old would
 * seem current after a few more batches, so meanwhile the mark says that it is old.
 *
 * @param id the incarnation of its first process
 * @param mark its mark
 * @param isDiskOld whether this process found a log that lacks batches which were synced here
 */
public record Lineage(long id, BootMark mark, boolean isDiskOld) {
  private static final Logger LOG = LoggerFactory.getLogger(Lineage.class);
  private static final int LEDGER = 7;

  /** The writer of a mark that has met an old disk. No process has this incarnation. */
  private static final long FOUND_OLD = -1;

  public Lineage(long id, long place, boolean isDiskOld) {
    this(id, BootMark.forgetful(place, place), isDiskOld);
  }

  /** Returns where its mark is, which tells this folder from a copy. */
  public long place() {
    return mark.place();
  }

  public boolean isAt(long place) {
    return place == mark.place() || place == mark.placeByName();
  }

  /** Returns the lineage of this process. Call this before the log's first flush. */
  public static Lineage enter(SegmentedLog log, BootMark mark, long incarnation) {
    Ledger ledger = log.ledger(Log.Namespace.SERVER, LEDGER);
    byte[] state = ledger.state();
    long lineage = incarnation;
    boolean isDiskOld =
        state != null && (log.syncedBatch() < mark.batch() || mark.writer() == FOUND_OLD);
    boolean inherits = false;
    if (state != null && !ledger.wasDamaged() && !isDiskOld) {
      var in = new Decoder(state);
      long writer = in.fixed64();
      long logged = in.fixed64();
      inherits =
          writer == mark.writer()
              || (TrailingFields.format(in) >= Formats.CLAIMED_PROOFS
                  && in.fixed64() == mark.writer());
      lineage = inherits ? logged : lineage;
    }
    var out = new Encoder().fixed64(incarnation).fixed64(lineage);
    if (inherits) {
      out.number(Formats.CLAIMED_PROOFS).fixed64(mark.writer());
    }
    ledger.putState(out.toBytes());
    if (isDiskOld) {
      LOG.warn("The log lacks writes that this machine has synced: it is an old copy, or damaged");
      // Each replica logs that as it is opened.
      log.beforeFirstWrite(
          () -> {
            mark.set(FOUND_OLD, mark.batch());
            moveMarkFromLatestChange(log, mark, incarnation);
          });
    } else {
      moveMarkFromLatestChange(log, mark, incarnation);
    }
    return new Lineage(lineage, mark, isDiskOld);
  }

  private static void moveMarkFromLatestChange(SegmentedLog log, BootMark mark, long incarnation) {
    long first = log.changedBatch();
    log.onBatchSynced(
        batch -> {
          if (batch >= first) {
            mark.set(incarnation, batch);
          }
        });
  }
}
