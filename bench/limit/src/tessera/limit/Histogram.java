package tessera.limit;

/** Latencies, to within 1%. Each power of two has 64 bins. */
final class Histogram {
  private static final int BIN_BITS = 6;
  private static final int BINS = 1 << BIN_BITS;

  private final long[] counts = new long[Long.SIZE * BINS];
  private long total;

  void add(long nanos) {
    long value = Math.max(nanos, BINS);
    int shift = Long.SIZE - 1 - BIN_BITS - Long.numberOfLeadingZeros(value);
    counts[shift * BINS + ((int) (value >> shift) & (BINS - 1))]++;
    total++;
  }

  /** Counts edits that were never sent, as slower than all the others. */
  void addUnanswered(long edits) {
    total += edits;
  }

  void add(Histogram other) {
    for (int i = 0; i < counts.length; i++) {
      counts[i] += other.counts[i];
    }
    total += other.total;
  }

  double millisAt(double percentile) {
    long rank = (long) Math.ceil(total * percentile / 100);
    for (int i = 0; i < counts.length && total > 0; i++) {
      rank -= counts[i];
      if (rank <= 0) {
        return Math.scalb(BINS + i % BINS + 0.5, i / BINS) / 1e6;
      }
    }
    return total == 0 ? Double.NaN : Double.POSITIVE_INFINITY;
  }
}
