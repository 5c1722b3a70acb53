package tessera.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import tessera.base.MetricValues;

/**
 * Writes metrics in Prometheus's text format. It has a thread of its own, because loading the
 * library and the JVM's management classes on an event loop would delay that loop's edits.
 */
public final class PrometheusExporter {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final String PREFIX = "tessera_";
  private static final Pattern SAMPLE = Pattern.compile("(?m)^([^#\\s]+ )(-?[0-9][0-9.E-]*)$");

  /** The gateway bounds its queue, by limiting the requests for metrics that are open. */
  private static final Executor THREAD =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("metrics", true));

  private PrometheusExporter() {}

  /** Adds the JVM's metrics to a sample, and calls {@code done} on the exporter's thread. */
  public static void export(MetricValues sample, Consumer<String> done) {
    THREAD.execute(() -> done.accept(textOf(sample)));
  }

  private static String textOf(MetricValues sample) {
    List<MetricSnapshot> all = new ArrayList<>();
    for (MetricValues.Value each : sample.values()) {
      all.add(
          each.lanes().isEmpty()
              ? Snapshots.of(PREFIX + each.name(), each.help(), (double) each.value())
              : Snapshots.counterByLane(PREFIX + each.name(), each.help(), each.lanes()));
    }
    for (MetricValues.Buckets each : sample.histograms()) {
      all.add(
          Snapshots.histogram(PREFIX + each.name(), each.help(), each.counts(), each.sumSeconds()));
    }
    for (MetricValues.ByPeer each : sample.byPeer()) {
      all.add(Snapshots.gaugeByPeer(PREFIX + each.name(), each.help(), each.values()));
    }
    all.addAll(ProcessMetrics.read());
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return withPlainNumbers(text.toString(UTF_8));
  }

  /**
   * The library writes 3 as {@code 3.0} and ten million as {@code 1.0E7}. Prometheus accepts both,
   * but a script that reads a count as an integer does not.
   */
  private static String withPlainNumbers(String text) {
    return SAMPLE
        .matcher(text)
        .replaceAll(it -> "$1" + new BigDecimal(it.group(2)).stripTrailingZeros().toPlainString());
  }
}
