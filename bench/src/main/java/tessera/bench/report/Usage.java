package tessera.bench.report;

import java.util.Map;

/**
 * What the servers used over a stretch of time, by their own account.
 *
 * @param servers how many answered
 * @param cores their CPU, together
 * @param liveBytes the largest {@code tessera_live_bytes} of any one
 * @param perSecond the growth of each of their counters, together
 */
public record Usage(int servers, double cores, long liveBytes, Map<String, Double> perSecond) {}
