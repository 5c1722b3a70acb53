package tessera.log;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tracks the oldest segment that each ledger needs, which the ledger is said to pin. A new base is
 * always at the end of the log, so insertion order is also age order.
 */
final class SegmentPins {
  private record Pin(long segment, long baseBytes) {}

  private final Map<StoredLedger, Pin> pins = new LinkedHashMap<>();
  private long baseBytes;

  void pin(StoredLedger ledger, long segment, long bytes) {
    unpin(ledger);
    pins.put(ledger, new Pin(segment, bytes));
    baseBytes += bytes;
  }

  void unpin(StoredLedger ledger) {
    Pin pin = pins.remove(ledger);
    if (pin != null) {
      baseBytes -= pin.baseBytes();
    }
  }

  long oldestSegment() {
    return pins.isEmpty() ? Long.MAX_VALUE : pins.values().iterator().next().segment();
  }

  boolean isPinning(StoredLedger ledger, long segment) {
    Pin pin = pins.get(ledger);
    return pin != null && pin.segment() <= segment;
  }

  List<StoredLedger> pinning(long segment) {
    var ledgers = new ArrayList<StoredLedger>();
    for (var entry : pins.entrySet()) {
      if (entry.getValue().segment() > segment) {
        break;
      }
      ledgers.add(entry.getKey());
    }
    return ledgers;
  }

  /** Returns roughly how many bytes it would take to rewrite every ledger. */
  long baseBytes() {
    return baseBytes;
  }
}
