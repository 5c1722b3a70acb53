package tessera.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Tells how hard the protocol's thread is pressed, and so what it should trade for throughput.
 *
 * <p>A {@link ThreadPacer} pays once requests and datagrams come so fast that it would gather
 * several. One client that waits for each answer stays well below that rate, and so waits for no
 * beat. The nearer the thread is to having no time left, the more an edit waits in queues anyway,
 * and the longer the beat that is worth its cost.
 */
final class LoadMonitor {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long HEAVY_PER_SECOND = 14_000;

  // An edit waits for about six beats, half a period each on average.
  private static final long SHORTEST_BEAT_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
  private static final long LONGEST_BEAT_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

  // Shares of the thread's time.
  private static final double EASY = 0.4;
  private static final double STRAINED = 0.65;

  /** The share is a moving average over about so many windows. */
  private static final int WINDOWS = 5;

  private long windowStartNanos;
  private long arrivals;
  private long workedNanos;
  private double share;
  private boolean isStrained;
  private volatile long beatNanos;

  /** From one thread, after every turn. */
  void count(int arrived, long turnNanos, long nowNanos) {
    arrivals += arrived;
    workedNanos += turnNanos;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      share += ((double) workedNanos / elapsedNanos - share) / WINDOWS;
      judge(arrivals * TimeUnit.SECONDS.toNanos(1) / elapsedNanos);
      windowStartNanos = nowNanos;
      arrivals = 0;
      workedNanos = 0;
    }
  }

  /** What either remedy saves must not be taken for the end of the load. */
  private void judge(long perSecond) {
    boolean isHeavy = perSecond >= (beatNanos > 0 ? HEAVY_PER_SECOND / 2 : HEAVY_PER_SECOND);
    double strain = Math.min(1, Math.max(0, (share - EASY) / (STRAINED - EASY)));
    beatNanos =
        isHeavy
            ? SHORTEST_BEAT_NANOS + (long) (strain * (LONGEST_BEAT_NANOS - SHORTEST_BEAT_NANOS))
            : 0;
    isStrained = share >= (isStrained ? STRAINED * 3 / 4 : STRAINED);
  }

  /** The period to keep to, or 0 for none. From any thread. */
  long beatNanos() {
    return beatNanos;
  }

  /** Whether relief is worth the CPU that handing work to another thread costs. */
  boolean isStrained() {
    return isStrained;
  }
}
