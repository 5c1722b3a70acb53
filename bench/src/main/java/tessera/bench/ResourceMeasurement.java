package tessera.bench;

import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.bench.load.Load;
import tessera.bench.report.Fault;
import tessera.bench.report.Observed;
import tessera.bench.report.Processes;
import tessera.bench.report.RunCounts;
import tessera.bench.report.Series;
import tessera.bench.report.Usage;
import tessera.bench.rig.Admin;
import tessera.bench.rig.Gauges;
import tessera.bench.rig.LocalCluster;
import tessera.bench.rig.ProcessMeter;

/** Measures the resources that the servers and the generator use during the measured period. */
final class ResourceMeasurement {
  /** A large fleet's metrics are read less than once a second, to stay within this rate. */
  private static final int MAX_SCRAPES_PER_SECOND = 100;

  private static final int THREAD_SAMPLE_SECONDS = 5;

  private final Load load;
  private final Map<String, URI> servers;
  private final Series series;
  private final Map<RunCounts.Count, Long> atStart;
  private final @Nullable Gauges gauges;
  private final @Nullable ProcessMeter meter;
  private CompletableFuture<@Nullable Usage> usage = CompletableFuture.completedFuture(null);
  private @Nullable Processes processes;

  /** Starts measuring. Without {@code servers} it measures only the generator. */
  ResourceMeasurement(
      Load load,
      Admin admin,
      Map<String, URI> servers,
      @Nullable LocalCluster cluster,
      Series series) {
    this.load = load;
    this.servers = servers;
    this.series = series;
    this.atStart = spent();
    this.gauges = servers.isEmpty() ? null : new Gauges(admin, servers, series);
    this.meter = cluster == null ? null : new ProcessMeter(cluster);
  }

  void onSecond(int second) {
    if (gauges != null && second % (1 + servers.size() / MAX_SCRAPES_PER_SECOND) == 0) {
      gauges.sample();
    }
    if (meter != null && second % THREAD_SAMPLE_SECONDS == 0) {
      meter.sample();
    }
    List<URI> routes = load.crowdRoutes();
    if (!routes.isEmpty()) {
      servers.forEach(
          (name, url) ->
              series.put(
                  Series.CROWD_TOKENS, name, second - 1, Collections.frequency(routes, url)));
    }
  }

  void finish(RunCounts into) {
    spent().forEach((what, total) -> into.count(what, total - atStart.getOrDefault(what, 0L)));
    if (gauges != null) {
      usage = gauges.finish();
    }
    if (meter != null) {
      processes = meter.finish();
    }
  }

  Observed observed(List<Fault> faults, Observed.@Nullable Aftermath aftermath) {
    return new Observed(usage.join(), processes, series, faults, aftermath);
  }

  private Map<RunCounts.Count, Long> spent() {
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return Map.of(
        RunCounts.Count.GENERATOR_CPU_MILLIS,
        cpu.toMillis(),
        RunCounts.Count.GENERATOR_STARVED_MILLIS,
        ProcessMeter.starvedMillis(Load.THREAD_NAME),
        RunCounts.Count.EXTRA_CONNECTIONS,
        load.attempts().connections(),
        RunCounts.Count.RESENDS,
        load.attempts().resends(),
        RunCounts.Count.RETRIES,
        load.attempts().retries());
  }
}
