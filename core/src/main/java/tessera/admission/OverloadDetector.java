package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells one subject's overload from a backlog. Both make edits wait, but only in overload does the
 * subject keep offering more than is admitted. The backlog of a pause or a failover shrinks, and
 * that of clients who wait for their answers stays level. Refusing either would only add resends.
 *
 * <p>Intervals are counted rather than timed, so a pause of any length counts as one.
 */
final class OverloadDetector {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** An excess must last for more than the second in which cold code gets compiled. */
  private static final int EXCESS_INTERVALS = 5;

  /** A level queue varies by chance, so an excess of less than one part in this many is ignored. */
  private static final int TOLERANCE = 16;

  /**
   * A client that allows an edit more than the API's default would rather wait than be refused, and
   * would only send it again. Such edits are no excess, though the queue's limits apply to them.
   */
  private static final long USUAL_TIMEOUT_NANOS = MILLISECONDS.toNanos(5_000);

  private static final int MIN_RETRY_MILLIS = 100;
  private static final int MAX_RETRY_MILLIS = 1_000;

  private final long longWaitNanos;
  private long intervalEndNanos;
  private long offered;
  private long admitted;
  private long longestWaitNanos;
  private int excessIntervals;
  private boolean isOverloaded;
  private int retryAfterMillis = MIN_RETRY_MILLIS;

  OverloadDetector(long longWaitNanos, long nowNanos) {
    this.longWaitNanos = longWaitNanos;
    this.intervalEndNanos = nowNanos + INTERVAL_NANOS;
  }

  void onOffered(long nowNanos, long deadlineNanos) {
    if (nowNanos >= intervalEndNanos) {
      endInterval();
      intervalEndNanos = nowNanos + INTERVAL_NANOS;
    }
    if (deadlineNanos - nowNanos <= USUAL_TIMEOUT_NANOS) {
      offered++;
    }
  }

  /** Counts edits that were refused before they reached the queue. */
  void onTurnedAway(int edits) {
    offered += edits;
  }

  /** Only admitted edits count as having waited, so a stalled board is not taken for overload. */
  void onAdmitted(long waitedNanos) {
    admitted++;
    longestWaitNanos = Math.max(longestWaitNanos, waitedNanos);
  }

  boolean isOverloaded() {
    return isOverloaded;
  }

  /** A subject that offers three times what is admitted is told to wait three times the minimum. */
  int retryAfterMillis() {
    return retryAfterMillis;
  }

  private void endInterval() {
    boolean hasExcess = offered > admitted + admitted / TOLERANCE;
    boolean hasQueued = longestWaitNanos > 0;
    excessIntervals = hasExcess && hasQueued ? excessIntervals + 1 : 0;
    boolean begins = excessIntervals >= EXCESS_INTERVALS && longestWaitNanos >= longWaitNanos;
    isOverloaded = hasExcess && (isOverloaded || begins);
    long scaledMillis = MIN_RETRY_MILLIS * offered / Math.max(1, admitted);
    retryAfterMillis = (int) Math.max(MIN_RETRY_MILLIS, Math.min(MAX_RETRY_MILLIS, scaledMillis));
    offered = 0;
    admitted = 0;
    longestWaitNanos = 0;
  }
}
