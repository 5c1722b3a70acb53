package tessera.server.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import tessera.base.DurationHistogram;

/** Converts values to the data model of the Prometheus library. */
final class Snapshots {
  private static final String COUNTER_SUFFIX = "_total";

  private Snapshots() {}

  /** Returns a counter if the name ends in {@code _total}, and otherwise a gauge. */
  static MetricSnapshot of(String name, String help, double value) {
    if (name.endsWith(COUNTER_SUFFIX)) {
      return CounterSnapshot.builder()
          .name(name.substring(0, name.length() - COUNTER_SUFFIX.length()))
          .help(help)
          .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
          .build();
    }
    return GaugeSnapshot.builder()
        .name(name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
        .build();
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
