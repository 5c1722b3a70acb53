package tessera.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether requests and datagrams come so fast that a {@link Beat} would gather several. One
 * client that waits for each answer stays well below that rate, and so waits for no beat.
 */
final class Traffic {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long HEAVY_PER_SECOND = 20_000;

  private long windowStartNanos;
  private long arrivals;
  private volatile boolean heavy;

  /** From one thread, at every turn. */
  void count(int arrived, long nowNanos) {
    arrivals += arrived;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long perSecond = arrivals * TimeUnit.SECONDS.toNanos(1) / elapsedNanos;
      // The beat itself saves datagrams, which must not be taken for the end of the load.
      heavy = perSecond >= (heavy ? HEAVY_PER_SECOND * 2 / 3 : HEAVY_PER_SECOND);
      windowStartNanos = nowNanos;
      arrivals = 0;
    }
  }

  /** From any thread. */
  boolean isHeavy() {
    return heavy;
  }
}
