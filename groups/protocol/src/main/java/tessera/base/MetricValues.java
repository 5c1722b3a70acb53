package tessera.base;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What {@link Metrics} showed at one moment. It does not change, so any thread may read it. */
public final class MetricValues {
  /**
   * A counter or a gauge.
   *
   * @param servers those that it counts, if it counts servers
   * @param lanes the value on each lane, if those are kept apart
   */
  public record Value(
      String name,
      String help,
      long value,
      Metrics.Merge merge,
      Set<ServerId> servers,
      List<Long> lanes) {
    private Value with(Value other) {
      var both = new HashSet<>(servers);
      both.addAll(other.servers);
      long merged =
          switch (merge) {
            case SUM, BY_LANE -> value + other.value;
            case MAX -> Math.max(value, other.value);
            case MIN -> Math.min(value, other.value);
            case SERVERS -> both.size();
          };
      return new Value(
          name,
          help,
          merged,
          merge,
          both,
          Stream.concat(lanes.stream(), other.lanes.stream()).toList());
    }
  }

  /** A {@link DurationHistogram}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Buckets(String name, String help, long[] counts, double sumSeconds) {
    private Buckets with(Buckets other) {
      long[] both = new long[counts.length];
      Arrays.setAll(both, bucket -> counts[bucket] + other.counts[bucket]);
      return new Buckets(name, help, both, sumSeconds + other.sumSeconds);
    }
  }

  /** A gauge with a value for each of some other servers. */
  public record ByPeer(String name, String help, Map<ServerId, Long> values) {
    private ByPeer with(ByPeer other) {
      var both = new TreeMap<>(values);
      other.values.forEach((peer, value) -> both.merge(peer, value, Math::max));
      return new ByPeer(name, help, both);
    }
  }

  private final Map<String, ByPeer> byPeer = new TreeMap<>();
  private final Map<String, Value> values = new TreeMap<>();
  private final Map<String, Buckets> histograms = new TreeMap<>();

  /** Merges the entries that have the same name. */
  MetricValues(List<Value> values, List<Buckets> histograms, List<ByPeer> byPeer) {
    byPeer.forEach(each -> this.byPeer.merge(each.name(), each, ByPeer::with));
    values.forEach(each -> this.values.merge(each.name(), each, Value::with));
    histograms.forEach(each -> this.histograms.merge(each.name(), each, Buckets::with));
  }

  /** Returns the metrics of a whole server, given those of its lanes. */
  public static MetricValues merged(List<MetricValues> lanes) {
    return new MetricValues(
        lanes.stream().flatMap(lane -> lane.values().stream()).toList(),
        lanes.stream().flatMap(lane -> lane.histograms().stream()).toList(),
        lanes.stream().flatMap(lane -> lane.byPeer().stream()).toList());
  }

  public long value(String name) {
    return requireNonNull(values.get(name), name).value();
  }

  public Collection<Value> values() {
    return Collections.unmodifiableCollection(values.values());
  }

  public Collection<ByPeer> byPeer() {
    return Collections.unmodifiableCollection(byPeer.values());
  }

  public Collection<Buckets> histograms() {
    return Collections.unmodifiableCollection(histograms.values());
  }
}
