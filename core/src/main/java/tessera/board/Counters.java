package tessera.board;

import tessera.base.Counter;
import tessera.base.Metrics;

/** What all of a server's boards count together. */
record Counters(
    Counter applied,
    Counter rejected,
    Counter appFailures,
    Counter overloads,
    Counter historyMisses,
    Counter backlogOverflows,
    Counter reminders,
    Counter commitsResumed,
    Counter doubts) {
  static Counters in(Metrics metrics) {
    return new Counters(
        metrics.counter("edits_applied_total", "Edits that this server's replicas applied."),
        metrics.counter("edits_rejected_total", "Attempts that they answered with a rejection."),
        metrics.counter("app_failures_total", "Messages on which an application threw."),
        metrics.counter("board_overloads_total", "Requests that a board refused for lack of room."),
        metrics.counter("history_misses_total", "Reads of history that was no longer kept."),
        metrics.counter(
            "watch_backlog_overflows_total",
            "Catch-ups that the board outran, ending in a snapshot."),
        metrics.counter(
            "votes_repeated_total", "Reminders sent to the deciders of multi-board edits."),
        metrics.counter(
            "commits_resumed_total", "Resends that found their edit committed but unfinished."),
        metrics.counter(
            "doubts_total", "Times that a replica came to be in doubt about a multi-board edit."));
  }
}
