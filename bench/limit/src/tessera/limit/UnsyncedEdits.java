package tessera.limit;

/** A queue of the edits that the log has not yet synced, in the log's order. */
final class UnsyncedEdits {
  private static final int CAPACITY = 2 * PendingEdits.SLOTS;

  private final int[] boards = new int[CAPACITY];
  private final int[] positions = new int[CAPACITY];
  private final long[] batches = new long[CAPACITY];
  private int oldest;
  private int firstUncommitted;
  private int end;

  void add(int board, int position) {
    boards[end] = board;
    positions[end] = position;
    end = next(end);
    if (end == oldest) {
      throw new IllegalStateException("the disk has fallen too far behind");
    }
  }

  boolean hasUncommitted() {
    return firstUncommitted != end;
  }

  void onCommitted(long batch) {
    for (; firstUncommitted != end; firstUncommitted = next(firstUncommitted)) {
      batches[firstUncommitted] = batch;
    }
  }

  boolean oldestIsIn(long syncedBatch) {
    return oldest != firstUncommitted && batches[oldest] <= syncedBatch;
  }

  int oldestBoard() {
    return boards[oldest];
  }

  int oldestPosition() {
    return positions[oldest];
  }

  void removeOldest() {
    oldest = next(oldest);
  }

  private static int next(int index) {
    return (index + 1) & (CAPACITY - 1);
  }
}
