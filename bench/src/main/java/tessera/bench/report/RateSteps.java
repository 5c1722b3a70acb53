package tessera.bench.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reports on each step of a run whose rate rises in steps (a workload's {@code ladder}). */
public final class RateSteps {
  record Rung(double offered, double p50, double p99, double latenessP99, double cpuMicros) {
    String line() {
      return Text.format(
          "%,9.0f/s p50 %s p99 %s late %s ms, %.0f us CPU",
          offered, Text.millis(p50), Text.millis(p99), Text.millis(latenessP99), cpuMicros);
    }
  }

  private RateSteps() {}

  /** Empty if the workload has no ladder. */
  static List<Rung> rungs(Report report) {
    Setup setup = report.setup();
    int length = setup.seconds("rungSeconds");
    return IntStream.range(
            0, setup.words("ladder").isEmpty() ? 0 : setup.seconds("seconds") / length)
        .mapToObj(
            i -> {
              Second rung = report.between(i * length, (i + 1) * length);
              double cpu =
                  report.observed().series().sum("cpu_seconds_total", i * length, (i + 1) * length);
              return new Rung(
                  (double) rung.waits().count() / length,
                  rung.waits().millisAt(50),
                  rung.waits().millisAt(99),
                  rung.lateness().millisAt(99),
                  cpu * 1e6 / rung.applied());
            })
        .toList();
  }

  /**
   * Returns the rate of the highest step that met the latency limit, even if a lower step did not.
   */
  static double highestRate(Report report) {
    return rungs(report).stream()
        .filter(rung -> rung.p99 < report.setup().number("limitMillis"))
        .mapToDouble(Rung::offered)
        .max()
        .orElse(0);
  }

  /** An SVG of p99 against load, with a line for each run. */
  public static String plot(Map<String, Report> runs) {
    var xs = new ArrayList<Double>();
    runs.values().forEach(run -> rungs(run).forEach(rung -> xs.add(rung.offered)));
    if (xs.isEmpty()) {
      throw new IllegalArgumentException("none of these runs climbed a ladder");
    }
    var lines = new ArrayList<Plot.Line>();
    int next = 0;
    for (Map.Entry<String, Report> run : runs.entrySet()) {
      var ys = new double[xs.size()];
      Arrays.fill(ys, Double.NaN);
      for (Rung rung : rungs(run.getValue())) {
        ys[next++] = rung.p99;
      }
      lines.add(new Plot.Line(run.getKey(), ys));
    }
    double[] rates = xs.stream().mapToDouble(rate -> rate).toArray();
    Axis load = Axis.plain(0, Arrays.stream(rates).max().orElseThrow(), "/s");
    return Plot.stack(
        Map.of("p99 against load", Plot.of(load, Page.millisAxis(lines), rates, lines, List.of())));
  }
}
