package tessera.client;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** One era of a board, with the highest seq that a session has seen in it. */
final class SeenEra {
  /** The id of a board that starts at 0, until its first loss or restore. */
  static final String FIRST = "0";

  /** A loss or a restore makes seq jump by at least this much, unless it uses numbers again. */
  static final long LEAST_JUMP = 1 << 20;

  /** A seq beyond all that any era has. */
  static final long WHOLE = 1L << 53;

  private static final Pattern START = Pattern.compile("\\.[0-9]{1,18}-[0-9a-f]+");

  final String id;
  long seq;

  SeenEra(String id, long seq) {
    this.id = id;
    this.seq = seq;
  }

  /**
   * Whether the other era led to this one, so that a lagging server may still show it. An id names
   * only the latest eras, each after a dot.
   */
  boolean follows(String other) {
    int last = other.lastIndexOf('.');
    return last < 0 ? id.startsWith(other) : id.contains(other.substring(last));
  }

  /** Returns the last seq that means the same edit in the other era. */
  long sharedWith(String other) {
    List<String> own = startsIn(id);
    List<String> others = startsIn(other);
    int common = own.size() - 1;
    while (common >= 0 && !others.contains(own.get(common))) {
      common--;
    }
    int commonThere = common < 0 ? -1 : others.indexOf(own.get(common));
    return Math.min(endOf(own, common), endOf(others, commonThere));
  }

  /** An id lists the eras that led to it, each as its first seq and a random part. */
  private static List<String> startsIn(String id) {
    return START.matcher(id).results().map(MatchResult::group).toList();
  }

  private static long endOf(List<String> starts, int index) {
    if (index + 1 == starts.size()) {
      return Long.MAX_VALUE;
    }
    String next = starts.get(index + 1);
    return Long.parseLong(next, 1, next.indexOf('-'), 10) - 1;
  }

  /** Returns the JSON by which an edit says where its versions come from. */
  String toJson() {
    return "\"" + id + '@' + seq + '"';
  }
}
