package tessera.log;

import java.util.ArrayDeque;

/**
 * Bounds the memory of the ledgers' indexes, which take some bytes for each record. A log of small
 * records would fill a small heap long before it has reached its budget on the disk.
 *
 * <p>History that lies before the horizon is dropped from the indexes, as if its segments had been
 * reclaimed. Records after a checkpoint are always kept, and are bounded by the checkpoints.
 */
final class IndexHorizon {
  private record Filled(long segment, long records) {}

  private final long maxRecords;
  private final ArrayDeque<Filled> filled = new ArrayDeque<>();
  private long filledRecords;
  private long openSegment;
  private long openRecords;
  private long segment;
  private boolean hasMoved;

  IndexHorizon(long maxRecords) {
    this.maxRecords = maxRecords;
  }

  /** Counts a record. The segment before its own always stays within the horizon. */
  void onRecord(long position) {
    if (LogOffset.segment(position) != openSegment) {
      filled.add(new Filled(openSegment, openRecords));
      filledRecords += openRecords;
      openSegment = LogOffset.segment(position);
      openRecords = 0;
      while (filledRecords > maxRecords && filled.size() > 1) {
        Filled oldest = filled.remove();
        filledRecords -= oldest.records();
        segment = oldest.segment() + 1;
        hasMoved = true;
      }
    }
    openRecords++;
  }

  /** Returns whether the horizon has moved since the last call. */
  boolean takeMove() {
    boolean moved = hasMoved;
    hasMoved = false;
    return moved;
  }

  /** Returns the oldest segment whose history is indexed. */
  long segment() {
    return segment;
  }
}
