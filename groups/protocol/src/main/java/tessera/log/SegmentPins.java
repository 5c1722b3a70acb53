package tessera.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tracks the oldest segment that each ledger needs, which the ledger is said to pin. */
final class SegmentPins {
  private record Pin(long segment, long baseBytes) {}

  /** Moving or opening an empty ledger costs about as much as this many bytes of a checkpoint. */
  private static final long LEDGER_BYTES = 4 << 10;

  private final Map<StoredLedger, Pin> pins = new HashMap<>();
  private final TreeMap<Long, Set<StoredLedger>> bySegment = new TreeMap<>();
  private long baseBytes;

  void pin(StoredLedger ledger, long segment, long bytes) {
    unpin(ledger);
    pins.put(ledger, new Pin(segment, bytes));
    bySegment.computeIfAbsent(segment, unused -> new LinkedHashSet<>()).add(ledger);
    baseBytes += bytes;
  }

  void unpin(StoredLedger ledger) {
    Pin pin = pins.remove(ledger);
    if (pin != null) {
      baseBytes -= pin.baseBytes();
      Set<StoredLedger> others = requireNonNull(bySegment.get(pin.segment()));
      others.remove(ledger);
      if (others.isEmpty()) {
        bySegment.remove(pin.segment());
      }
    }
  }

  /** See {@link Log#costOfBases}. */
  long costOfBases() {
    return baseBytes + pins.size() * LEDGER_BYTES;
  }

  long oldestSegment() {
    return bySegment.isEmpty() ? Long.MAX_VALUE : bySegment.firstKey();
  }

  boolean isPinning(StoredLedger ledger, long segment) {
    Pin pin = pins.get(ledger);
    return pin != null && pin.segment() <= segment;
  }

  List<StoredLedger> pinning(long segment) {
    var ledgers = new ArrayList<StoredLedger>();
    bySegment.headMap(segment, true).values().forEach(ledgers::addAll);
    return ledgers;
  }

  void addMoveTo(MoveCosts costs, StoredLedger ledger) {
    Pin pin = pins.get(ledger);
    if (pin != null) {
      ledger.addMoveTo(costs, pin.segment());
    }
  }

  /** Returns roughly how many bytes it would take to rewrite every ledger. */
  long baseBytes() {
    return baseBytes;
  }
}
