package tessera.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Measures the load on the protocol thread, and decides how much latency to trade for throughput.
 *
 * <p>Pacing with a {@link ThreadPacer} pays off once requests and datagrams arrive fast enough for
 * one interval to batch several. A single client that waits for each answer stays well below that
 * rate, and so is never delayed by pacing. The closer the thread is to saturation, the longer an
 * edit waits in queues anyway, and the longer the pacing interval that is worth its cost.
 */
final class LoadMonitor {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long HEAVY_PER_SECOND = 14_000;

  // An edit is paced about six times, and waits half an interval each time on average.
  private static final long MIN_PACING_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
  private static final long MAX_PACING_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

  // These are fractions of the thread's time.
  private static final double EASY = 0.4;
  private static final double STRAINED = 0.65;

  /** The share is a moving average over about so many windows. */
  private static final int WINDOWS = 5;

  private long windowStartNanos;
  private long arrivals;
  private long workedNanos;
  private double share;
  private boolean isStrained;
  private volatile long pacingNanos;

  /** Records a turn. One thread calls this after every turn. */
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

  /**
   * Uses hysteresis, so that the work saved by pacing or by the worker thread is not mistaken for
   * the end of the load.
   */
  private void judge(long perSecond) {
    boolean isHeavy = perSecond >= (pacingNanos > 0 ? HEAVY_PER_SECOND / 2 : HEAVY_PER_SECOND);
    double strain = Math.min(1, Math.max(0, (share - EASY) / (STRAINED - EASY)));
    pacingNanos =
        isHeavy ? MIN_PACING_NANOS + (long) (strain * (MAX_PACING_NANOS - MIN_PACING_NANOS)) : 0;
    isStrained = share >= (isStrained ? STRAINED * 3 / 4 : STRAINED);
  }

  /** Returns the pacing interval, or 0 for none. Any thread may call this. */
  long pacingNanos() {
    return pacingNanos;
  }

  /**
   * Returns whether the thread is busy enough to justify the CPU cost of handing work to another
   * thread.
   */
  boolean isStrained() {
    return isStrained;
  }
}
