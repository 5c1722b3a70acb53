package tessera.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Reports on each step of a run whose rate rises in steps (a workload's {@code ladder}). */
final class RateSteps {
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
   * Returns a point for each step. Its latencies leave out the moves, which have a column of their
   * own.
   */
  static List<LoadCurves.Point> points(String system, Report report) {
    Setup setup = report.setup();
    int length = setup.seconds("rungSeconds");
    List<Rung> rungs = rungs(report);
    var points = new ArrayList<LoadCurves.Point>();
    for (int i = 0; i < rungs.size(); i++) {
      Second step = report.between(i * length, (i + 1) * length);
      LatencyHistogram edits = step.waits().without(step.moves());
      double offered =
          Double.parseDouble(setup.words("ladder").get(i)) * setup.scale() * setup.number("share");
      points.add(
          new LoadCurves.Point(
              system,
              offered,
              (double) step.applied() / length,
              edits.millisAt(50),
              edits.millisAt(99),
              edits.millisAt(99.9),
              rungs.get(i).cpuMicros,
              step.moves().millisAt(99)));
    }
    return points;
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
}
