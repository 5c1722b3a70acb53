package tessera.client;

import java.util.List;

/**
 * A page of a {@link Feed}. A consumer that stores the cursor in one transaction with the events
 * misses and repeats nothing, unless an event says so. Only each board's events are ordered.
 *
 * @param behind how many edits remain
 * @param unavailable the boards that did not answer, and may have news even if the page is empty
 */
public record Changes(
    List<Changes.Change> events, String cursor, long behind, List<String> unavailable) {
  /** One event. */
  public sealed interface Change {
    String board();
  }

  /**
   * A state, which replaces the consumer's copy.
   *
   * @param reason {@code created} for the board's first, or else {@code start}, {@code gone} or
   *     {@code jump}. After the last two, edits may be missing
   */
  public record State(String board, String reason, String app, long seq, String hash, String state)
      implements Change {}

  /** The board's next edit. */
  public record Edited(Event.Applied edit) implements Change {
    @Override
    public String board() {
      return edit.board();
    }
  }

  /** The board is deleted, or is back. */
  public record Deleted(String board, boolean isDeleted) implements Change {}

  /** The board was erased, with any edits that the consumer had not read. */
  public record Purged(String board) implements Change {}
}
