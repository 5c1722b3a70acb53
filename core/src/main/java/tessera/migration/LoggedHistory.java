package tessera.migration;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.api.EventCodec;
import tessera.archive.Entry;
import tessera.base.Decoder;
import tessera.board.history.ArchivedEdit;
import tessera.board.history.HistoryPage;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.EditPart;
import tessera.group.api.Group;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * Reads a replica's history as disk formats up to 10 kept it, in two ledgers of the log. One has a
 * {@link HistoryRecord} for each edit that the replica applied, in batches. The other has the whole
 * events that it copied from its peers, at their ordinals.
 */
public final class LoggedHistory {
  /** The batch at index 1 has the records of edits 1 to 16, and so on. */
  static final int RECORDS_PER_BATCH = 16;

  private static final int MAX_READS_IN_FLIGHT = 256;
  private static final int USUAL_RECORD_BYTES = 24;

  private static final long NOT_KEPT = Long.MAX_VALUE;

  /**
   * The edits that were found among those up to {@code last}, in ascending order.
   *
   * @param hasFailed whether the log has others among them, which could not be read
   */
  record Found(List<Entry> entries, long last, boolean hasFailed) {}

  /** What a snapshot has of the history. */
  public record OpenBatch(long fullBatches, byte[] records) {}

  /** No edit after this ordinal needs this segment, or an older one. */
  private record Need(long segment, long lastOrdinal) {}

  private final Group group;
  private final Ledger batches;
  private final Ledger copies;
  private final Ledger messages;

  /** In ascending order. A part of a multi-board edit may be applied long after its message. */
  private final ArrayDeque<Need> needs = new ArrayDeque<>();

  private long firstScanned = Long.MAX_VALUE;

  public LoggedHistory(Group group, Log log) {
    this.group = group;
    this.batches = log.ledger(Log.Namespace.HISTORY, group.id().number());
    this.copies = log.ledger(Log.Namespace.HISTORY, copiesLedgerOf(group));
    this.messages = log.ledger(Log.Namespace.GROUP, group.id().number());
  }

  public static int copiesLedgerOf(Group group) {
    return ~group.id().number();
  }

  /** Logs the unfinished batch of an old checkpoint, which the next checkpoint will not have. */
  public void addOpenBatch(OpenBatch open) {
    if (batches.lastIndex() <= open.fullBatches()) {
      batches.append(open.fullBatches() + 1, open.records());
    }
  }

  /** Finds out which segments the edits need. The callback runs later. */
  void scan(Runnable done) {
    scanFrom(batches.firstIndex(), done);
  }

  private void scanFrom(long first, Runnable done) {
    batches.read(
        first,
        MAX_READS_IN_FLIGHT * USUAL_RECORD_BYTES,
        read -> {
          if (first > batches.lastIndex()) {
            done.run();
            return;
          }
          if (read.isEmpty()) {
            addNeed(0, (first - 1) * RECORDS_PER_BATCH + 1); // It may be readable later.
            addNeed(0, first * RECORDS_PER_BATCH);
          }
          for (int i = 0; i < read.size(); i++) {
            scanBatch(first + i, read.get(i));
          }
          scanFrom(first + Math.max(1, read.size()), done);
        });
  }

  private void scanBatch(long index, byte[] batch) {
    long ordinal = (index - 1) * RECORDS_PER_BATCH;
    for (HistoryRecord record : HistoryRecord.readAll(batch)) {
      ordinal++;
      long segment = messages.segmentOf(record.position());
      if (segment != NOT_KEPT || record.part() != null) {
        addNeed(Math.min(segment, batches.segmentOf(index)), ordinal);
      }
    }
  }

  private void addNeed(long segment, long ordinal) {
    firstScanned = Math.min(firstScanned, ordinal);
    while (!needs.isEmpty() && needs.getLast().segment >= segment) {
      needs.removeLast();
    }
    needs.add(new Need(segment, ordinal));
  }

  /** After a scan, returns the oldest segment that the edits after this one need. */
  long segmentNeededAfter(long ordinal) {
    long ofRecords =
        needs.stream()
            .filter(need -> need.lastOrdinal > ordinal)
            .mapToLong(Need::segment)
            .findFirst()
            .orElse(NOT_KEPT);
    return Math.min(ofRecords, copies.segmentOf(Math.max(ordinal + 1, copies.firstIndex())));
  }

