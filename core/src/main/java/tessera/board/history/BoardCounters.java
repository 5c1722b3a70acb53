package tessera.board.history;

import tessera.base.Counter;
import tessera.base.Metrics;

/** The metrics that all of a server's boards share. */
public record BoardCounters(
    Counter applied,
    Counter rejected,
    Counter appFailures,
    Counter partsStuck,
    Counter overloads,
    Counter historyMisses,
    Counter backlogOverflows,
    Counter reminders,
    Counter commitsLearned,
    Counter commitsResumed,
    Counter revocations,
    Counter holdsDropped,
    Counter holdsRestored,
    Counter fencesAbandoned,
    Counter readsBehindHolds,
    Counter doubts,
    Counter inDoubt,
    Counter multiBoardOpen,
    Counter remembered,
    Counter forgotten) {
  public static BoardCounters in(Metrics metrics) {
    return new BoardCounters(
        metrics.counter("edits_applied_total", "Edits that this server's replicas applied."),
        metrics.counter("edits_rejected_total", "Attempts that they answered with a rejection."),
        metrics.counter("app_failures_total", "Messages on which an application threw."),
        metrics.counter(
            "parts_stuck_total",
            "Committed parts that an app failed to apply, leaving their board in doubt."),
        metrics.counter("board_overloads_total", "Requests that a board refused for lack of room."),
        metrics.counter("history_misses_total", "Reads of history that was no longer kept."),
        metrics.counter(
            "watch_backlog_overflows_total",
            "Catch-ups that the board outran, ending in a snapshot."),
        metrics.counter(
            "votes_repeated_total", "Reminders sent to the deciders of multi-board edits."),
        metrics.counter(
            "commits_learned_total", "Commits that a voter heard of only by reminding."),
        metrics.counter(
            "commits_resumed_total", "Resends that found their edit committed but unfinished."),
        metrics.counter(
            "revocations_total",
            "Questions to voters about decisions that a loss found unratified."),
        metrics.counter("holds_dropped_total", "Holds that a reminder found to be unwanted."),
        metrics.counter("holds_restored_total", "Holds that were made again from a snapshot."),
        metrics.counter("fences_abandoned_total", "Reads of several boards whose reader vanished."),
        metrics.counter("reads_behind_holds_total", "Default reads that had to wait for a hold."),
        metrics.counter(
            "doubts_total", "Times that a replica came to be in doubt about a multi-board edit."),
        metrics.counter("replicas_in_doubt", "Replicas that are so now."),
        metrics.counter(
            "multi_board_open",
            "Holds, receipts and commits of multi-board edits that are not finished."),
        metrics.counter(
            "remembered_outcomes",
            "Outcomes and clients that this server's replicas remember, to apply edits once."),
        metrics.counter(
            "outcomes_forgotten_total", "Outcomes that expired with their silent clients."));
  }
}
