package tessera.log;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Which ledger needs the log from which segment on, oldest first. A new base is always at the log's
 * end, so the order of insertion is the order of age.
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

  /** About what it would take to write every ledger afresh. */
  long baseBytes() {
    return baseBytes;
  }
}
