package tessera.server.metrics;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.base.DurationHistogram;
import tessera.base.Metrics;
import tessera.base.ServerId;

final class PrometheusExporterTest {
  @Test
  void namesAreKeptWholeNumbersArePlainAndBucketsAreCumulative() {
    var metrics = new Metrics();
    metrics.counter("views_total", "Views.").add(3);
    metrics.counter("sent_bytes_total", "Bytes.").add(12_345_678_901L);
    metrics.gauge("peers", "Peers.", Metrics.Merge.SUM, () -> 2);
    metrics.gaugeByPeer("trip", "Trips.", () -> Map.of(new ServerId("s2"), 15_000_000L));
    DurationHistogram waits = metrics.histogram("wait_seconds", "Waits.");
    for (long millis : new long[] {1, 2, 10_497}) {
      waits.record(MILLISECONDS.toNanos(millis));
    }
    var sample = metrics.read();
    waits.record(1); // The sample is a copy, so it does not include this.

    var text = new CompletableFuture<String>();
    PrometheusExporter.export(sample, text::complete);

    assertThat(text.join().lines())
        .contains(
            "# TYPE tessera_views_total counter",
            "tessera_views_total 3",
            "# TYPE tessera_peers gauge",
            "tessera_peers 2",
            "tessera_trip{peer=\"s2\"} 15000000",
            "tessera_sent_bytes_total 12345678901",
            "# TYPE tessera_wait_seconds histogram",
            "tessera_wait_seconds_bucket{le=\"0.001\"} 1",
            "tessera_wait_seconds_bucket{le=\"0.0025\"} 2",
            "tessera_wait_seconds_bucket{le=\"5.0\"} 2",
            "tessera_wait_seconds_bucket{le=\"+Inf\"} 3",
            "tessera_wait_seconds_count 3",
            "tessera_wait_seconds_sum 10.5")
        .anyMatch(line -> line.matches("tessera_live_bytes [0-9]+"));
  }
}
