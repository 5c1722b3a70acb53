package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.link.Flow;

/**
 * Finds out quickly whether the data for a neighbour is stuck, although that neighbour is heard.
 * This is a leaky bucket over samples of the link, like the {@link LagDetector}, but only a lag
 * with losses fills it. A lag without any is the sign of a late neighbour, and not of a narrow
 * link.
 */
final class JamMeter {
  private static final long FULL_NANOS = MILLISECONDS.toNanos(250);

  private long levelNanos;
  private boolean isJammed;

  void observe(Flow flow, long forNanos) {
    levelNanos +=
        switch (flow) {
          case FREE -> -forNanos / 2;
          case BEHIND -> -forNanos / 8;
          case LIMITED -> forNanos / 4;
          case STUCK -> forNanos;
        };
    levelNanos = Math.max(0, Math.min(levelNanos, FULL_NANOS));
    isJammed = levelNanos == FULL_NANOS || (isJammed && levelNanos > FULL_NANOS / 2);
  }

  boolean isBuilding() {
    return levelNanos > FULL_NANOS / 3;
  }

  boolean isJammed() {
    return isJammed;
  }
}
