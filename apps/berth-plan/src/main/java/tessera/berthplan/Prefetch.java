package tessera.berthplan;

/**
 * Software prefetching, which reads one number from each cache line of a short array. An edit
 * follows a chain of dependent lookups, whose cache misses would occur one after another. These
 * reads are independent, so their misses overlap. Java has no prefetch instruction, and the caller
 * must keep the returned sum or the compiler removes the reads.
 */
final class Prefetch {
  private static final int LINE_BYTES = 64;

  /** Longer arrays are not prefetched, because an edit uses too little of them. */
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
