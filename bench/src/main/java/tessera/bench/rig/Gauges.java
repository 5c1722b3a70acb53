package tessera.bench.rig;

import java.net.URI;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tessera.bench.report.Usage;

/** What the servers use over a stretch of time, by their {@code /metrics}. */
public final class Gauges {
  private static final String CPU = "process_cpu_seconds_total";
  private static final String STARTED = "process_start_time_seconds";
  private static final String LIVE = "tessera_live_bytes";

  private final Admin admin;
  private final Collection<URI> servers;
  private final Map<URI, Map<String, Double>> latest = new HashMap<>();
  private final Map<String, Double> increases = new TreeMap<>();
  private final long startNanos = System.nanoTime();
  private long liveBytes;

  /** Starts measuring. */
  public Gauges(Admin admin, Collection<URI> servers) {
    this.admin = admin;
    this.servers = servers;
    sample();
  }

  /** Does not wait. A killed server's use since its last sample is lost, so call it often. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void sample() {
    askAll();
  }

  /** Stops measuring. */
  public CompletableFuture<Usage> finish(long residentBytes) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    return askAll().thenApply(answered -> usage(seconds, residentBytes));
  }

  private synchronized Usage usage(double seconds, long residentBytes) {
    var perSecond = new TreeMap<String, Double>();
    increases.forEach((name, increase) -> perSecond.put(name, increase / seconds));
    return new Usage(
        latest.size(), perSecond.getOrDefault(CPU, 0.0), liveBytes, residentBytes, perSecond);
  }

  private CompletableFuture<Void> askAll() {
    return CompletableFuture.allOf(
        servers.stream()
            .map(
                server ->
                    admin
                        .get(server, "/metrics")
                        .thenAccept(text -> text.ifPresent(page -> onSample(server, parse(page)))))
            .toArray(CompletableFuture<?>[]::new));
  }

  private synchronized void onSample(URI server, Map<String, Double> now) {
    liveBytes = Math.max(liveBytes, now.getOrDefault(LIVE, 0.0).longValue());
    Map<String, Double> before = latest.put(server, now);
    if (before != null) {
      Map<String, Double> base =
          Objects.equals(before.get(STARTED), now.get(STARTED)) ? before : Map.of();
      now.forEach(
          (name, value) -> {
            if (name.endsWith("_total")) {
              increases.merge(name, value - base.getOrDefault(name, 0.0), Double::sum);
            }
          });
    }
  }

  private static Map<String, Double> parse(String page) {
    var values = new HashMap<String, Double>();
    page.lines()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .forEach(
            line -> {
              int space = line.lastIndexOf(' ');
              values.put(line.substring(0, space), Double.parseDouble(line.substring(space + 1)));
            });
    return values;
  }
}
