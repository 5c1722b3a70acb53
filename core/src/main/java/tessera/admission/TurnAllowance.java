package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.runtime.Clock;

/** What one turn may still admit. No other board is served until the turn ends. */
final class TurnAllowance {
  /** Large edits are parsed as they start, and their size does not say how long that takes. */
  private static final long MAX_NANOS = MILLISECONDS.toNanos(10);

  private final int editsPerTurn;
  private final Clock clock;
  private long turnNanos = -1;
  private int editsLeft;
  private long spentNanos;

  TurnAllowance(int editsPerTurn, Clock clock) {
    this.editsPerTurn = editsPerTurn;
    this.clock = clock;
  }

  boolean hasRoom() {
    renew();
    return editsLeft > 0 && spentNanos < MAX_NANOS;
  }

  void take() {
    editsLeft--;
  }

  void spend(long nanos) {
    spentNanos += nanos;
  }

  void limitTo(int edits) {
    renew();
    editsLeft = Math.min(editsLeft, edits);
  }

  private void renew() {
    if (turnNanos != clock.nanos()) {
      turnNanos = clock.nanos();
      editsLeft = editsPerTurn;
      spentNanos = 0;
    }
  }
}
