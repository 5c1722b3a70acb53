package tessera.api;

import java.util.List;

/**
 * The edits that a board's survivors have logged beyond the last position which they know to be
 * safe. The lost servers may have confirmed each of them, or rejected it.
 *
 * @param unlisted at most this many more had no room in the list, or could not be read
 */
public record UnsureEdits(String board, List<UnsureEdits.Edit> edits, int unlisted) {
  /** An edit's name, and the beginning of its operations. */
  public record Edit(String subject, String client, long n, String ops) {}

  public int count() {
    return edits.size() + unlisted;
  }

  /** Joins the lists of several survivors, whose logs may end at different places. */
  public static UnsureEdits ofAll(String board, List<UnsureEdits> lists) {
    return new UnsureEdits(
        board,
        lists.stream().flatMap(list -> list.edits().stream()).distinct().toList(),
        lists.stream().mapToInt(UnsureEdits::unlisted).max().orElse(0));
  }
}
