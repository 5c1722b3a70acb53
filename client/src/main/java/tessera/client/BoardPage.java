package tessera.client;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Boards in the order of their ids, as they were up to five seconds ago.
 *
 * @param next what {@link BoardFilter#after(String)} takes for the next page, if one follows
 * @param unavailable the boards in this page's range whose servers did not answer
 */
public record BoardPage(
    List<BoardPage.Board> boards, Optional<String> next, List<String> unavailable) {
  /** One board. Its {@code bytes} are the memory that one replica takes. */
  public record Board(
      String board,
      String app,
      long seq,
      long bytes,
      Map<String, String> labels,
      boolean isDeleted) {}
}
