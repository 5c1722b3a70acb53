package tessera.board.history;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.EditPart;
import tessera.board.machine.SeqJumps;
import tessera.group.api.Group;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * The history of one replica's applied edits, kept for as long as its disk has room. The group has
 * already logged each edit, so the history adds only a {@link HistoryRecord}. If either has been
 * discarded, the edit is no longer available. A part of a multi-board edit can outlive its message
 * while it is held, and its record then has the whole part.
 *
 * <p>Records are written to the log in batches. But for such parts, the open batch is the same on
 * every replica. It is part of the board's snapshot, so a restart loses none of it.
 */
public final class EditHistory {
  /** The ledger entry at index 1 holds the records of edits 1 to 16, and so on. */
  public static final int RECORDS_PER_BATCH = 16;

  private static final int MAX_PLAIN_BYTES = RECORDS_PER_BATCH * HistoryRecord.MAX_BYTES;

  private final Group group;
  private final Log log;
  private final HistoryBudget budget;
  private final BoardCounters counters;
  private final CopiedHistory copied;
  private Ledger batches;

  // This is replicated state.
  private Encoder openBatch = new Encoder(0);
  private final SeqJumps jumps = new SeqJumps();
  private long fullBatches;
  private long lastBatchChecksum;

  /** Counts erasures, so that a read that straddles one can be discarded. */
  private int generation;

  public EditHistory(Group group, Log log, HistoryBudget budget, BoardCounters counters) {
    this.budget = budget;
    this.group = group;
    this.log = log;
    this.counters = counters;
    this.copied = new CopiedHistory(log, group, jumps);
    this.batches = log.ledger(Log.Namespace.HISTORY, group.id().number());
  }

  public SeqJumps jumps() {
    return jumps;
  }

  public CopiedHistory copied() {
    return copied;
  }

  /**
   * Returns whether this edit's batch and a later one are on disk, so that the record which a
   * replay makes of it is neither written nor compared.
   */
  public boolean isSuperseded(long seq) {
    return jumps.ordinalOf(seq) <= (batches.lastIndex() - 1) * RECORDS_PER_BATCH;
  }

  /** Whether a snapshot has replaced the message of a part while that was held. */
  public boolean lacksMessageOf(EditPart part) {
    return !part.with().isEmpty() && !group.keepsMessage(part.position());
  }

  public void onApplied(long seq, HistoryRecord record) {
    record.write(openBatch);
    long ordinal = jumps.ordinalOf(seq);
    if (ordinal % RECORDS_PER_BATCH == 0) {
      long index = ordinal / RECORDS_PER_BATCH;
      byte[] batch = openBatch.toBytes();
      long checksum = checksumOf(batch);
      fullBatches = index;
      lastBatchChecksum = checksum;
      writeBatch(index, batch, checksum);
      // A buffer that has grown for a part would keep its size.
      openBatch = batch.length > MAX_PLAIN_BYTES ? new Encoder(0) : openBatch.clear();
    }
  }

  /**
   * Writes a full batch. Recovery redelivers edits, and most of their batches are already on disk.
   */
  private void writeBatch(long index, byte[] batch, long checksum) {
    long last = batches.lastIndex();
    if (index > last) {
      // Parts can be large, and must not use up the reserve of a full disk.
      boolean isTooLarge = batch.length > MAX_PLAIN_BYTES && log.isDiskFull();
      batches.append(
          index, HistoryRecord.marked(isTooLarge ? HistoryRecord.withoutParts(batch) : batch));
    } else if (index == last) {
      verifyLast(checksum);
    }
  }

  /**
   * Restarts the history at the {@code seq} to which the board was restored or jumped. The filler
   * records use position 0, which no message has.
   */
  public void startAt(long seq) {
    openBatch.clear();
    fullBatches = seq / RECORDS_PER_BATCH;
    for (long lost = seq % RECORDS_PER_BATCH; lost > 0; lost--) {
      new HistoryRecord(0, 0, 0, StateHash.ZERO).write(openBatch);
    }
  }

  public void write(Encoder out) {
    out.number(fullBatches).number(lastBatchChecksum).bytes(openBatch.toBytes());
    jumps.write(out);
  }

  public void restore(Decoder in, long format) {
    fullBatches = in.number();
    lastBatchChecksum = in.number();
    openBatch.clear();
    HistoryRecord.readAll(in.bytes()).forEach(record -> record.write(openBatch));
    readJumps(in, format, jumps);
  }

