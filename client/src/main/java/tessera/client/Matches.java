package tessera.client;

import java.util.List;

/**
 * What a search has found.
 *
 * @param isSettled if so, a ship that moved at most once meanwhile is shown once
 * @param isTruncated whether there were more than the 200 matches that are given
 * @param unavailable the boards that could not be searched
 */
public record Matches(
    List<Matches.Match> matches, boolean isSettled, boolean isTruncated, List<String> unavailable) {
  /** One call as JSON, as the board had it at that {@code seq}. */
  public record Match(String board, long seq, String call) {}
}
