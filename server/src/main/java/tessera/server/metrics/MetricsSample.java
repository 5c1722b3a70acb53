package tessera.server.metrics;

import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.List;
import tessera.base.DurationHistogram;
import tessera.base.Metrics;

/** A copy of the protocol thread's metrics, which another thread may then export. */
public final class MetricsSample {
  private static final String PREFIX = "tessera_";

  private record Value(String name, String help, long value) {}

  private record Buckets(String name, String help, long[] counts, double sumSeconds) {}

  private final List<Value> values = new ArrayList<>();
  private final List<Buckets> histograms = new ArrayList<>();

  /** Must be called on the thread that owns the metrics. */
  public MetricsSample(Metrics metrics) {
    for (Metrics.Metric metric : metrics.all()) {
      values.add(new Value(metric.name(), metric.help(), metric.value().getAsLong()));
    }
    for (Metrics.Distribution each : metrics.distributions()) {
      DurationHistogram histogram = each.histogram();
      histograms.add(
          new Buckets(each.name(), each.help(), histogram.counts(), histogram.sumSeconds()));
    }
  }

  List<MetricSnapshot> toSnapshots() {
    var snapshots = new ArrayList<MetricSnapshot>();
    for (Value each : values) {
      snapshots.add(Snapshots.of(PREFIX + each.name(), each.help(), (double) each.value()));
    }
    for (Buckets each : histograms) {
      snapshots.add(
          Snapshots.histogram(PREFIX + each.name(), each.help(), each.counts(), each.sumSeconds()));
    }
    return snapshots;
  }
}
