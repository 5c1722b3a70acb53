package tessera.catalog;

import tessera.base.Counter;
import tessera.base.Metrics;

/** Where the time of the feed's requests goes. {@code tessera bench read} prints these. */
record FeedMetrics(
    Counter requests,
    Counter headsMillis,
    Counter queueMillis,
    Counter readMillis,
    Counter reads,
    Counter lateReads,
    Counter unrelayedReads) {
  static FeedMetrics in(Metrics all) {
    return new FeedMetrics(
        all.counter("changes_requests_total", "Requests for the feed that were served."),
        all.counter("changes_heads_millis_total", "Their wait for a survey that shows news."),
        all.counter("changes_queue_millis_total", "Their wait for other consumers' pages."),
        all.counter("changes_read_millis_total", "Their wait for the boards."),
        all.counter("changes_reads_total", "Their reads of a board."),
        all.counter("changes_late_reads_total", "Reads that a page did not wait for."),
        all.counter("changes_unrelayed_reads_total", "Reads that a relay could not serve."));
  }
}
