package tessera.bench.report;

import static tessera.bench.report.Text.format;

import java.util.Locale;
import java.util.StringJoiner;

/** A report's key figures, in a dozen short lines. */
final class SummaryReport {
  private SummaryReport() {}

  static String of(Report report) {
    RunCounts tally = report.tally();
    var lines = new StringJoiner("\n", "", "\n");
    lines.add(
        format(
            "%s: %,.0f/s applied of %,.0f; ms p50/p99/p99.9/max:",
            report.setup().name(), report.appliedPerSecond(), report.offeredPerSecond()));
    for (Kind kind : Kind.values()) {
      if (tally.waits(kind).count() > 0) {
        lines.add(kind.name().toLowerCase(Locale.ROOT) + " " + waits(tally.waits(kind)));
      }
    }
    lines.add("floor " + waits(report.floor().edit()));
    Costs.of(report).forEach((name, value) -> lines.add(name + " " + value));
    report.faults().stream().limit(2).forEach(fault -> lines.add(longestWaits(report, fault)));
    Text.findings(report).forEach(lines::add);
    lines.add(
        format(
            "wrong %,d, unanswered %,d, resends %,d, retries %,d, checked %,d/%,d",
            tally.wrongAnswers(),
            tally.unanswered(),
            tally.count(RunCounts.Count.RESENDS),
            tally.count(RunCounts.Count.RETRIES),
            tally.count(RunCounts.Count.BOARDS_CHECKED),
            tally.count(RunCounts.Count.BOARDS)));
    tally.wrongExamples().stream().limit(1).forEach(lines::add);
    return lines.toString();
  }

  private static String longestWaits(Report report, Fault fault) {
    return format(
        "%s: longest %s, after %s",
        fault.title(),
        Text.millis(report.longestDuring(fault)),
        Text.millis(report.longestAfter(fault)));
  }

  private static String waits(LatencyHistogram waits) {
    return String.join(
        "/",
        Text.millis(waits.millisAt(50)),
        Text.millis(waits.millisAt(99)),
        Text.millis(waits.millisAt(99.9)),
        Text.millis(waits.millisAt(100)));
  }
}
