package tessera.board.machine;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Some outcomes of one client, as the rows of one array, sorted by {@code n}. A client counts
 * upwards, so rows are added at or near the end and removed from the front. A client that settles
 * as it goes reuses two rows indefinitely, and creates no garbage.
 */
final class OutcomeRows {
  // The columns.
  static final int N = 0;
  static final int SEQ = 1;
  static final int LATEST_AT = 2;
  static final int TICK = 3;
  static final int WIDTH = 4;

  /** It lies outside {@link #WIDTH}, as it does not resemble the one in the row before. */
  static final int FINGERPRINT = WIDTH;

  /** A checksum of the row's {@code n}, answer and fingerprint. It is in memory only. */
  private static final int CHECK = WIDTH + 1;

  private static final int STRIDE = WIDTH + 2;

  private static final int MIN_ROWS = 2;

  private long[] cells = new long[MIN_ROWS * STRIDE];

  /**
   * By row, the encoded answers that are more than a {@code seq}. It may be null if there is none.
   */
  private byte @Nullable [] @Nullable [] others;

  private int start;
  private int end;

  int size() {
    return end - start;
  }

  /** Reads the last row, and the place of the next. */
  int prefetchLast() {
    return (int)
        (cells[Math.max(0, end - 1) * STRIDE]
            + cells[Math.min((end + 1) * STRIDE, cells.length) - 1]);
  }

  long get(int row, int column) {
    return cells[(start + row) * STRIDE + column];
  }

  void set(int row, int column, long value) {
    cells[(start + row) * STRIDE + column] = value;
  }

  byte @Nullable [] otherAt(int row) {
    return others == null ? null : others[start + row];
  }

  /** Returns the row of this edit, or -1. */
  int rowOf(long n) {
    int row = firstRowFrom(n);
    return row < size() && get(row, N) == n ? row : -1;
  }

  void add(long n, long seq, byte @Nullable [] other, long fingerprint, long atMillis, long tick) {
    if (end == capacity()) {
      makeRoom();
    }
    int row = firstRowFrom(n);
    if (row < size()) {
      move(start + row, start + row + 1, size() - row);
    }
    end++;
    set(row, N, n);
    set(row, SEQ, seq);
    set(row, LATEST_AT, atMillis);
    set(row, TICK, tick);
    set(row, FINGERPRINT, fingerprint);
    if (others == null && other != null) {
      others = new byte[capacity()][];
    }
    if (others != null) {
      others[start + row] = other;
    }
    set(row, CHECK, checkOf(row));
  }

  /** A row that was not sound stays so. The answer must be of the same kind as before. */
  void replaceAnswer(int row, long seq, byte @Nullable [] other) {
    long error = get(row, CHECK) - checkOf(row);
    set(row, SEQ, seq);
    if (others != null) {
      others[start + row] = other;
    }
    set(row, CHECK, checkOf(row) + error);
  }

  void removeFirst(int count) {
    clearOthers(start, start + count);
    start += count;
    shrinkIfSparse();
  }

  /** Asks about each row once, in order. */
  void removeIf(IntPredicate isUnwanted) {
    int kept = 0;
    for (int row = 0; row < size(); row++) {
      if (!isUnwanted.test(row)) {
        move(start + row, start + kept, kept == row ? 0 : 1);
        kept++;
      }
    }
    clearOthers(start + kept, end);
    end = start + kept;
    shrinkIfSparse();
  }

  /** Moves the upper half of the rows to a new instance. */
  OutcomeRows split() {
    var upper = new OutcomeRows();
    int half = size() / 2;
    for (int row = half; row < size(); row++) {
      upper.add(
          get(row, N),
          get(row, SEQ),
          otherAt(row),
          get(row, FINGERPRINT),
          get(row, LATEST_AT),
          get(row, TICK));
      upper.set(row - half, CHECK, get(row, CHECK));
    }
    end = start + half;
    resize(half);
    return upper;
  }

  int firstRowFrom(long n) {
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = probe(low, high);
      if (get(middle, N) < n) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns whether every row that the search for this edit meets is as it was written. The search
   * then ends where it would if no bit had flipped, and finds the right answer there.
   */
  boolean isSoundFor(long n) {
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = probe(low, high);
      if (get(middle, CHECK) != checkOf(middle)) {
        return false;
      } else if (get(middle, N) < n) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return true;
  }

  /** A search begins at the last row, since nearly every edit comes after it. */
  private int probe(int low, int high) {
    return high == size() ? high - 1 : (low + high) >>> 1;
  }

  private long checkOf(int row) {
    return Digests.of(
        get(row, N), get(row, SEQ), Arrays.hashCode(otherAt(row)) + get(row, FINGERPRINT));
  }

  private int capacity() {
    return cells.length / STRIDE;
  }

  private void makeRoom() {
    int size = size();
    if (start < size) {
      resize(2 * size);
    } else {
      move(start, 0, size);
      clearOthers(size, end);
      start = 0;
      end = size;
      if (size == 1 && otherAt(0) == null) {
        others = null;
      }
    }
  }

  private void shrinkIfSparse() {
    if (capacity() > 4 * Math.max(MIN_ROWS, size())) {
      resize(2 * size());
    }
  }

  private void move(int from, int to, int count) {
    System.arraycopy(cells, from * STRIDE, cells, to * STRIDE, count * STRIDE);
    if (others != null) {
      System.arraycopy(others, from, others, to, count);
    }
  }

  private void clearOthers(int from, int to) {
    if (others != null) {
      Arrays.fill(others, from, to, null);
    }
  }

  private void resize(int rows) {
    int limit = start + Math.max(MIN_ROWS, rows);
    cells = Arrays.copyOfRange(cells, start * STRIDE, limit * STRIDE);
    others = others == null ? null : Arrays.copyOfRange(others, start, limit);
    end -= start;
    start = 0;
  }
}
