package tessera.berthplan;

/**
 * Reads one number from each cache line of a short array. An edit follows a chain of lookups, each
 * of which would wait for memory in turn; these reads depend on nothing, so they wait together.
 * Java has no instruction for it, and the caller must keep the sum, or the compiler drops the
 * reads.
 */
final class Prefetch {
  private static final int LINE_BYTES = 64;

  /** Of a longer array an edit needs too small a share. */
  private static final int MAX_BYTES = 4_096;

  private Prefetch() {}

  static int of(byte[] array, int length) {
    int sum = 0;
    for (int i = 0; i < length && length <= MAX_BYTES; i += LINE_BYTES) {
      sum += array[i];
    }
    return sum;
  }

  static int of(int[] array, int length) {
    int sum = 0;
    for (int i = 0;
        i < length && length <= MAX_BYTES / Integer.BYTES;
        i += LINE_BYTES / Integer.BYTES) {
      sum += array[i];
    }
    return sum;
  }

  static int of(long[] array, int length) {
    int sum = 0;
    for (int i = 0; i < length && length <= MAX_BYTES / Long.BYTES; i += LINE_BYTES / Long.BYTES) {
      sum += (int) array[i];
    }
    return sum;
  }
}
