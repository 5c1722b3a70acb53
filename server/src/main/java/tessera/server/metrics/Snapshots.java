package tessera.server.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.Map;
import tessera.base.DurationHistogram;
import tessera.base.ServerId;

/** Converts values to the data model of the Prometheus library. */
final class Snapshots {
  private static final String COUNTER_SUFFIX = "_total";

  private Snapshots() {}

  /** Returns a counter if the name ends in {@code _total}, and otherwise a gauge. */
  static MetricSnapshot of(String name, String help, double value) {
    if (name.endsWith(COUNTER_SUFFIX)) {
      return counter(name, help)
          .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
          .build();
    }
    return GaugeSnapshot.builder()
        .name(name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }

  static MetricSnapshot counterByLane(String name, String help, List<Long> values) {
    CounterSnapshot.Builder counter = counter(name, help);
    for (int lane = 0; lane < values.size(); lane++) {
      counter.dataPoint(
          CounterDataPointSnapshot.builder()
              .labels(Labels.of("lane", Integer.toString(lane)))
              .value(values.get(lane).doubleValue())
              .build());
    }
    return counter.build();
  }

  static MetricSnapshot gaugeByPeer(String name, String help, Map<ServerId, Long> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    values.forEach(
        (peer, value) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(Labels.of("peer", peer.name()))
                    .value(value.doubleValue())
                    .build()));
    return gauge.build();
  }

  private static CounterSnapshot.Builder counter(String name, String help) {
    return CounterSnapshot.builder()
        .name(name.substring(0, name.length() - COUNTER_SUFFIX.length()))
        .help(help);
  }

  static MetricSnapshot histogram(String name, String help, long[] counts, double sumSeconds) {
    var buckets = ClassicHistogramBuckets.of(DurationHistogram.upperBoundsSeconds(), counts);
    return HistogramSnapshot.builder()
        .name(name)
        .help(help)
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(buckets)
                .sum(sumSeconds)
                .build())
        .build();
  }
}
