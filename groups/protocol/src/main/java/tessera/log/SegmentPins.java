package tessera.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** Tracks the oldest segment that each ledger needs, which the ledger is said to pin. */
final class SegmentPins {
  /** Stands for the segment of a ledger that pins none. */
  static final long NONE = -1;

  /** Moving or opening an empty ledger costs about as much as this many bytes of a checkpoint. */
  private static final long LEDGER_BYTES = 4 << 10;

  private final TreeMap<Long, Set<StoredLedger>> bySegment = new TreeMap<>();
  private long baseBytes;
  private int count;

  void pin(StoredLedger ledger, long segment, long bytes) {
    unpin(ledger);
    ledger.pinnedSegment = segment;
    ledger.pinnedBytes = bytes;
    count++;
    bySegment.computeIfAbsent(segment, unused -> new LinkedHashSet<>()).add(ledger);
    baseBytes += bytes;
  }

  void unpin(StoredLedger ledger) {
    long segment = ledger.pinnedSegment;
    if (segment != NONE) {
      ledger.pinnedSegment = NONE;
      count--;
      baseBytes -= ledger.pinnedBytes;
      Set<StoredLedger> others = requireNonNull(bySegment.get(segment));
      others.remove(ledger);
      if (others.isEmpty()) {
        bySegment.remove(segment);
      }
    }
  }

  /** See {@link Log#costOfBases}. */
  long costOfBases() {
    return baseBytes + count * LEDGER_BYTES;
  }

  long oldestSegment() {
    return bySegment.isEmpty() ? Long.MAX_VALUE : bySegment.firstKey();
  }

  boolean isPinning(StoredLedger ledger, long segment) {
    return ledger.pinnedSegment != NONE && ledger.pinnedSegment <= segment;
  }

  List<StoredLedger> pinning(long segment) {
    var ledgers = new ArrayList<StoredLedger>();
    bySegment.headMap(segment, true).values().forEach(ledgers::addAll);
    return ledgers;
  }

  /** Returns roughly how many bytes it would take to rewrite every ledger. */
  long baseBytes() {
    return baseBytes;
  }
}
