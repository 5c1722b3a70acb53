package tessera.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.stream.DoubleStream;

/**
 * Each server's metrics in each measured second: a gauge's value, or a counter's growth. Seconds in
 * which a server said nothing are not numbers.
 */
public final class Series {
  /** The tokens of the crowd's boards that a server holds, as the answers tell. */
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

  /** Of all the seconds so far. */
  public synchronized OptionalDouble mean(String metric, String server) {
    return between(of(metric).getOrDefault(server, new double[0]), 0, Integer.MAX_VALUE).average();
  }

  synchronized Map<String, double[]> of(String metric) {
    return new TreeMap<>(metrics.getOrDefault(metric, Map.of()));
  }

  /** Over all servers. Not a number if nothing is known: an absent metric must not pass for 0. */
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
