package tessera.base;

/**
 * Divides each doubling into eight buckets, so a bucket's ceiling is at most an eighth too high.
 */
public final class LogScale {
  private static final int SUB_BITS = 3;

  public static final int BUCKETS = 32 << SUB_BITS;

  private LogScale() {}

  public static int bucketOf(long value) {
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(value) - SUB_BITS - 1);
    return (int) Math.min(BUCKETS - 1, ((long) shift << SUB_BITS) + (value >> shift));
  }

  /** Returns the least value that is beyond the bucket. */
  public static long ceilingOf(int bucket) {
    int shift = Math.max(0, (bucket >> SUB_BITS) - 1);
    return (bucket - ((long) shift << SUB_BITS) + 1) << shift;
  }
}
