package tessera.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Estimates a link's round-trip time and derives timeouts from it (RFC 9002, sections 5 and 6). */
final class RttEstimator {
  /**
   * Probes to a monitored peer back off only this far, so a link recovers soon after a partition.
   */
  static final long MAX_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  private static final long INITIAL_NANOS = MILLISECONDS.toNanos(3);
  private static final long GRANULARITY_NANOS = MICROSECONDS.toNanos(500);

  private long latestNanos = INITIAL_NANOS;
  private long smoothedNanos = INITIAL_NANOS;
  private long variationNanos = INITIAL_NANOS / 2;
  private long leastNanos;
  private boolean sampled;

  void onSample(long nanos) {
    // The sample is capped, because a peer that was paused for seconds says nothing about the
    // path.
    latestNanos = Math.max(0, Math.min(nanos, MAX_TIMEOUT_NANOS));
    leastNanos = sampled ? Math.min(leastNanos, latestNanos) : latestNanos;
    if (sampled) {
      variationNanos += (Math.abs(smoothedNanos - latestNanos) - variationNanos) / 4;
      smoothedNanos += (latestNanos - smoothedNanos) / 8;
    } else {
      sampled = true;
      smoothedNanos = latestNanos;
      variationNanos = latestNanos / 2;
    }
  }

  long smoothedNanos() {
    return smoothedNanos;
  }

  long leastNanos() {
    return leastNanos;
  }

  Distance distance() {
    return sampled ? Distance.of(leastNanos) : Distance.UNKNOWN;
  }

  /** Returns the smoothed round trip, less the part that a long distance explains. */
  long queueingNanos() {
    return distance() == Distance.FAR ? smoothedNanos - leastNanos : smoothedNanos;
  }

  /** Returns the age at which a datagram counts as lost if a later one has been acknowledged. */
  long lossDelayNanos() {
    return Math.max(Math.max(smoothedNanos, latestNanos) * 9 / 8, GRANULARITY_NANOS);
  }

  /**
   * Returns how long to wait before probing, given that the peer may delay its ack by {@code
   * ackDelayNanos}.
   */
  long probeTimeoutNanos(long ackDelayNanos, int doublings) {
    long slack = Math.max(4 * variationNanos, GRANULARITY_NANOS) + ackDelayNanos;
    return Math.min((smoothedNanos + slack) << doublings, MAX_TIMEOUT_NANOS);
  }
}
