package tessera.base.migration;

import java.util.ArrayDeque;

/**
 * Bounds the records that a start indexes. A log of disk format 10 holds gigabytes of history,
 * which would overfill a small heap. The release that wrote it served only a quarter as many
 * records as are indexed here, so what lies before the horizon had left the history already.
 * Records after a checkpoint are always indexed.
 */
public final class IndexHorizon {
  private record Start(long segment, long recordsBefore) {}

  private final long maxRecords;
  private final ArrayDeque<Start> within = new ArrayDeque<>();
  private long records;

  public IndexHorizon(long maxRecords) {
    this.maxRecords = maxRecords;
  }

  /** Counts a record, and returns whether that has moved the horizon. */
  public boolean add(long segment) {
    if (within.isEmpty() || within.getLast().segment() != segment) {
      within.add(new Start(segment, records));
    }
    boolean moves = ++records - within.getFirst().recordsBefore() > maxRecords && within.size() > 2;
    if (moves) {
      within.removeFirst();
    }
    return moves;
  }

  /** Returns the oldest segment whose records are all indexed. */
  public long segment() {
    return within.getFirst().segment();
  }
}
