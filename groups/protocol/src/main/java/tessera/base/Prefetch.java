package tessera.base;

import org.jspecify.annotations.Nullable;

/**
 * Reads that only load memory into the CPU cache. Only speed depends on them.
 *
 * <p>Thousands of groups take turns, so their objects are in main memory, and each names the next.
 * Following them costs a cache miss apiece, one after the other. A prefetcher takes the first hop
 * for many groups, then the second, and so on. Those reads are independent, so the processor
 * overlaps them, but only if they are a few instructions apart. Each hop therefore needs a loop of
 * its own whose body is inlined. See journal/experiments/overlapping-misses.md.
 *
 * <p>By convention, {@code prefetch(depth)} reads the objects that are so many references away,
 * changes nothing, and is called with a constant. The JVM lays an object out with its numbers first
 * and its references last, so one of each covers an object that spans two cache lines.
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

  /** Reads the array's first bytes. */
  public static int of(byte[] array, int length) {
    int sum = 0;
    for (int i = Math.min(length, MAX_BYTES) - 1; i >= 0; i -= LINE_BYTES) {
      sum += array[i];
    }
    return sum;
  }
}
