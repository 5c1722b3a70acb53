package tessera.client;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The seqs that a session has handed out in an era, and that its board has since given to other
 * edits. The user may still hold one, as in an open form, so each counts as that era's until the
 * user has learned what it means now.
 *
 * @param era has the last of them
 * @param after the seq before the first
 */
record ReusedNumbers(SeenEra era, long after, Set<Long> renewed) {
  /** A number that is forgotten costs only one more rejection. */
  private static final int MAX_RENEWED = 4_096;

  /** Returns those of a board that has left an era for the next, or null if there are none. */
  static @Nullable ReusedNumbers after(@Nullable ReusedNumbers earlier, SeenEra left, String next) {
    long shared = left.sharedWith(next);
    if (left.seq <= shared) {
      return earlier;
    } else if (earlier == null) {
      return new ReusedNumbers(left, shared, new HashSet<>());
    }
    // The board tests a number against the era that shares less with it.
    String id = earlier.after < shared ? earlier.era.id : left.id;
    var both = new SeenEra(id, Math.max(left.seq, earlier.era.seq));
    return new ReusedNumbers(both, Math.min(shared, earlier.after), new HashSet<>());
  }

  boolean includes(long number) {
    return after < number && number <= era.seq && !renewed.contains(number);
  }

  void renew(long number) {
    if (includes(number)) {
      if (renewed.size() == MAX_RENEWED) {
        renewed.clear();
      }
      renewed.add(number);
    }
  }
}
