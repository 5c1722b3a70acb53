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
        "  a page waited %s ms for news, %s for its turn and %s for %s reads, of which %s were late"
            + " and %s bypassed their relay; a survey took %s ms, and missed %s boards; %d servers"
            + " counted",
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

  /** Gives a dash if nothing was counted. */
  private static String mean(Map<String, Double> sums, String sum, String count) {
    double total = sums.getOrDefault("tessera_" + sum + "_total", 0.0);
    double times = sums.getOrDefault("tessera_" + count + "_total", 0.0);
    return times > 0 ? String.valueOf(Math.round(total / times)) : "-";
  }
}
