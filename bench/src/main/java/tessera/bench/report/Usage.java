package tessera.bench.report;

import java.util.Map;

/**
 * What the servers used over a stretch of time.
 *
 * @param servers how many answered
 * @param cores their CPU, together
 * @param liveBytes the largest {@code tessera_live_bytes} of any one
 * @param residentBytes the most that any one has had resident, or 0 if they are not local
 * @param perSecond the growth of each of their counters, together
 */
public record Usage(
    int servers, double cores, long liveBytes, long residentBytes, Map<String, Double> perSecond) {}
