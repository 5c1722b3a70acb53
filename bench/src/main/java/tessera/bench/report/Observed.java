package tessera.bench.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What was seen of the servers, and done to them, while the measured seconds lasted.
 *
 * @param usage of several load machines only the first measures it
 * @param processes if the servers are local
 * @param aftermath if a workload's fault had one victim
 */
public record Observed(
    @Nullable Usage usage,
    @Nullable Processes processes,
    Series series,
    List<Fault> faults,
    @Nullable Aftermath aftermath) {
  /**
   * What became of the victim's boards.
   *
   * @param sequencedBoards how many it had the token of, just before the first fault
   * @param sequencedReplicas the members of their views
   * @param followedBoardsInNewViews how many of its other boards ended in another view
   * @param wholeAgainSeconds from the last fault's end until it was a member of all its boards, and
   *     under a second behind on each; infinite if that was not seen
   */
  public record Aftermath(
      int sequencedBoards,
      int sequencedReplicas,
      int followedBoardsInNewViews,
      double wholeAgainSeconds) {}
}
