package tessera.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The size limits and timing of the log.
 *
 * @param segmentBytes the size of a new log's segments; an existing log keeps the size that it has
 * @param batchBytes the maximum size of one write, which is at most a quarter of a segment
 * @param spareSegments how many segments are preallocated at least, as the reserve for a full disk
 * @param budgetBytes the most that the log takes. It exceeds that only to keep twice the size of
 *     all checkpoints, or while an owner declines to make one
 * @param backlogBytes how much may wait to be synced before {@link Log#hasRoom} is false
 * @param lingerNanos how long a history record, or the seal of the last batch, waits for other
 *     changes to share its write. What the front log has waits as long for its segment
 * @param reclaimPauseNanos the time between two small steps of reclamation
 * @param retryNanos the delay before a retry after the disk was full or an owner made no checkpoint
 * @param maxBatchDelayNanos how long a busy log may rest after it has begun a write
 * @param length how far the log grows within its budget
 */
public record LogSettings(
    int segmentBytes,
    int batchBytes,
    int spareSegments,
    long budgetBytes,
    long backlogBytes,
    long lingerNanos,
    long reclaimPauseNanos,
    long retryNanos,
    long maxBatchDelayNanos,
    LogLength length) {

  private static final int MIN_BATCH_BYTES = 128;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int SEGMENTS_PER_DISK = 32;

  /** A single client causes up to this many changes per write, and must not be delayed. */
  private static final int SINGLE_CLIENT_CHANGES = 3;

  private static final long REST_PER_CHANGE_NANOS = MICROSECONDS.toNanos(200);

  /** The usual rest would be a third of an edit's latency on a server with several cores. */
  private static final long SHORT_BATCH_DELAY_NANOS = MICROSECONDS.toNanos(500);

  /** Logs share a disk, which takes only so many syncs a second. */
  private static final long BATCH_DELAY_NANOS_PER_LOG = MICROSECONDS.toNanos(125);

  static final int MIN_SEGMENT_BYTES = 4 * MIN_BATCH_BYTES;

  public static final LogSettings DEFAULT =
      new LogSettings(
          16 << 20,
          MAX_BATCH_BYTES,
          3,
          4L << 30,
          32 << 20,
          MILLISECONDS.toNanos(100),
          MILLISECONDS.toNanos(2),
          MILLISECONDS.toNanos(1000));

  public LogSettings {
    if (batchBytes < MIN_BATCH_BYTES || batchBytes > MAX_BATCH_BYTES) {
      throw new IllegalArgumentException("a batch takes 128 bytes to 1 MiB");
    }
    if (segmentBytes < 4 * batchBytes || segmentBytes > FrameLocation.MAX_SEGMENT_BYTES) {
      throw new IllegalArgumentException("a segment takes four batches or more, up to 64 MiB");
    }
    if (spareSegments < 1 || budgetBytes < (spareSegments + 2L) * segmentBytes) {
      throw new IllegalArgumentException("the budget must hold the spare segments and two more");
    }
  }

  /** Creates settings with the usual delay between batches, and the usual length. */
  public LogSettings(
      int segmentBytes,
      int batchBytes,
      int spareSegments,
      long budgetBytes,
      long backlogBytes,
      long lingerNanos,
      long reclaimPauseNanos,
      long retryNanos) {
    this(
        segmentBytes,
        batchBytes,
        spareSegments,
        budgetBytes,
        backlogBytes,
        lingerNanos,
        reclaimPauseNanos,
        retryNanos,
        MILLISECONDS.toNanos(2),
        LogLength.DEFAULT);
  }

  /**
   * Returns settings with tiny segments and a tiny budget, so that a short simulation splits
   * records, fills segments and reclaims them.
   */
  public static LogSettings small() {
    return new LogSettings(
        16 << 10,
        2 << 10,
        3,
        128 << 10,
        256 << 10,
        MILLISECONDS.toNanos(20),
        MILLISECONDS.toNanos(2),
        MILLISECONDS.toNanos(200));
  }

  /** Returns how long after beginning a write with so many changes the next may begin. */
  long restNanosAfter(int changes) {
    return changes > SINGLE_CLIENT_CHANGES
        ? Math.min(changes * REST_PER_CHANGE_NANOS, maxBatchDelayNanos)
        : 0;
  }

  public LogSettings withBudgetBytes(long bytes) {
    return new LogSettings(
        segmentBytes,
        batchBytes,
        spareSegments,
        bytes,
        backlogBytes,
        lingerNanos,
        reclaimPauseNanos,
        retryNanos,
        maxBatchDelayNanos,
        length);
  }

  /** Returns the share of one of so many logs that have one disk and one heap between them. */
  public LogSettings forOneOf(int logs) {
    int segment = Math.max(4 * batchBytes, segmentBytes / Integer.highestOneBit(logs));
    return new LogSettings(
        segment,
        batchBytes,
        spareSegments,
        Math.max((spareSegments + 2L) * segmentBytes, budgetBytes / logs),
        Math.max(Math.min(backlogBytes, 8L * batchBytes), backlogBytes / logs),
        lingerNanos,
        reclaimPauseNanos,
        retryNanos,
        maxBatchDelayNanos,
        length.dividedBy(logs));
  }

  /** Keeps the log, with its spare segments, to about a third of a small disk. */
  public LogSettings forDisk(long diskBytes) {
    long segment = Math.min(segmentBytes, Long.highestOneBit(diskBytes / SEGMENTS_PER_DISK));
    return new LogSettings(
        Math.max(4 * batchBytes, (int) segment),
        batchBytes,
        spareSegments,
        budgetBytes,
        backlogBytes,
        lingerNanos,
        reclaimPauseNanos,
        retryNanos,
        maxBatchDelayNanos,
        length.forDisk(diskBytes));
  }

  /** Takes the whole process's heap, since a log of an earlier release is its only long one. */
  public LogSettings forHeap(long heapBytes) {
    return new LogSettings(
        segmentBytes,
        batchBytes,
        spareSegments,
        budgetBytes,
        backlogBytes,
        lingerNanos,
        reclaimPauseNanos,
        retryNanos,
        maxBatchDelayNanos,
        length.forHeap(heapBytes));
  }

  /** Shortens the rests of a server with so many logs, unless its one core needs them. */
  public LogSettings forProcessors(int processors, int logs) {
    return processors > 1
        ? withMaxBatchDelayNanos(
            Math.max(SHORT_BATCH_DELAY_NANOS, logs * BATCH_DELAY_NANOS_PER_LOG))
        : this;
  }

  public LogSettings withMaxBatchDelayNanos(long nanos) {
    return new LogSettings(
        segmentBytes,
        batchBytes,
        spareSegments,
        budgetBytes,
        backlogBytes,
        lingerNanos,
        reclaimPauseNanos,
        retryNanos,
        nanos,
        length);
  }
}
