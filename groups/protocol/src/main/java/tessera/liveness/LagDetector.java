package tessera.liveness;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Detects whether a neighbour keeps up with the data that it is sent. Heartbeats cannot show this,
 * because they bypass every queue. This is a leaky bucket over samples of the link, which fills if
 * the link is behind for more than a third of the time. The lag need not be continuous, since a
 * server that is short of CPU still empties its socket now and then.
 */
final class LagDetector {
  /** The bucket's capacity. It is far longer than a burst or the suspicion timeout. */
  private static final long FULL_NANOS = SECONDS.toNanos(1);

  private long levelNanos;
  private boolean isChronic;

  void observe(boolean isBehind, long forNanos) {
    levelNanos += isBehind ? forNanos : -forNanos / 2;
    levelNanos = Math.max(0, Math.min(levelNanos, FULL_NANOS));
    isChronic = levelNanos == FULL_NANOS || (isChronic && levelNanos > FULL_NANOS / 2);
  }

  /** Returns whether the link has been behind recently, though perhaps not for long. */
  boolean isBuilding() {
    return levelNanos > FULL_NANOS / 4;
  }

  boolean isChronic() {
    return isChronic;
  }
}
