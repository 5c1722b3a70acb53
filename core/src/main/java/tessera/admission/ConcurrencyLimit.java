package tessera.admission;

/**
 * Limits the number of one board's open edits, as a delay-based congestion window limits a TCP
 * connection. The window doubles in a round trip while edits are fast, is steady when they take the
 * target time, and at most halves in a round trip when they are late.
 *
 * <p>It never exceeds twice what the board has really used, so a board that stalls holds few edits.
 */
final class ConcurrencyLimit {
  private final AdmissionSettings settings;
  private double window;
  private int open;

  ConcurrencyLimit(AdmissionSettings settings) {
    this.settings = settings;
    this.window = settings.initialWindow();
  }

  boolean isIdle() {
    return open == 0;
  }

  boolean hasRoom() {
    return open < window;
  }

  void onAdmitted() {
    open++;
  }

  void onAnswered(long tookNanos) {
    double slack = 1 - (double) tookNanos / settings.targetNanos();
    if (slack < 0) {
      window = Math.max(settings.minWindow(), Math.min(window, open) + Math.max(-0.5, slack));
    } else if (window < 2 * open) {
      window = Math.min(settings.maxWindow(), window + slack);
    }
    open--;
  }
}
