package tessera.client;

import java.util.HashMap;
import java.util.Map;

/**
 * Which page of the boards to list.
 *
 * @param match a glob of ids, in which {@code *} matches anything
 * @param labels a board must have all of these
 * @param after the {@link BoardPage#next} of the page before, or empty
 */
public record BoardFilter(
    String match, Map<String, String> labels, boolean includesDeleted, String after, int limit) {
  public BoardFilter {
    labels = Map.copyOf(labels);
  }

  /** Selects the first thousand boards that match and are not deleted. */
  public static BoardFilter matching(String glob) {
    return new BoardFilter(glob, Map.of(), false, "", 1_000);
  }

  public BoardFilter withLabel(String name, String value) {
    var more = new HashMap<>(labels);
    more.put(name, value);
    return new BoardFilter(match, more, includesDeleted, after, limit);
  }

  public BoardFilter withDeleted() {
    return new BoardFilter(match, labels, true, after, limit);
  }

  public BoardFilter after(String board) {
    return new BoardFilter(match, labels, includesDeleted, board, limit);
  }
}
