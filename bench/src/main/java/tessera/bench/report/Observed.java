package tessera.bench.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The observations of the servers, and the faults injected, during the measured period.
 *
 * @param usage measured only by the first of several load machines
 * @param processes present if the servers are local
 * @param aftermath present if the workload's fault targeted one server
 */
public record Observed(
    @Nullable Usage usage,
    @Nullable Processes processes,
    Series series,
    List<Fault> faults,
    @Nullable Aftermath aftermath) {
  /**
   * The effect of a fault on the targeted server's boards.
   *
   * @param sequencedBoards how many boards it sequenced just before the first fault
   * @param sequencedReplicas the total number of members in those boards' views
   * @param followedBoardsInNewViews how many of its other boards ended in a different view
   * @param wholeAgainSeconds the time from the end of the last fault until it was a member of all
   *     its boards and less than a second behind on each; infinite if that was not observed
   */
  public record Aftermath(
      int sequencedBoards,
      int sequencedReplicas,
      int followedBoardsInNewViews,
      double wholeAgainSeconds) {}
}
