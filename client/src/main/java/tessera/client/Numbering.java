package tessera.client;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Numbers a session's edits, and knows which of them may yet be resent.
 *
 * <p>Each board keeps its own settled mark. One mark for the session would stand still while any
 * board is down, and the healthy boards would have to remember every outcome.
 */
final class Numbering {
  /** For each board, the numbers that may yet be resent, lowest first. No set is empty. */
  private final Map<String, Set<Long>> unsettled = new HashMap<>();

  private long lastN;

  long next(List<String> boards) {
    lastN++;
    for (String board : boards) {
      unsettled.computeIfAbsent(board, unused -> new LinkedHashSet<>()).add(lastN);
    }
    return lastN;
  }

  boolean isOpen(String board, long n) {
    return unsettled.getOrDefault(board, Set.of()).contains(n);
  }

  void settle(List<String> boards, long n) {
    for (String board : boards) {
      Set<Long> open = unsettled.get(board);
      if (open != null && open.remove(n) && open.isEmpty()) {
        unsettled.remove(board);
      }
    }
  }

  /** Returns the mark for an open edit. All of its boards get it, so it is the least of theirs. */
  long settled(List<String> boards) {
    long lowest = lastN;
    for (String board : boards) {
      lowest = Math.min(lowest, requireNonNull(unsettled.get(board)).iterator().next());
    }
    return lowest - 1;
  }
}
