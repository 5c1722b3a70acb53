package tessera.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** A link's round-trip time and the timeouts that follow from it (RFC 9002, sections 5 and 6). */
final class RttEstimator {
  /** Probes never back off beyond this, so a link that heals is soon in use again. */
  static final long MAX_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  private static final long INITIAL_NANOS = MILLISECONDS.toNanos(3);
  private static final long GRANULARITY_NANOS = MICROSECONDS.toNanos(500);

  private long latestNanos = INITIAL_NANOS;
  private long smoothedNanos = INITIAL_NANOS;
  private long variationNanos = INITIAL_NANOS / 2;
  private boolean sampled;

  void onSample(long nanos) {
    // A peer that was paused for seconds says nothing about the path.
    latestNanos = Math.max(0, Math.min(nanos, MAX_TIMEOUT_NANOS));
    if (sampled) {
      variationNanos += (Math.abs(smoothedNanos - latestNanos) - variationNanos) / 4;
      smoothedNanos += (latestNanos - smoothedNanos) / 8;
    } else {
      sampled = true;
      smoothedNanos = latestNanos;
      variationNanos = latestNanos / 2;
    }
  }

  /** The age at which a datagram that a later one has overtaken counts as lost. */
  long lossDelayNanos() {
    return Math.max(Math.max(smoothedNanos, latestNanos) * 9 / 8, GRANULARITY_NANOS);
  }

  /** How long to wait before probing for an ack that the peer may delay so long. */
  long probeTimeoutNanos(long ackDelayNanos, int doublings) {
    long slack = Math.max(4 * variationNanos, GRANULARITY_NANOS) + ackDelayNanos;
    return Math.min((smoothedNanos + slack) << doublings, MAX_TIMEOUT_NANOS);
  }
}
