package tessera.bench.report;

import static tessera.bench.report.Text.format;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Describes the resources that the servers and the generator used during the measured period. */
final class Costs {
  private static final int MAX_THREAD_KINDS = 6;
  private static final int MAX_PROTOCOL_THREADS = 24;

  private Costs() {}

  static Map<String, String> of(Report report) {
    var costs = new LinkedHashMap<String, String>();
    Usage usage = report.observed().usage();
    Processes processes = report.observed().processes();
    Double cpuMicros = report.serverCpuMicrosPerEdit();
    double applied = report.appliedPerSecond();
    int seconds = report.setup().seconds("seconds");
    long threads = report.tally().count(RunCounts.Count.GENERATOR_THREADS);
    double generatorCores =
        report.tally().count(RunCounts.Count.GENERATOR_CPU_MILLIS) / 1e3 / seconds;
    if (usage != null && cpuMicros != null) {
      ToDoubleFunction<String> rate =
          name -> usage.perSecond().getOrDefault("tessera_" + name + "_total", 0.0);
      costs.put(
          "per edit",
          format(
              "%,.0f us CPU, %.2f datagrams, %,.0f B sent, %.3f syncs",
              cpuMicros,
              rate.applyAsDouble("datagrams_sent") / applied,
              rate.applyAsDouble("sent_bytes") / applied,
              rate.applyAsDouble("log_syncs") / applied));
      costs.put(
          "protocol",
          format(
              "%,.0f us busy and %,.0f B allocated per edit; busy %% %s",
              rate.applyAsDouble("protocol_busy_nanos") / 1e3 / applied,
              rate.applyAsDouble("protocol_allocated_bytes") / applied,
              busyPercents(report.observed().series())));
      if (processes != null) {
        costs.put("us user+sys", threads(processes, applied));
      }
      costs.put(
          "servers",
          format(
              "%.1f cores, %,.0f views; max MiB %,d live%s",
              usage.cores(),
              rate.applyAsDouble("views_installed") * seconds,
              usage.liveBytes() >> 20,
              processes == null ? "" : format(", %,d resident", processes.residentBytes() >> 20)));
    }
    if (usage != null && processes != null) {
      LatencyHistogram pauses = processes.pauses();
      costs.put(
          "GC pauses",
          format(
              "%.1f/s a server, p50 %s, max %s ms",
              (double) pauses.count() / seconds / usage.servers(),
              Text.millis(pauses.millisAt(50)),
              Text.millis(pauses.millisAt(100))));
    }
    costs.put(
        "generator",
        format(
            "%.1f cores, %,.0f us per edit, %d threads, starved %.0f%%%s",
            generatorCores,
            generatorCores * 1e6 / applied,
            threads,
            report.tally().count(RunCounts.Count.GENERATOR_STARVED_MILLIS)
                / 10.0
                / seconds
                / threads,
            processes == null ? "" : format("; machine %.1f busy", processes.busyCores())));
    return costs;
  }

  /** Lists how busy the busiest protocol threads were. */
  private static String busyPercents(Series series) {
    return series
        .means("protocol_busy_nanos_total")
        .boxed()
        .sorted(Comparator.reverseOrder())
        .limit(MAX_PROTOCOL_THREADS)
        .map(nanos -> format("%.0f", nanos / 1e7))
        .collect(Collectors.joining(" "));
  }

  private static String threads(Processes processes, double applied) {
    return processes.threads().entrySet().stream()
        .sorted(Comparator.comparingDouble(kind -> -kind.getValue().total()))
        .limit(MAX_THREAD_KINDS)
        .map(
            kind -> {
              Processes.Cores micros = kind.getValue().times(1e6 / applied);
              return format("%s %.0f+%.0f", kind.getKey(), micros.user(), micros.system());
            })
        .collect(Collectors.joining(", "));
  }
}
