package tessera.bench.rig;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tessera.bench.report.Series;
import tessera.bench.report.Usage;

/** Measures the servers' resource use over an interval by scraping their {@code /metrics}. */
public final class Gauges {
  static final String CPU = "process_cpu_seconds_total";
  static final String STARTED = "process_start_time_seconds";
  private static final String LIVE = "tessera_live_bytes";

  private final Admin admin;
  private final List<Source> sources = new ArrayList<>();
  private final Series series;
  private final Map<String, Double> increases = new TreeMap<>();
  private final long startNanos = System.nanoTime();
  private long liveBytes;

  /** One server, and its latest sample. */
  private static final class Source {
    final String name;
    final URI url;
    CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    Map<String, Double> values = Map.of();
    double atSeconds;

    Source(String name, URI url) {
      this.name = name;
      this.url = url;
    }
  }

  /** Starts measuring, and fills {@code series} from its second 0. */
  public Gauges(Admin admin, Map<String, URI> servers, Series series) {
    this.admin = admin;
    this.series = series;
    servers.forEach((name, url) -> sources.add(new Source(name, url)));
    sample();
  }

  /**
   * Starts a scrape without waiting. Call it often, because a killed server's use since its last
   * sample is lost.
   */
  public void sample() {
    for (Source source : sources) {
      if (source.asking.isDone()) {
        source.asking = ask(source);
      }
    }
  }

  /** Stops measuring. */
  public CompletableFuture<Usage> finish() {
    double seconds = elapsedSeconds();
    return CompletableFuture.allOf(
            sources.stream()
                .map(source -> source.asking.thenCompose(earlier -> ask(source)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(answered -> usage(seconds));
  }

  private synchronized Usage usage(double seconds) {
    var perSecond = new TreeMap<String, Double>();
    increases.forEach((name, increase) -> perSecond.put(name, increase / seconds));
    int answered = (int) sources.stream().filter(source -> !source.values.isEmpty()).count();
    return new Usage(answered, perSecond.getOrDefault(CPU, 0.0), liveBytes, perSecond);
  }

  private CompletableFuture<?> ask(Source source) {
    return admin
        .get(source.url, "/metrics")
        .thenAccept(text -> text.ifPresent(page -> onSample(source, parse(page))));
  }

  /**
   * Records a sample. If it is late, each counter's increase is spread over the seconds that it
   * covers.
   */
  private synchronized void onSample(Source source, Map<String, Double> now) {
    double nowSeconds = elapsedSeconds();
    int from = (int) Math.round(source.atSeconds);
    int to = (int) Math.round(nowSeconds);
    liveBytes = Math.max(liveBytes, now.getOrDefault(LIVE, 0.0).longValue());
    if (!source.values.isEmpty()) {
      if (to == from && to > 0) {
        return; // Too soon for a rate. The next sample covers this one.
      }
      Map<String, Double> base =
          Objects.equals(source.values.get(STARTED), now.get(STARTED)) ? source.values : Map.of();
      now.forEach(
          (name, value) -> {
            String metric = Series.withoutLabels(name);
            if (metric.endsWith("_total")) {
              double increase = value - base.getOrDefault(name, 0.0);
              increases.merge(metric, increase, Double::sum);
              for (int second = from; second < to; second++) {
                double rate = increase / (nowSeconds - source.atSeconds);
                series.put(shortName(name), source.name, second, rate);
              }
            } else if (to > 0) {
              series.put(shortName(name), source.name, to - 1, value);
            }
          });
    }
    source.values = now;
    source.atSeconds = nowSeconds;
  }

  private double elapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static String shortName(String metric) {
    return metric.substring(metric.indexOf('_') + 1);
  }

  /** Leaves out the buckets of histograms, which would crowd the recorded series. */
  public static Map<String, Double> parse(String page) {
    var values = new HashMap<String, Double>();
    page.lines()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .filter(line -> !line.contains("_bucket{"))
        .forEach(
            line -> {
              int space = line.lastIndexOf(' ');
              values.put(line.substring(0, space), Double.parseDouble(line.substring(space + 1)));
            });
    return values;
  }
}
