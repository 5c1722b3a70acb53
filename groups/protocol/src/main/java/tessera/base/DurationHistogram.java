package tessera.base;

import java.util.Arrays;

/**
 * Counts durations in fixed buckets, from the server's start. Only the server's event loop uses it,
 * so recording takes no lock and allocates nothing.
 */
public final class DurationHistogram {
  private static final long[] BOUNDS_MICROS = {
    100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 2_500_000, 5_000_000
  };

  private final long[] counts = new long[BOUNDS_MICROS.length + 1];
  private long sumMicros;

  public void record(long nanos) {
    long micros = nanos / 1_000;
    int bucket = 0;
    while (bucket < BOUNDS_MICROS.length && micros > BOUNDS_MICROS[bucket]) {
      bucket++;
    }
    counts[bucket]++;
    sumMicros += micros;
  }

  /** Returns each bucket's inclusive upper bound. The last is infinite. */
  public static double[] upperBoundsSeconds() {
    double[] bounds = new double[BOUNDS_MICROS.length + 1];
    Arrays.setAll(
        bounds, i -> i < BOUNDS_MICROS.length ? BOUNDS_MICROS[i] / 1e6 : Double.POSITIVE_INFINITY);
    return bounds;
  }

  /** Returns a copy of the buckets' counts, which are not cumulative. */
  public long[] counts() {
    return counts.clone();
  }

  public double sumSeconds() {
    return sumMicros / 1e6;
  }
}
