package tessera.log;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds up the {@link MoveCosts} in steps, since thousands of ledgers would hold up the edits. */
final class MoveSurvey {
  private static final int LEDGERS_PER_STEP = 64;

  private final List<StoredLedger> ledgers;
  private final SegmentPins pins;
  private final Supplier<MoveCosts> newCosts;
  private MoveCosts costs;
  private int next;

  /** The list may grow during a survey. */
  MoveSurvey(List<StoredLedger> ledgers, SegmentPins pins, Supplier<MoveCosts> newCosts) {
    this.ledgers = ledgers;
    this.pins = pins;
    this.newCosts = newCosts;
    this.costs = newCosts.get();
  }

  /** Returns the costs if this step has completed a survey. */
  @Nullable MoveCosts step() {
    for (int end = Math.min(ledgers.size(), next + LEDGERS_PER_STEP); next < end; next++) {
      pins.addMoveTo(costs, ledgers.get(next));
    }
    if (next < ledgers.size()) {
      return null;
    }
    MoveCosts complete = costs;
    costs = newCosts.get();
    next = 0;
    return complete;
  }
}
