package tessera.liveness;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whether a neighbour keeps up with what it is sent. Heartbeats can't tell, as they pass every
 * queue. This is a leaky bucket over looks at the link, which fills if it is behind for more than a
 * third of the time: a server that is short of CPU does empty its socket now and then.
 */
final class LagDetector {
  /** Far more than a burst lasts, or a silence before it is a suspicion. */
  private static final long FULL_NANOS = SECONDS.toNanos(1);

  private long levelNanos;
  private boolean isChronic;

  void observe(boolean isBehind, long forNanos) {
    levelNanos += isBehind ? forNanos : -forNanos / 2;
    levelNanos = Math.max(0, Math.min(levelNanos, FULL_NANOS));
    isChronic = levelNanos == FULL_NANOS || (isChronic && levelNanos > FULL_NANOS / 2);
  }

  /** Whether the link has been behind lately, though perhaps not for long. */
  boolean isBuilding() {
    return levelNanos > FULL_NANOS / 4;
  }

  boolean isChronic() {
    return isChronic;
  }
}
