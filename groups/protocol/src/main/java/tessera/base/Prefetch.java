package tessera.base;

import org.jspecify.annotations.Nullable;

/**
 * The reads of a {@link Prefetchable}. The JVM lays an object out with its numbers first and its
 * references last, so one of each covers an object that spans two cache lines.
 */
public final class Prefetch {
  private static final int LINE_BYTES = 64;

  /** The processor follows a longer array by itself. */
  private static final int MAX_BYTES = 1024;

  private Prefetch() {}

  /** Uses a field that holds a reference, without reading the object that it refers to. */
  public static int field(@Nullable Object reference) {
    return reference == null ? 0 : 1;
  }

  /** Reads the array's first elements. */
  public static int of(long[] array, int length) {
    int sum = 0;
    for (int i = Math.min(length, MAX_BYTES / Long.BYTES) - 1;
        i >= 0;
        i -= LINE_BYTES / Long.BYTES) {
      sum += (int) array[i];
    }
    return sum;
  }

  /** Reads the array's first bytes. */
  public static int of(byte[] array, int length) {
    int sum = 0;
    for (int i = Math.min(length, MAX_BYTES) - 1; i >= 0; i -= LINE_BYTES) {
      sum += array[i];
    }
    return sum;
  }
}
