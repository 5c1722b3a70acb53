package tessera.bench.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Renders a report as text. The HTML page shows the same text around its plots. */
final class Text {
  static final List<String> COLUMNS =
      List.of("wait, ms", "p50", "p99", "p99.9", "longest", "count", "unanswered");

  private Text() {}

  static String of(Report report) {
    var text = new StringBuilder(report.setup().name() + ": " + summary(report) + "\n\n");
    for (List<String> row : Stream.concat(Stream.of(COLUMNS), waits(report).stream()).toList()) {
      text.append(format("%-24s%9s%9s%9s%9s%13s%12s\n", row.toArray()));
    }
    text.append('\n');
    facts(report).forEach((name, value) -> text.append(format("%-14s%s\n", name, value)));
    text.append('\n');
    findings(report).forEach(line -> text.append(line).append('\n'));
    text.append(verdict(report)).append('\n');
    report
        .tally()
        .wrongExamples()
        .forEach(example -> text.append("  ").append(example).append('\n'));
    return text.toString();
  }

  static String summary(Report report) {
    Setup setup = report.setup();
    RunCounts tally = report.tally();
    return format(
        "%d servers, %,d boards, %,d connections, %,d watches; %d s after %d s of warm-up",
        setup.servers(),
        tally.count(RunCounts.Count.BOARDS),
        tally.count(RunCounts.Count.CONNECTIONS),
        tally.count(RunCounts.Count.WATCHES),
        setup.seconds("seconds"),
        setup.seconds("warmup"));
  }

  static List<List<String>> waits(Report report) {
    var rows = new ArrayList<List<String>>();
    for (Kind kind : Kind.values()) {
      rows.add(row(kind.title, report.tally().waits(kind)));
    }
    rows.add(row("floor: sync", report.floor().sync()));
    rows.add(row("floor: round trip", report.floor().roundTrip()));
    rows.add(row("floor: one edit", report.floor().edit()));
    return rows;
  }

  static Map<String, String> facts(Report report) {
    RunCounts tally = report.tally();
    Setup setup = report.setup();
    var facts = new LinkedHashMap<String, String>();
    facts.put(
        "edits",
        format(
            "%,.0f applied a second, of %,.0f offered",
            report.appliedPerSecond(), report.offeredPerSecond()));
    facts.putAll(Costs.of(report));
    for (Fault fault : report.faults()) {
      facts.put(
          "at " + fault.atSecond() + " s",
          format(
              "%s for %d s: longest wait %s ms, and %s ms afterwards",
              fault.title(),
              fault.forSeconds(),
              millis(report.longestDuring(fault)),
              millis(report.longestAfter(fault))));
    }
    facts.put(
        "setbacks",
        format(
            "%,d resends, %,d retries after held or aborted, %,d further connections%s",
            tally.count(RunCounts.Count.RESENDS),
            tally.count(RunCounts.Count.RETRIES),
            tally.count(RunCounts.Count.EXTRA_CONNECTIONS),
            tally.givenUp().isEmpty() ? "" : "; given up: " + tally.givenUp()));
    facts.put(
        "set-up",
        format(
            "boards made in %.1f s, their first calls booked in %.1f s",
            report.createSeconds(), report.firstCallsSeconds()));
    if (report.idle() != null) {
      facts.put("idle", usage(report.idle()));
    }
    facts.put(
        "run",
        format(
            "%s%s, scale %s, size %s; %s; %s",
            setup.run(),
            setup.ofParts() > 1 ? ", parts " + setup.parts() + " of " + setup.ofParts() : "",
            setup.scale(),
            setup.size(),
            setup.startedAt(),
            setup.machine()));
    return facts;
  }

  static String verdict(Report report) {
    RunCounts tally = report.tally();
    if (tally.wrongAnswers() > 0) {
      return format("WRONG: %,d checks failed.", tally.wrongAnswers());
    }
    return format(
        "No wrong answer%s. Final states match on %,d of %,d boards, and hashes on %,d replicas.",
        tally.unanswered() == 0
            ? ""
            : format(", but %,d edits were NEVER CONFIRMED", tally.unanswered()),
        tally.count(RunCounts.Count.BOARDS_CHECKED),
        tally.count(RunCounts.Count.BOARDS),
        tally.count(RunCounts.Count.REPLICAS_CHECKED));
  }

  /** Returns a line for each rate step and each requirement. */
  static List<String> findings(Report report) {
    return Stream.of(
            RateSteps.rungs(report).stream().map(RateSteps.Rung::line),
            RequirementChecks.calmLine(report).stream(),
            RequirementChecks.recoveryLine(report).stream(),
            RequirementChecks.surgeLine(report).stream(),
            RequirementChecks.of(report).stream().map(RequirementChecks.Finding::line))
        .flatMap(lines -> lines)
        .toList();
  }

  private static String usage(Usage usage) {
    return format(
        "%.2f cores in %d servers; the largest has %,d MiB live",
        usage.cores(), usage.servers(), usage.liveBytes() >> 20);
  }

  private static List<String> row(String title, LatencyHistogram waits) {
    return List.of(
        title,
        millis(waits.millisAt(50)),
        millis(waits.millisAt(99)),
        millis(waits.millisAt(99.9)),
        millis(waits.millisAt(100)),
        format("%,d", waits.count()),
        format("%,d", waits.unanswered()));
  }

  static String millis(double millis) {
    if (!Double.isFinite(millis)) {
      return Double.isNaN(millis) ? "-" : "for ever";
    }
    return format(millis < 10 ? "%.2f" : millis < 100 ? "%.1f" : "%,.0f", millis);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
