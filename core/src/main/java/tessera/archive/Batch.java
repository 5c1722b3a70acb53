package tessera.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * The entries that will become one pack, and the ledger that {@linkplain ArchiveStream#protect
 * protects} some of them from a crash until then.
 */
final class Batch {
  private static final int RECORD_BYTES = 32 << 10;
  private static final int ENTRY_HEAD_BYTES = 16;

  private final WriteBuffer buffer = new WriteBuffer();
  private final Log log;
  private final Ledger ledger;
  private final LongConsumer ifInTheWay;

  /** For each stream, the address up to which its entries are in the ledger. */
  private final Long2LongHashMap logged = new Long2LongHashMap(WriteBuffer.START);

  private final Map<Long, Ranges> loggedOrdinals = new TreeMap<>();
  private final List<Runnable> waiters = new ArrayList<>();
  private @Nullable Runnable releaseSegments;
  private boolean isMoving;

  /** Begins with what the last process had put in the ledger. */
  Batch(Log log, int ledgerNumber, ObjLongConsumer<Batch> ifInTheWay) {
    this.ifInTheWay = keptBytes -> ifInTheWay.accept(this, keptBytes);
    this.log = log;
    this.ledger = log.ledger(Log.Namespace.HISTORY, ledgerNumber);
    if (ledger.lastIndex() > 0 || ledger.wasDamaged()) {
      releaseSegments =
          log.keepSegmentsFrom(ledger.segmentOf(ledger.firstIndex()), this.ifInTheWay);
      ledger.replay(unused -> {}, this::recover);
      if (buffer.isEmpty()) {
        onWritten();
      }
    }
  }

  WriteBuffer buffer() {
    return buffer;
  }

  /**
   * Returns whether the stream's entries in this batch, but for the given ones, are in the ledger
   * now.
   */
  boolean protect(long stream, Ranges except) {
    List<Entry> entries = buffer.entriesOf(stream, logged.get(stream), 0, Long.MAX_VALUE);
    entries.removeIf(entry -> except.contains(entry.ordinal()));
    if (entries.isEmpty()) {
      return true;
    }
    if (!log.reserve(bytesOf(entries))) {
      return false;
    }
    if (releaseSegments == null) {
      releaseSegments = log.keepSegmentsFrom(Long.MAX_VALUE, ifInTheWay);
    }
    logged.put(stream, buffer.newestAddressOf(stream));
    loggedOrdinals.merge(stream, Ranges.of(entries), Ranges::plus);
    append(stream, entries);
    return true;
  }

  /** Logs the protected entries again, if that frees much more of the log than it takes. */
  void moveForward(long keptBytes) {
    long bytes =
        loggedOrdinals.keySet().stream().mapToLong(it -> bytesOf(loggedEntriesOf(it))).sum();
    if (isMoving || releaseSegments == null || keptBytes < 2 * bytes || !log.reserve(bytes)) {
      return;
    }
    Runnable releaseFormer = releaseSegments;
    releaseSegments = log.keepSegmentsFrom(Long.MAX_VALUE, ifInTheWay);
    loggedOrdinals.keySet().forEach(stream -> append(stream, loggedEntriesOf(stream)));
    isMoving = true;
    log.afterSync(
        () -> {
          isMoving = false;
          releaseFormer.run();
        });
  }

  private List<Entry> loggedEntriesOf(long stream) {
    Ranges ordinals = loggedOrdinals.getOrDefault(stream, Ranges.NONE);
    return buffer.entriesOf(stream).stream().filter(it -> ordinals.contains(it.ordinal())).toList();
  }

  private static long bytesOf(List<Entry> entries) {
    return entries.stream().mapToLong(entry -> entry.length() + ENTRY_HEAD_BYTES).sum();
  }

  private void append(long stream, List<Entry> entries) {
    var record = new Encoder((int) Math.min(bytesOf(entries) + Long.BYTES, 2 * RECORD_BYTES));
    for (int next = 0; next < entries.size(); ) {
      record.clear().fixed64(stream);
      while (next < entries.size() && record.size() < RECORD_BYTES) {
        Entry entry = entries.get(next++);
        record.number(entry.ordinal()).number(entry.millis()).number(entry.length());
        record.raw(entry.bytes(), entry.offset(), entry.length());
      }
      ledger.append(ledger.lastIndex() + 1, record);
    }
  }

  private void recover(byte[] bytes) {
    var in = new Decoder(bytes);
    long stream = in.fixed64();
    while (in.remaining() > 0) {
      long ordinal = in.number();
      long millis = in.number();
      int length = in.skipBytes();
      buffer.add(stream, ordinal, millis, bytes, in.offset() - length, length);
      loggedOrdinals.merge(stream, Ranges.of(ordinal - 1, ordinal), Ranges::plus);
      logged.put(stream, buffer.newestAddressOf(stream));
    }
  }

  /** Runs the action once the batch is in a synced pack. */
  void afterWritten(Runnable action) {
    waiters.add(action);
  }

  /** Empties the batch for its next use, and returns its entries, which are valid until then. */
  WriteBuffer onWritten() {
    if (releaseSegments != null) {
      releaseSegments.run();
      releaseSegments = null;
    }
    if (!logged.isEmpty() || ledger.wasDamaged()) {
      ledger.erase();
    }
    logged.clear();
    loggedOrdinals.clear();
    WriteBuffer written = buffer.clear();
    List<Runnable> due = List.copyOf(waiters);
    waiters.clear();
    due.forEach(Runnable::run);
    return written;
  }
}
