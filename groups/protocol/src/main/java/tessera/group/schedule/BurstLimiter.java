package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spreads out work that can wait, so that one server's fate starts no storm. It goes in bursts,
 * since what goes together shares its datagrams and syncs.
 */
public final class BurstLimiter {
  private static final int VIEWS_A_BURST = 128;
  private static final int DISMISSALS_A_BURST = VIEWS_A_BURST / 4;
  private static final int TOKENS_A_BURST = 16;

  private final int burst;
  private final long intervalNanos;
  private long burstNanos;
  private int booked;

  private BurstLimiter(int burst, long intervalNanos) {
    this.burst = burst;
    this.intervalNanos = intervalNanos;
    this.burstNanos = -intervalNanos;
  }

  /** For the view changes that admit a joiner or change a roster. */
  public static BurstLimiter ofViewChanges() {
    return new BurstLimiter(VIEWS_A_BURST, MILLISECONDS.toNanos(200));
  }

  /** For those that drop a silent member. Nobody gains by them soon, and it may be restarting. */
  public static BurstLimiter ofDismissals() {
    return new BurstLimiter(DISMISSALS_A_BURST, MILLISECONDS.toNanos(200));
  }

  /**
   * For tokens that go home. Their clients follow them, and a server that has just started must
   * compile its code as they come.
   */
  public static BurstLimiter ofHomecomings() {
    return new BurstLimiter(TOKENS_A_BURST, MILLISECONDS.toNanos(400));
  }

  /** Books a place in the next burst that has one. */
  public long book(long nowNanos) {
    if (booked == burst || burstNanos < nowNanos) {
      burstNanos = Math.max(burstNanos + intervalNanos, nowNanos);
      booked = 0;
    }
    booked++;
    return burstNanos;
  }
}
