package tessera.torture.check;

import java.util.TreeMap;
import tessera.torture.record.Time;

/** The highest {@code seq} that clients had been told of, as time went by. */
final class HighestSeqSeen {
  /** Who knew of a seq, and since when. */
  record Step(long at, long seq, Object witness) {
    @Override
    public String toString() {
      return "seq %d, known since %s from %s".formatted(seq, Time.show(at), witness);
    }
  }

  private final TreeMap<Long, Step> steps = new TreeMap<>();

  HighestSeqSeen() {
    steps.put(Long.MIN_VALUE, new Step(0, 0, "the board's making"));
  }

  /** Notes a piece of knowledge; they may come in any order. */
  void raise(long at, long seq, Object witness) {
    if (steps.floorEntry(at).getValue().seq >= seq) {
      return;
    }
    steps.put(at, new Step(at, seq, witness));
    var later = steps.tailMap(at, false).values().iterator();
    while (later.hasNext() && later.next().seq <= seq) {
      later.remove();
    }
  }

  Step before(long time) {
    return steps.lowerEntry(time).getValue();
  }
}
