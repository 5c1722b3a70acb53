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
 * tessera_} prefix. A metric whose name ends in {@code _total} only increases.
 */
public final class Metrics {
  /** A metric and the function that reads its value. */
  public record Metric(String name, String help, LongSupplier value) {}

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

  public long value(String name) {
    return requireNonNull(byName.get(name), name).value().getAsLong();
  }

  public Collection<Metric> all() {
    return Collections.unmodifiableCollection(byName.values());
  }
}
