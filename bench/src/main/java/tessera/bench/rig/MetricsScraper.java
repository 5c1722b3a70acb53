package tessera.bench.rig;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import tessera.bench.report.CounterLog;

/** Scrapes some servers in turn, rarely enough for one-core machines, into a {@link CounterLog}. */
public final class MetricsScraper implements AutoCloseable {
  private static final long PERIOD_MILLIS = 5_000;

  private final Admin admin;
  private final List<URI> servers;
  private final CounterLog log;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  public MetricsScraper(Admin admin, List<URI> servers, CounterLog log) {
    this.admin = admin;
    this.servers = servers;
    this.log = log;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the timer cancels its tasks.
  public void start() {
    for (int i = 0; i < servers.size(); i++) {
      long offset = PERIOD_MILLIS * i / servers.size();
      timer.scheduleAtFixedRate(
          new Source(servers.get(i))::scrape, offset, PERIOD_MILLIS, MILLISECONDS);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  /** One server, with at most one scrape in flight. */
  private final class Source {
    private final URI url;
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private Map<String, Double> last = Map.of();
    private double lastSeconds;

    Source(URI url) {
      this.url = url;
    }

    void scrape() {
      if (asking.isDone()) {
        asking =
            admin
                .get(url, "/metrics")
                .thenAccept(page -> page.map(Gauges::parse).ifPresent(this::onSample));
      }
    }

    private void onSample(Map<String, Double> now) {
      double nowSeconds = System.currentTimeMillis() / 1e3;
      if (!last.isEmpty()) {
        if (!Objects.equals(last.get(Gauges.STARTED), now.get(Gauges.STARTED))) {
          last = Map.of(); // The server was restarted, so its counters began again at zero.
          lastSeconds = Math.max(lastSeconds, now.getOrDefault(Gauges.STARTED, 0.0));
        }
        log.onServerSample(
            lastSeconds,
            nowSeconds,
            increase(now, Gauges.CPU),
            increase(now, "tessera_datagrams_sent_total"),
            increase(now, "tessera_views_installed_total"));
      }
      last = now;
      lastSeconds = nowSeconds;
    }

    /** Returns NaN for a missing metric, so that it is not mistaken for one that stayed at zero. */
    private double increase(Map<String, Double> now, String metric) {
      return now.getOrDefault(metric, Double.NaN) - last.getOrDefault(metric, 0.0);
    }
  }
}
