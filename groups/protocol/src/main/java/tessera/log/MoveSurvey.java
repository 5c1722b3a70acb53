package tessera.log;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds up the {@link MoveCosts} in steps, since thousands of ledgers would hold up the edits. */
final class MoveSurvey {
  private static final int LEDGERS_PER_STEP = 64;

  private final List<StoredLedger> ledgers;
  private final Supplier<MoveCosts> newCosts;
  private MoveCosts costs;
  private int next;

  /** The list may grow during a survey. */
  MoveSurvey(List<StoredLedger> ledgers, Supplier<MoveCosts> newCosts) {
    this.ledgers = ledgers;
    this.newCosts = newCosts;
    this.costs = newCosts.get();
  }

  /** Returns the costs if this step has completed a survey. */
  @Nullable MoveCosts step() {
    for (int end = Math.min(ledgers.size(), next + LEDGERS_PER_STEP); next < end; next++) {
      StoredLedger ledger = ledgers.get(next);
      if (ledger.pinnedSegment != SegmentPins.NONE) {
        ledger.addMoveTo(costs, ledger.pinnedSegment);
      }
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