  /** After a scan, returns the last edit that keeps the same segment as the one after this. */
  long lastOfSegmentAfter(long ordinal) {
    return needs.stream()
        .mapToLong(Need::lastOrdinal)
        .filter(last -> last > ordinal)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** After a scan, returns the ordinal before the first edit that may be here, or a huge number. */
  long after() {
    return Math.min(firstScanned - 1, isEmpty(copies) ? Long.MAX_VALUE : copies.firstIndex() - 1);
  }

  /** Returns an ordinal beyond which no edit is here. */
  long last() {
    return Math.max(batches.lastIndex() * RECORDS_PER_BATCH, copies.lastIndex());
  }

  /** Returns the last ordinal of the batches that are known to be full. */
  long lastInFullBatches() {
    return Math.max(0, batches.lastIndex() - 1) * RECORDS_PER_BATCH;
  }

  /** Returns the ordinal up to which the replica was still copying from its peers, or 0. */
  public long lastWanted() {
    byte[] state = copies.state();
    if (batches.wasDamaged() || copies.wasDamaged()) {
      return Long.MAX_VALUE;
    }
    return state == null ? 0 : new Decoder(state).number();
  }

  /** Looks for some of the edits in a range, beginning with its first. The callback runs later. */
  void read(long after, long last, Consumer<Found> done) {
    if (copies.firstIndex() <= after + 1 && after < copies.lastIndex()) {
      readCopies(after, last, done);
      return;
    }
    long end =
        !isEmpty(copies) && after + 1 < copies.firstIndex()
            ? Math.min(last, copies.firstIndex() - 1)
            : last;
    long index = after / RECORDS_PER_BATCH + 1;
    batches.read(
        index,
        MAX_READS_IN_FLIGHT * USUAL_RECORD_BYTES,
        read -> {
          List<HistoryRecord> records =
              read.stream()
                  .flatMap(batch -> HistoryRecord.readAll(batch).stream())
                  .skip(after % RECORDS_PER_BATCH)
                  .limit(Math.min(end - after, MAX_READS_IN_FLIGHT))
                  .toList();
          if (records.isEmpty()) {
            long lackingBatches = Math.max(index, batches.firstIndex() - 1);
            done.accept(
                new Found(
                    List.of(),
                    Math.min(end, lackingBatches * RECORDS_PER_BATCH),
                    read.isEmpty() && batches.segmentOf(index) != NOT_KEPT));
          } else {
            new MessageReads(after, done).start(records);
          }
        });
  }

  private void readCopies(long after, long last, Consumer<Found> done) {
    copies.read(
        after + 1,
        HistoryPage.MAX_BYTES,
        events -> {
          var entries = new ArrayList<Entry>();
          for (int i = 0; i < Math.min(events.size(), last - after); i++) {
            var in = new Decoder(events.get(i));
            entries.add(ArchivedEdit.toEntry(after + 1 + i, EventCodec.readUntimedEdit(in), null));
          }
          done.accept(new Found(entries, after + Math.max(1, entries.size()), entries.isEmpty()));
        });
  }

  /** Erases the copies. The batches share their ledger with the replica's stream. */
  void eraseCopies() {
    copies.erase();
  }

  private static boolean isEmpty(Ledger ledger) {
    return ledger.firstIndex() > ledger.lastIndex();
  }

  /** Reads the messages of up to a page of records, all at once. */
  private final class MessageReads {
    private final Consumer<Found> done;
    private final TreeMap<Long, Entry> found = new TreeMap<>();
    private long last;
    private int unfinished = 1;
    private boolean hasFailed;

    MessageReads(long after, Consumer<Found> done) {
      this.last = after;
      this.done = done;
    }

    void start(List<HistoryRecord> records) {
      long bytes = 0;
      for (int i = 0; i < records.size() && bytes < HistoryPage.MAX_BYTES; i++) {
        HistoryRecord record = records.get(i);
        long ordinal = ++last;
        bytes += record.messageBytes();
        unfinished++;
        group.readMessage(
            record.position(),
            message -> {
              EditPart part =
                  record.part() != null || message == null
                      ? record.part()
                      : EditPart.in(BoardMessage.read(message), record.position());
              if (part != null) {
                found.put(
                    ordinal, ArchivedEdit.toEntry(ordinal, 0, record.hash(), record.view(), part));
              } else if (message == null) {
                hasFailed |= messages.segmentOf(record.position()) != NOT_KEPT;
              }
              finishOne();
            });
      }
      finishOne();
    }

    private void finishOne() {
      if (--unfinished == 0) {
        done.accept(new Found(List.copyOf(found.values()), last, hasFailed));
      }
    }
  }
}
