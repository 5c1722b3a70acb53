package tessera.bench.report;

/** What the machine allows: a sync, a round trip, and an edit's two round trips and one sync. */
public record LatencyFloor(
    LatencyHistogram sync, LatencyHistogram roundTrip, LatencyHistogram edit) {}
