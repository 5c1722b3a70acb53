package tessera.base;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The registry of one server's metrics. Names follow the Prometheus conventions, without the {@code
 * tessera_} prefix. A metric whose name ends in {@code _total} only increases. All values are read
 * in one turn of the event loop, so reading one must not take longer as the number of groups grows.
 */
public final class Metrics {
  /** A metric and the function that reads its value. */
  public record Metric(String name, String help, LongSupplier value) {}

  /** A histogram and its description. */
  public record Distribution(String name, String help, DurationHistogram histogram) {}

  private final Map<String, Distribution> distributions = new TreeMap<>();
  private final Map<String, Metric> byName = new TreeMap<>();
  private final Map<String, Counter> counters = new HashMap<>();

  /** Returns the counter with this name, creating it on first use. */
  public Counter counter(String name, String help) {
    return counters.computeIfAbsent(
        name,
        unused -> {
          var counter = new Counter();
          gauge(name, help, counter::value);
          return counter;
        });
  }

  public void gauge(String name, String help, LongSupplier value) {
    byName.put(name, new Metric(name, help, value));
  }

  /** Returns the histogram with this name, creating it on first use. */
  public DurationHistogram histogram(String name, String help) {
    return distributions
        .computeIfAbsent(name, unused -> new Distribution(name, help, new DurationHistogram()))
        .histogram();
  }

  public Collection<Distribution> distributions() {
    return Collections.unmodifiableCollection(distributions.values());
  }

  public long value(String name) {
    return requireNonNull(byName.get(name), name).value().getAsLong();
  }

  public Collection<Metric> all() {
    return Collections.unmodifiableCollection(byName.values());
  }
}