  /** Passes over what {@link #write} wrote, and returns only the jumps. */
  public static SeqJumps skip(Decoder in, long format) {
    in.number();
    in.number();
    in.bytes();
    var jumps = new SeqJumps();
    readJumps(in, format, jumps);
    return jumps;
  }

  private static void readJumps(Decoder in, long format, SeqJumps jumps) {
    jumps.restore(in, format);
    if (format == 10) {
      in.number(); // The view of the last edit.
    }
  }

  /** Records, before a peer's snapshot is logged, that the edits in it are to be copied. */
  public void onMessagesSkipped() {
    copied.want(CopiedHistory.ALL);
  }

  /**
   * Is called after {@link #restore}. At a start, batches from before it are kept if they lead up
   * to the snapshot.
   *
   * @param seq the last edit that peers may have to supply, or 0 for none
   * @param hadPast whether the snapshot replaces a state. The history then refers to messages that
   *     the group has dropped, and may have diverged
   */
  public void onRestored(long seq, boolean hadPast) {
    if (hadPast || copied.wanted() == CopiedHistory.ALL) {
      copied.want(jumps.ordinalOf(seq));
    }
    if (hadPast || batches.lastIndex() < fullBatches) {
      erase();
    } else if (batches.lastIndex() == fullBatches) {
      verifyLast(lastBatchChecksum);
    }
  }

  /**
   * Erases the history if its last batch has the wrong checksum. The incarnation that wrote the
   * batches may have diverged, and crashed before it could erase them.
   */
  private void verifyLast(long expected) {
    if (isEmpty()) {
      return;
    }
    int asked = generation;

    batches.read(
        batches.lastIndex(),
        1,
        records -> {
          boolean agrees = !records.isEmpty() && agrees(records.get(0), expected);
          if (asked == generation && !agrees) {
            erase();
          }
        });
  }

  /**
   * A batch of disk format 7 or earlier cannot be checked. Its hashes may be {@link
   * tessera.app.Format7Hash former ones}, which a replay does not compute.
   */
  private static boolean agrees(byte[] stored, long expected) {
    return !HistoryRecord.isMarked(stored) || checksumOf(stored) == expected;
  }

  /** Erases what is on the disk. */
  public void erase() {
    generation++;
    if (batches.lastIndex() > 0) {
      batches.erase();
      batches = log.ledger(Log.Namespace.HISTORY, group.id().number());
    }
  }

  /**
   * Reads a page of up to {@code count} edits from {@code after + 1} on, all of which must have
   * been applied. The callback runs later, with an empty list if the first edit is no longer kept.
   *
   * @param isWanted is asked when the read's turn comes. If it says no, the callback never runs
   * @return what withdraws the read while it waits for its turn
   */
  public Runnable read(
      String board,
      long after,
      long count,
      BooleanSupplier isWanted,
      Consumer<List<Event.Edit>> done) {
    int asked = generation;
    Consumer<List<Event.Edit>> checked =
        events -> {
          if (asked == generation && !events.isEmpty()) {
            done.accept(events);
          } else {
            counters.historyMisses().increment();
            done.accept(List.of());
          }
        };
    HistoryBudget.Read read =
        () -> {
          if (!isWanted.getAsBoolean()) {
            return false;
          }
          if (asked != generation) {
            checked.accept(List.of());
            return false;
          }
          Consumer<List<Event.Edit>> last = checked.andThen(unused -> budget.onPageRead());
          if (copied.has(after + 1)) {
            copied.read(after, count, last);
            return true;
          }
          var open = new HistoryPageReader.Batch(fullBatches + 1, openBatch.toBytes());
          new HistoryPageReader(
                  group, batches, open, board, after, jumps.skippedUpTo(after), count, last)
              .read();
          return true;
        };
    budget.add(this, read);
    return () -> budget.remove(this, read);
  }

  /** Returns whether so many reads wait on this server that a request should be refused. */
  public boolean isCrowded() {
    return budget.isCrowded(this);
  }

  HistoryBudget budget() {
    return budget;
  }

  private boolean isEmpty() {
    return batches.firstIndex() > batches.lastIndex();
  }

  private static long checksumOf(byte[] batch) {
    var crc = new CRC32C();
    crc.update(HistoryRecord.withoutParts(batch));
    return crc.getValue();
  }
}
