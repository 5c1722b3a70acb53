package tessera.group.store;

import java.util.List;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.group.schedule.MemoryBudget;
import tessera.log.Ledger;
import tessera.log.UnreadableLogException;

/**
 * The range of a {@link GroupLog}'s undelivered entries whose payloads are only on disk. The
 * position, view and sender of each entry stay in memory, which is all that a view change needs.
 */
final class SpilledEntries {
  private static final byte[] NO_PAYLOAD = new byte[0];

  private final RingBuffer<LogEntry> entries;
  private final Ledger ledger;
  private final MemoryBudget memory;
  private final Counter spilledCount;
  private long first = 1;
  private long last;
  private boolean isReading;

  SpilledEntries(
      RingBuffer<LogEntry> entries, Ledger ledger, MemoryBudget memory, Counter spilledCount) {
    this.entries = entries;
    this.ledger = ledger;
    this.memory = memory;
    this.spilledCount = spilledCount;
  }

  boolean has(long position) {
    return first <= position && position <= last;
  }

  boolean hasAnyAfter(long position) {
    return Math.max(first, position + 1) <= last;
  }

  /**
   * Extends the spilled range to the end of the log. If the range is empty, it starts after the
   * position.
   */
  void spillAfter(long position) {
    if (first > last) {
      first = position + 1;
      last = position;
    }
    while (last < entries.last()) {
      if (entries.get(++last) instanceof LogEntry.Message message) {
        var bare =
            new Multicast(message.multicast().seq(), message.multicast().audience(), NO_PAYLOAD);
        replace(new LogEntry.Message(last, message.viewNumber(), message.sender(), bare));
        spilledCount.increment();
      }
    }
  }

  /**
   * Reads the start of the range back from disk. It restores only safe entries, because others may
   * be replaced before the read completes.
   */
  void readBack(long safePosition, int maxBytes, Runnable done) {
    long from = first;
    if (!isReading && has(from) && from <= safePosition) {
      isReading = true;
      ledger.read(
          from,
          maxBytes,
          records -> {
            isReading = false;
            if (first == from && has(from)) {
              restore(records, Math.min(safePosition, last));
            }
            done.run();
          });
    }
  }

  void onDroppedFrom(long position) {
    last = Math.min(last, position - 1);
  }

  /** Stops the server if the read of a spilled entry returned nothing. */
  static void requireReadable(List<byte[]> records) {
    if (records.isEmpty()) {
      // The entry may have been acknowledged. Only recovery can retract that, by starting a new
      // incarnation.
      throw new UnreadableLogException(
          "the disk has damaged an entry that is not in memory; start the server again to mend it");
    }
  }

  private void restore(List<byte[]> records, long through) {
    requireReadable(records);
    for (int i = 0; i < records.size() && first <= through; i++, first++) {
      replace(LogEntry.read(new Decoder(records.get(i))));
    }
  }

  private void replace(LogEntry entry) {
    memory.add(entry.weight() - entries.set(entry.position(), entry).weight());
  }
}
