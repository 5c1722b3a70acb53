package tessera.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.stream.DoubleStream;

/**
 * Time series of each server's metrics, with a gauge's value or a counter's increase for each
 * measured second. A second in which a server did not answer is NaN.
 */
public final class Series {
  /** How many of the crowd boards' ordering tokens a server holds, as inferred from answers. */
  public static final String CROWD_TOKENS = "crowd_tokens";

  @JsonProperty private Map<String, Map<String, double[]>> metrics = new TreeMap<>();

  public synchronized void put(String metric, String server, int second, double value) {
    Map<String, double[]> servers = metrics.computeIfAbsent(metric, unused -> new TreeMap<>());
    double[] values = servers.getOrDefault(server, new double[0]);
    if (second >= values.length) {
      int known = values.length;
      values = Arrays.copyOf(values, second + 1);
      Arrays.fill(values, known, second, Double.NaN);
      servers.put(server, values);
    }
    values[second] = value;
  }

  /** Returns the mean over all seconds so far. */
  public synchronized OptionalDouble mean(String metric, String server) {
    return between(of(metric).getOrDefault(server, new double[0]), 0, Integer.MAX_VALUE).average();
  }

  /** Returns the mean of a metric for each server, and for each of its labels if it has any. */
  synchronized DoubleStream means(String metric) {
    return metrics.entrySet().stream()
        .filter(labelled -> withoutLabels(labelled.getKey()).equals(metric))
        .flatMap(labelled -> labelled.getValue().values().stream())
        .flatMapToDouble(values -> between(values, 0, values.length).average().stream());
  }

  public static String withoutLabels(String metric) {
    int brace = metric.indexOf('{');
    return brace < 0 ? metric : metric.substring(0, brace);
  }

  synchronized Map<String, double[]> of(String metric) {
    return new TreeMap<>(metrics.getOrDefault(metric, Map.of()));
  }

  /**
   * Sums over all servers. Returns NaN if there is no data, so that a missing metric is not
   * mistaken for 0.
   */
  double sum(String metric, int from, int to) {
    return all(metric, from, to).reduce(Double::sum).orElse(Double.NaN);
  }

  double max(String metric, int from, int to) {
    return all(metric, from, to).max().orElse(Double.NaN);
  }

  static DoubleStream between(double[] values, int from, int to) {
    return Arrays.stream(values).skip(from).limit(Math.max(0, to - from)).filter(Double::isFinite);
  }

  private DoubleStream all(String metric, int from, int to) {
    return of(metric).values().stream().flatMapToDouble(values -> between(values, from, to));
  }
}
