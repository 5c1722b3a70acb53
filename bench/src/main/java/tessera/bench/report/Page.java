package tessera.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Renders a report as a self-contained HTML file. */
final class Page {
  private static final double LEAST_MILLIS = 0.01;

  /** The percentile plot reaches 99.999%. */
  private static final int NINES = 5;

  private Page() {}

  static String of(Report report) throws IOException {
    RunCounts tally = report.tally();
    String mood = tally.wrongAnswers() > 0 ? "wrong" : tally.unanswered() > 0 ? "unanswered" : "";
    return """
        <!doctype html>
        <html lang="en">
        <meta charset="utf-8">
        <meta name="viewport" content="width=device-width">
        <title>%1$s</title>
        <style>%2$s</style>
        <h1>%1$s</h1>
        <p>%3$s</p>
        <p class="verdict %4$s">%5$s</p>
        %6$s
        <h2>Waits</h2>
        <p>From when each edit was due, retries included.</p>
        <table>%7$s%8$s</table>
        <h2>By percentile</h2>
        <p>A wait that never ended is drawn at the top edge.</p>
        %9$s
        <h2>Waits over time</h2>
        <p>Of all edits, by the second in which they were due.</p>
        %10$s
        <h2>Edits a second</h2>
        %11$s
        <h2>Costs and circumstances</h2>
        <table class="facts">%12$s</table>
        </html>
        """
        .formatted(
            escaped(report.setup().name()),
            style(),
            escaped(Text.summary(report)),
            mood,
            escaped(Text.verdict(report)),
            Stream.concat(tally.wrongExamples().stream(), Text.findings(report).stream())
                .map(what -> "<p>" + escaped(what) + "</p>")
                .collect(Collectors.joining()),
            row("th", Text.COLUMNS),
            Text.waits(report).stream()
                .map(cells -> row("td", cells))
                .collect(Collectors.joining()),
            percentiles(report),
            waitsOverTime(report),
            rates(report),
            Text.facts(report).entrySet().stream()
                .map(fact -> row("td", List.of(fact.getKey(), fact.getValue())))
                .collect(Collectors.joining()));
  }

  /** Plots latency against 1 / (1 - p), so that each additional nine gets the same width. */
  private static String percentiles(Report report) {
    double[] xs =
        IntStream.rangeClosed(6, 20 * NINES).mapToDouble(i -> Math.pow(10, i / 20.0)).toArray();
    var all = new LinkedHashMap<String, LatencyHistogram>();
    Stream.of(Kind.values()).forEach(kind -> all.put(kind.title, report.tally().waits(kind)));
    all.put("floor", report.floor().edit());
    var lines = new ArrayList<Plot.Line>();
    all.forEach(
        (name, waits) -> {
          DoubleUnaryOperator at =
              x -> x > waits.count() ? Double.NaN : waits.millisAt(100 - 100 / x);
          lines.add(new Plot.Line(name, Arrays.stream(xs).map(at).toArray()));
        });
    var ticks =
        new TreeMap<>(
            Map.of(
                2.0, "50%", 1e1, "90%", 1e2, "99%", 1e3, "99.9%", 1e4, "99.99%", 1e5, "99.999%"));
    return Plot.of(
        new Axis(2, Math.pow(10, NINES), true, ticks), millisAxis(lines), xs, lines, List.of());
  }

  private static String waitsOverTime(Report report) {
    List<Plot.Line> lines =
        List.of(
            line(report, "p50", second -> second.waits().millisAt(50)),
            line(report, "p99", second -> second.waits().millisAt(99)),
            line(report, "longest", second -> second.waits().millisAt(100)));
    return overTime(report, millisAxis(lines), lines);
  }

  private static String rates(Report report) {
    List<Plot.Line> lines =
        List.of(
            line(report, "due", second -> (double) second.waits().count()),
            line(report, "applied", second -> (double) second.applied()));
    return overTime(report, plainAxis(lines), lines);
  }

  private static String overTime(Report report, Axis y, List<Plot.Line> lines) {
    int warmup = report.setup().seconds("warmup");
    double[] xs =
        IntStream.range(0, loaded(report).size()).mapToDouble(i -> i - warmup + 0.5).toArray();
    var bands = new ArrayList<Plot.Band>();
    if (warmup > 0) {
      bands.add(new Plot.Band("warm-up", -warmup, 0));
    }
    bands.addAll(bands(report));
    return Plot.of(
        Axis.plain(-warmup, report.setup().seconds("seconds"), " s"), y, xs, lines, bands);
  }

  private static Plot.Line line(Report report, String name, ToDoubleFunction<Second> value) {
    return new Plot.Line(name, loaded(report).stream().mapToDouble(value).toArray());
  }

  private static List<Second> loaded(Report report) {
    long seconds = (long) report.setup().seconds("warmup") + report.setup().seconds("seconds");
    return report.tally().timeline().stream().limit(seconds).toList();
  }

  /** Returns a band for each fault. Only the first is labelled, since many labels would overlap. */
  static List<Plot.Band> bands(Report report) {
    var bands = new ArrayList<Plot.Band>();
    for (Fault fault : report.faults()) {
      String name = bands.isEmpty() || report.faults().size() <= 2 ? fault.title() : "";
      bands.add(new Plot.Band(name, fault.atSecond(), fault.endSecond()));
    }
    return bands;
  }

  static Axis plainAxis(List<Plot.Line> lines) {
    return Axis.plain(0, 1 + 1.15 * values(lines).max().orElse(0), "");
  }

  static Axis millisAxis(List<Plot.Line> lines) {
    double least = Math.max(LEAST_MILLIS, values(lines).min().orElse(1));
    return Axis.decades(least, Math.max(least, values(lines).max().orElse(1)), " ms");
  }

  private static DoubleStream values(List<Plot.Line> lines) {
    return lines.stream()
        .flatMapToDouble(line -> Arrays.stream(line.ys()))
        .filter(Double::isFinite);
  }

  private static String row(String tag, List<String> cells) {
    return cells.stream()
        .map(cell -> "<" + tag + ">" + escaped(cell) + "</" + tag + ">")
        .collect(Collectors.joining("", "<tr>", "</tr>\n"));
  }

  private static String style() throws IOException {
    try (InputStream in = requireNonNull(Page.class.getResourceAsStream("page.css"))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  static String escaped(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
