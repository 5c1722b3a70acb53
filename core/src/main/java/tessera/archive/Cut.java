package tessera.archive;

import java.util.Arrays;

/**
 * Finds how many of a stream's oldest entries take a given number of bytes. A stream can have
 * millions of runs, in any order, so their sizes are added up in a few ranges of ordinals. The
 * range in which the cut ends is divided again in the next pass over the packs.
 */
final class Cut {
  private static final int RANGES = 32;

  private final long[] bytes = new long[RANGES];
  private final long[] lastOrdinals = new long[RANGES];
  private final long toleratedBytes;
  private long excessBytes;
  private long floor;

  // The ranges divide the ordinals above the start, up to and including the end.
  private long start;
  private long end;

  /** Prepares to cut a stream, with entries above the floor and up to the last, to a limit. */
  Cut(long floor, long last, long streamBytes, long limitBytes) {
    this.floor = floor;
    this.start = floor;
    this.end = last;
    this.excessBytes = streamBytes - limitBytes;
    this.toleratedBytes = excessBytes / 16;
  }

  /** Counts consecutive entries, which go or stay together. */
  void add(long lastOrdinal, long storedBytes) {
    if (start < lastOrdinal && lastOrdinal <= end) {
      int range = (int) ((lastOrdinal - start - 1) / width());
      bytes[range] += storedBytes;
      lastOrdinals[range] = Math.max(lastOrdinals[range], lastOrdinal);
    }
  }

  /** Raises the floor by what this pass has shown, and returns whether that is the whole cut. */
  boolean endPass() {
    boolean isExact = width() == 1;
    for (int range = 0; range < RANGES && excessBytes > 0; range++) {
      if (bytes[range] > excessBytes + toleratedBytes && !isExact) {
        start += range * width();
        end = lastOrdinals[range];
        Arrays.fill(bytes, 0);
        Arrays.fill(lastOrdinals, 0);
        return false;
      }
      excessBytes -= bytes[range];
      floor = Math.max(floor, lastOrdinals[range]);
    }
    return true;
  }

  long floor() {
    return floor;
  }

  private long width() {
    return (end - start + RANGES - 1) / RANGES;
  }
}
