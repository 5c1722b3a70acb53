package tessera.api;

import java.util.List;
import java.util.Map;

/**
 * A multi-board edit that a loss has left on some of its boards and not on others. This record
 * matches the API's JSON field for field.
 *
 * @param appliedOn the boards that have it, each with the edit's {@code seq} there
 * @param missingFrom the boards that lack it, and hold nothing that could still apply it
 * @param unknownOn its other boards, which did not tell, are deleted, or have yet to decide
 */
public record HalfMove(
    String subject,
    String client,
    long n,
    Map<String, Long> appliedOn,
    List<String> missingFrom,
    List<String> unknownOn) {
  /** A board for which a list of half moves may be incomplete. The reason is for people. */
  public record Unchecked(String board, String reason) {}
}
