package tessera.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The network's round trip to one server, which all of a client's sessions share. A quick handshake
 * shows that a server is near, so a client beside its servers measures nothing else.
 */
final class Distance {
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** Below this, a nearer member would gain less than its extra hop to the sequencer costs. */
  private static final long NEAR_NANOS = MILLISECONDS.toNanos(10);

  private static final long FIRST_GAP_NANOS = SECONDS.toNanos(2);
  private static final long LONGEST_GAP_NANOS = MINUTES.toNanos(10);
  private static final long GAP_AFTER_FAILURE_NANOS = SECONDS.toNanos(10);

  /** Only the quickest round trip counts, since load lengthens the others. */
  private volatile long leastNanos = UNKNOWN;

  private volatile boolean hasAnswered;
  private volatile long probedAtNanos;
  private volatile long gapNanos;

  /** Whether the server has answered, but has not been shown to be near. */
  boolean mayBeFar() {
    return leastNanos >= NEAR_NANOS && hasAnswered;
  }

  /** Whether this server answers, and is known to be much nearer than the other. */
  boolean isWellBelow(Distance other) {
    long otherNanos = other.leastNanos;
    return hasAnswered
        && otherNanos != UNKNOWN
        && otherNanos - leastNanos >= Math.max(NEAR_NANOS, otherNanos / 3);
  }

  /** Takes a rough round trip, which can show only that the server is near. */
  void onGreeted(long roundTripNanos) {
    onMeasured(roundTripNanos < NEAR_NANOS ? roundTripNanos : UNKNOWN);
  }

  synchronized void onMeasured(long roundTripNanos) {
    leastNanos = Math.min(leastNanos, roundTripNanos);
    hasAnswered = true;
  }

  /** A server that has failed attracts no requests until it has answered again. */
  synchronized void onFailure() {
    hasAnswered = false;
    gapNanos = Math.min(gapNanos, GAP_AFTER_FAILURE_NANOS);
  }

  /** Probes are repeated, ever more rarely, because a busy machine can make a server seem far. */
  boolean claimProbe(long nowNanos) {
    if (!isProbeDue(nowNanos)) {
      return false;
    }
    synchronized (this) {
      boolean isDue = isProbeDue(nowNanos);
      if (isDue) {
        probedAtNanos = nowNanos;
        gapNanos = Math.min(Math.max(FIRST_GAP_NANOS, 4 * gapNanos), LONGEST_GAP_NANOS);
      }
      return isDue;
    }
  }

  private boolean isProbeDue(long nowNanos) {
    return (leastNanos >= NEAR_NANOS || !hasAnswered)
        && (gapNanos == 0 || nowNanos - probedAtNanos >= gapNanos);
  }
}
