package tessera.bench.report;

import java.util.Map;

/**
 * The servers' resource use over an interval, according to their own metrics.
 *
 * @param servers how many answered
 * @param cores their total CPU use
 * @param liveBytes the largest {@code tessera_live_bytes} of any one
 * @param perSecond the total rate of each of their counters
 */
public record Usage(int servers, double cores, long liveBytes, Map<String, Double> perSecond) {}
