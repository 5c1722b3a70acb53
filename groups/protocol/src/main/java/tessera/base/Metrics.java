package tessera.base;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The catalogue of one server's figures. Names are Prometheus's without the {@code tessera_}
 * prefix; one that ends in {@code _total} only grows.
 */
public final class Metrics {
  /** One figure, and how to read it. */
  public record Metric(String name, String help, LongSupplier value) {}

  private final Map<String, Metric> byName = new TreeMap<>();
  private final Map<String, Counter> counters = new HashMap<>();

  /** The counter of this name, made at its first mention. */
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
