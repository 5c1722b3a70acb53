package tessera.limit;

import java.util.HashMap;
import java.util.Map;

/**
 * The table that makes edits apply exactly once. It has a row of one cache line for each client of
 * each board: a 128-bit key, the client's settled number, and five pairs of an edit's number and
 * its seq. Further pairs go to a map.
 */
final class Outcomes {
  static final long UNKNOWN = 0;
  static final long SETTLED = -1;

  private static final int ROWS = 1 << 17;
  private static final int ROW_WORDS = 8;
  private static final int SETTLED_WORD = 2;
  private static final int FIRST_PAIR = 3;

  private record Overflow(int row, long number) {}

  private final long[] words = new long[ROWS * ROW_WORDS];
  private final Map<Overflow, Long> overflow = new HashMap<>();

  /** Finds or makes the row of the client whose name is that range of bytes. */
  int row(int board, byte[] bytes, int nameAt, int nameLength) {
    long high = Hash.of(bytes, nameAt, nameLength, board * 999L) | 1;
    long low = Hash.of(bytes, nameAt, nameLength, ~board);
    int rowStarts = words.length - ROW_WORDS;
    int row = (int) low * ROW_WORDS & rowStarts;
    while (words[row] != 0 && (words[row] != high || words[row + 1] != low)) {
      row = (row + ROW_WORDS) & rowStarts;
    }
    words[row] = high;
    words[row + 1] = low;
    return row;
  }

  /** Returns the seq that the edit already has, or {@link #UNKNOWN}, or {@link #SETTLED}. */
  long recall(int row, long number, long settled) {
    if (number <= words[row + SETTLED_WORD]) {
      return SETTLED;
    }
    words[row + SETTLED_WORD] = Math.max(words[row + SETTLED_WORD], settled);
    for (int pair = row + FIRST_PAIR; pair < row + ROW_WORDS; pair++) {
      if (words[pair] >>> Integer.SIZE == number) {
        return (int) words[pair];
      }
    }
    return overflow.isEmpty() ? UNKNOWN : overflow.getOrDefault(new Overflow(row, number), UNKNOWN);
  }

  void remember(int row, long number, long seq) {
    for (int pair = row + FIRST_PAIR; pair < row + ROW_WORDS; pair++) {
      if (words[pair] >>> Integer.SIZE <= words[row + SETTLED_WORD]) {
        words[pair] = number << Integer.SIZE | seq;
        return;
      }
    }
    overflow.put(new Overflow(row, number), seq);
  }
}
