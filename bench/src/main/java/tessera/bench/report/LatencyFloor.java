package tessera.bench.report;

/**
 * The machine's baseline latencies: a sync, a round trip, and the two round trips and one sync that
 * an edit needs.
 */
public record LatencyFloor(
    LatencyHistogram sync, LatencyHistogram roundTrip, LatencyHistogram edit) {}
