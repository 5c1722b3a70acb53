package tessera.base;

import org.jspecify.annotations.Nullable;

/**
 * Software prefetching. Thousands of groups take turns on a server, so each step finds the few
 * dozen objects of its replica outside the cache, and would wait for them one after another. The
 * {@code prefetch} methods of a replica's components read all of them first. Those reads do not
 * depend on each other, so their misses overlap. They have no effect on any result.
 */
public final class Prefetch {
  private Prefetch() {}

  /** Reads the object's header. Java has no prefetch instruction, and drops an unused read. */
  public static void of(@Nullable Object object) {
    if (object instanceof Prefetch) {
      throw new AssertionError("this class has no instances");
    }
  }

  /** Reads both ends of an array of positions, which is at most a few cache lines long. */
  public static void ofPositions(long[] positions) {
    for (int i = positions.length - 1; i >= 0; i -= Long.BYTES) {
      if (positions[i] < 0) {
        throw new AssertionError("a position is never negative");
      }
    }
  }

  public static void of(@Nullable Object one, @Nullable Object other) {
    of(one);
    of(other);
  }
}
