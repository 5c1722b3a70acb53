package tessera.torture.check;

import java.util.TreeMap;
import tessera.torture.record.Time;

/** The highest {@code seq} that any client had seen, as a function of time. */
final class HighestSeqSeen {
  /** A seq, the time from which it was known, and the evidence for that. */
  record Step(long at, long seq, Object evidence) {
    @Override
    public String toString() {
      return "seq %d, known since %s from %s".formatted(seq, Time.show(at), evidence);
    }
  }

  private final TreeMap<Long, Step> steps = new TreeMap<>();

  HighestSeqSeen() {
    steps.put(Long.MIN_VALUE, new Step(0, 0, "the board's making"));
  }

  /** Records an observation. Observations may be added in any order. */
  void raise(long at, long seq, Object evidence) {
    if (steps.floorEntry(at).getValue().seq >= seq) {
      return;
    }
    steps.put(at, new Step(at, seq, evidence));
    var later = steps.tailMap(at, false).values().iterator();
    while (later.hasNext() && later.next().seq <= seq) {
      later.remove();
    }
  }

  Step before(long time) {
    return steps.lowerEntry(time).getValue();
  }
}
