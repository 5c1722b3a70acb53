package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.LongAdder;

/**
 * Distinguishes overload from a burst as CoDel does (Nichols and Jacobson, 2012), by the minimum
 * length of the queue in an interval rather than the maximum. It requires more evidence than CoDel,
 * since a refusal costs more than a lost packet. The queue must persist for over a second, which
 * JIT warm-up does not cause. It must also be long, and must not be shrinking, as the backlog of a
 * pause or a failover is.
 *
 * <p>Intervals are counted rather than timed, so a pause of any length counts as one.
 */
final class OverloadDetector {
  static final long INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** A few hundred clients that each wait for their answer never count as overload. */
  static final int STANDING_EDITS = 512;

  static final int STANDING_INTERVALS = 5;

  /**
   * A queue with less work than this is left to drain, since clients' timeouts are not yet at risk.
   */
  private static final long LONG_NANOS = MILLISECONDS.toNanos(750);

  /** Overload ends after this many intervals without a refusal. */
  static final int QUIET_INTERVALS = 4;

  /** During overload, the queue has room for what the server admits in this time. */
  private static final long ROOM_NANOS = MILLISECONDS.toNanos(100);

  private static final int MIN_ROOM = 256;
  private static final int MIN_RETRY_MILLIS = 100;
  private static final int MAX_RETRY_MILLIS = 1_000;

  private final LongAdder refused = new LongAdder();
  private long admitted;
  private long startNanos;
  private int least = Integer.MAX_VALUE;
  private int leastBefore;
  private int standingIntervals;
  private int quietIntervals;
  private volatile boolean isOn;
  private volatile int room = MIN_ROOM;
  private volatile int retryAfterMillis = MIN_RETRY_MILLIS;

  /** From any thread. */
  boolean isOn() {
    return isOn;
  }

  /** Returns the total weight that may wait during overload. Any thread may call this. */
  int room() {
    return room;
  }

  /** Returns the recent interval between admissions per unit of weight, or a little less. */
  long gapNanos() {
    return ROOM_NANOS / room;
  }

  /**
   * Returns the retry delay, which grows with the fraction of edits refused. Any thread may call
   * this.
   */
  int retryAfterMillis() {
    return retryAfterMillis;
  }

  /** From any thread. */
  void onRefused(int weight) {
    refused.add(weight);
  }

  void onAdmitted(int weight) {
    admitted += weight;
  }

  void onTurn(int stillWaiting, long nowNanos) {
    least = Math.min(least, stillWaiting);
    long elapsedNanos = nowNanos - startNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      judge(elapsedNanos);
      startNanos = nowNanos;
      leastBefore = least;
      least = Integer.MAX_VALUE;
      admitted = 0;
    }
  }

  private void judge(long elapsedNanos) {
    long excess = refused.sumThenReset();
    long retryMillis = MIN_RETRY_MILLIS + MIN_RETRY_MILLIS * excess / Math.max(1, admitted);
    retryAfterMillis = (int) Math.min(MAX_RETRY_MILLIS, retryMillis);
    room = (int) Math.max(MIN_ROOM, admitted * ROOM_NANOS / elapsedNanos);
    standingIntervals = least >= STANDING_EDITS ? standingIntervals + 1 : 0;
    quietIntervals = isOn && excess == 0 ? quietIntervals + 1 : 0;
    if (isOn) {
      isOn = quietIntervals < QUIET_INTERVALS;
    } else {
      long longQueue =
          Math.min(FairEditQueue.MAX_CALLS_EACH / 2, admitted * LONG_NANOS / elapsedNanos);
      isOn = standingIntervals >= STANDING_INTERVALS && least >= Math.max(longQueue, leastBefore);
    }
  }
}
