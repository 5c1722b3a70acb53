package tessera.archive;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The sizes and timing of an archive.
 *
 * @param bufferBytes the size at which new entries are written as a pack
 * @param backlogBytes how much may wait to be written. At half of it the log is held back, and at
 *     all of it the archive {@linkplain Archive#isOverfull is overfull}
 * @param blockBytes how much is compressed together, and so has to be read for one entry
 * @param packBytes about the largest pack that a merge makes
 * @param fanIn how many packs of one generation are merged into one
 * @param flushNanos the longest that a new entry waits to be written
 * @param upkeepNanos the time between two looks at the room on the disk
 * @param surveyNanos the time between two searches for entries that have expired or are missing
 * @param copyBytesPerSecond how fast entries may be fetched from other servers, as they travel
 */
public record ArchiveSettings(
    int bufferBytes,
    long backlogBytes,
    int blockBytes,
    long packBytes,
    int fanIn,
    long flushNanos,
    long upkeepNanos,
    long surveyNanos,
    long copyBytesPerSecond) {
  public static final long DEFAULT_COPY_BYTES_PER_SECOND = 50_000_000;

  public static ArchiveSettings forHeap(long heapBytes) {
    return forHeap(heapBytes, DEFAULT_COPY_BYTES_PER_SECOND);
  }

  public static ArchiveSettings forHeap(long heapBytes, long copyBytesPerSecond) {
    return new ArchiveSettings(
        (int) Math.min(heapBytes / 128, 8 << 20),
        Math.min(heapBytes / 16, 256 << 20),
        128 << 10,
        128 << 20,
        32,
        SECONDS.toNanos(10),
        SECONDS.toNanos(5),
        HOURS.toNanos(1),
        copyBytesPerSecond);
  }

  /** Returns how much of the disk must be free for a new pack, and a new segment of the log. */
  long workingBytes() {
    return packBytes / 4;
  }

  /** Returns tiny sizes, so that a short simulation writes, merges and surveys many packs. */
  public static ArchiveSettings small() {
    return new ArchiveSettings(
        8 << 10,
        64 << 20,
        1 << 10,
        256 << 10,
        4,
        SECONDS.toNanos(1),
        SECONDS.toNanos(2),
        SECONDS.toNanos(20),
        DEFAULT_COPY_BYTES_PER_SECOND);
  }
}
