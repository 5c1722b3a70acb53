package tessera.base;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The registry of one node's metrics. Names follow the Prometheus conventions, without the {@code
 * tessera_} prefix. A metric whose name ends in {@code _total} only increases. All values are read
 * in one turn of the event loop, so reading one must not take longer as the number of groups grows.
 */
public final class Metrics {
  /** How the values of a server's lanes make that of the server. */
  public enum Merge {
    SUM,
    MAX,
    MIN,
    /** A server counts once, however many lanes count it. */
    SERVERS,
    /** A sum whose terms are exported, with a label for the lane. */
    BY_LANE
  }

  /** A metric and the function that reads its value. */
  public record Metric(String name, String help, Merge merge, LongSupplier value) {}

  private record Distribution(String name, String help, DurationHistogram histogram) {}

  private record PeerGauge(String name, String help, Supplier<Map<ServerId, Long>> values) {}

  private final Map<String, PeerGauge> peerGauges = new TreeMap<>();
  private final Map<String, Distribution> distributions = new TreeMap<>();
  private final Map<String, Metric> byName = new TreeMap<>();
  private final Map<String, Counter> counters = new HashMap<>();
  private final Map<String, Supplier<Set<ServerId>>> countedServers = new HashMap<>();
  private final WaitTracer waits = new WaitTracer();

  public WaitTracer waits() {
    return waits;
  }

  /** Returns the counter with this name, creating it on first use. */
  public Counter counter(String name, String help) {
    return counters.computeIfAbsent(
        name,
        unused -> {
          var counter = new Counter();
          gauge(name, help, Merge.SUM, counter::value);
          return counter;
        });
  }

  /**
   * Adds a gauge. One that describes the whole server must not be summed, or it would be multiplied
   * by the number of lanes that report it.
   */
  public void gauge(String name, String help, Merge merge, LongSupplier value) {
    byName.put(name, new Metric(name, help, merge, value));
  }

  /** Adds a gauge that counts the servers, other than this one, to which some lanes belong. */
  public void serverCount(
      String name, String help, ServerId self, Supplier<Stream<ServerId>> lanes) {
    Supplier<Set<ServerId>> servers =
        () -> lanes.get().map(ServerId::host).filter(not(self.host()::equals)).collect(toSet());
    countedServers.put(name, servers);
    gauge(name, help, Merge.SERVERS, () -> servers.get().size());
  }

  /** Adds a gauge with a value for each of some servers. The highest of the lanes' counts. */
  public void gaugeByPeer(String name, String help, Supplier<Map<ServerId, Long>> values) {
    peerGauges.put(name, new PeerGauge(name, help, values));
  }

  /** Returns the histogram with this name, creating it on first use. */
  public DurationHistogram histogram(String name, String help) {
    return distributions
        .computeIfAbsent(name, unused -> new Distribution(name, help, new DurationHistogram()))
        .histogram();
  }

  public long value(String name) {
    return requireNonNull(byName.get(name), name).value().getAsLong();
  }

  /** Reads every metric. */
  public MetricValues read() {
    return read(name -> true);
  }

  public MetricValues read(Predicate<String> isWanted) {
    return new MetricValues(
        byName.values().stream().filter(it -> isWanted.test(it.name())).map(this::read).toList(),
        distributions.values().stream()
            .filter(it -> isWanted.test(it.name()))
            .map(
                it ->
                    new MetricValues.Buckets(
                        it.name(), it.help(), it.histogram().counts(), it.histogram().sumSeconds()))
            .toList(),
        peerGauges.values().stream()
            .filter(it -> isWanted.test(it.name()))
            .map(it -> new MetricValues.ByPeer(it.name(), it.help(), it.values().get()))
            .toList());
  }

  private MetricValues.Value read(Metric metric) {
    Set<ServerId> servers = countedServers.getOrDefault(metric.name(), Set::of).get();
    long value = metric.value().getAsLong();
    return new MetricValues.Value(
        metric.name(),
        metric.help(),
        value,
        metric.merge(),
        servers,
        metric.merge() == Merge.BY_LANE ? List.of(value) : List.of());
  }

  public Collection<Metric> all() {
    return Collections.unmodifiableCollection(byName.values());
  }
}
