package tessera.bench.readers;

import java.net.URI;
import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import tessera.bench.rig.Admin;
import tessera.bench.rig.Gauges;

/**
 * The servers' own counts of the feed's work, at one moment. They cover all consumers of the fleet.
 */
record FeedTimes(Map<URI, Map<String, Double>> byServer) {
  /** Leaves out the servers that do not answer. */
  static CompletableFuture<FeedTimes> read(Admin admin, Collection<URI> servers) {
    var found = new ConcurrentHashMap<URI, Map<String, Double>>();
    return CompletableFuture.allOf(
            servers.stream()
                .map(
                    server ->
                        admin
                            .get(server, "/metrics")
                            .thenAccept(
                                page -> page.ifPresent(it -> found.put(server, Gauges.parse(it)))))
                .toArray(CompletableFuture[]::new))
        .thenApply(unused -> new FeedTimes(found));
  }

  /** Describes the mean page and the mean survey since then. */
  String since(FeedTimes before) {
    var sums = new HashMap<String, Double>();
    byServer.forEach(
        (server, now) ->
            before
                .byServer
                .getOrDefault(server, Map.of())
                .forEach(
                    (name, then) ->
                        sums.merge(name, now.getOrDefault(name, then) - then, Double::sum)));
    String pages = "changes_requests";
    String surveys = "board_surveys";
    return String.format(
        Locale.ROOT,
        "  a page waited %.0f ms for news, %.0f for its turn and %.0f for %.0f reads, of which %.1f"
            + " were late and %.1f failed at their relay; a survey took %.0f ms, and missed %.0f"
            + " boards; %d servers counted",
        mean(sums, "changes_heads_millis", pages),
        mean(sums, "changes_queue_millis", pages),
        mean(sums, "changes_read_millis", pages),
        mean(sums, "changes_reads", pages),
        mean(sums, "changes_late_reads", pages),
        mean(sums, "changes_unrelayed_reads", pages),
        mean(sums, "board_survey_millis", surveys),
        mean(sums, "board_survey_unheard", surveys),
        byServer.keySet().stream().filter(before.byServer::containsKey).count());
  }

  /** Gives NaN for servers that lack these metrics. */
  private static double mean(Map<String, Double> sums, String sum, String count) {
    return sums.getOrDefault("tessera_" + sum + "_total", Double.NaN)
        / sums.getOrDefault("tessera_" + count + "_total", Double.NaN);
  }
}
