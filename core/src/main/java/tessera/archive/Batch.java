package tessera.archive;

import java.util.ArrayList;
import java.util.List;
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

  private final WriteBuffer buffer = new WriteBuffer();
  private final Log log;
  private final Ledger ledger;

  /** For each stream, the address up to which its entries are in the ledger. */
  private final Long2LongHashMap logged = new Long2LongHashMap(WriteBuffer.START);

  private final List<Runnable> waiters = new ArrayList<>();
  private @Nullable Runnable releaseSegments;

  /** Begins with what the last process had put in the ledger. */
  Batch(Log log, int ledgerNumber) {
    this.log = log;
    this.ledger = log.ledger(Log.Namespace.HISTORY, ledgerNumber);
    if (ledger.lastIndex() > 0 || ledger.wasDamaged()) {
      releaseSegments = log.keepAllSegments();
      ledger.replay(unused -> {}, this::recover);
      if (buffer.isEmpty()) {
        onWritten();
      }
    }
  }

  WriteBuffer buffer() {
    return buffer;
  }

  void protect(long stream, Encoder record) {
    List<Entry> entries = buffer.entriesOf(stream, logged.get(stream), 0, Long.MAX_VALUE);
    if (entries.isEmpty() || !log.reserve(entries.stream().mapToLong(Entry::length).sum())) {
      return;
    }
    if (releaseSegments == null) {
      releaseSegments = log.keepNewSegments();
    }
    logged.put(stream, buffer.newestAddressOf(stream));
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

  private void recover(byte[] record) {
    var in = new Decoder(record);
    long stream = in.fixed64();
    while (in.remaining() > 0) {
      long ordinal = in.number();
      long millis = in.number();
      int length = in.skipBytes();
      buffer.add(stream, ordinal, millis, record, in.offset() - length, length);
      logged.put(stream, buffer.newestAddressOf(stream));
    }
  }

  /** Runs the action once the batch is in a synced pack. */
  void afterWritten(Runnable action) {
    waiters.add(action);
  }

  /** Lets the log free the ledger's segments, so that it does not grow while no pack is written. */
  void releaseSegments() {
    if (releaseSegments != null) {
      releaseSegments.run();
      releaseSegments = null;
    }
  }

  /** Empties the batch for its next use. */
  void onWritten() {
    releaseSegments();
    if (!logged.isEmpty() || ledger.wasDamaged()) {
      ledger.erase();
    }
    logged.clear();
    buffer.clear();
    List<Runnable> due = List.copyOf(waiters);
    waiters.clear();
    due.forEach(Runnable::run);
  }
}
