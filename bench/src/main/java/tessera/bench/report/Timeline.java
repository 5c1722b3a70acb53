package tessera.bench.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Presents the measured period second by second: the latencies, and the metrics that the workload
 * asks to plot.
 */
final class Timeline {
  /** A larger fleet is drawn as its highest and its mean. */
  private static final int MAX_SERVER_LINES = 9;

  private final Report report;
  private final int seconds;
  private final Map<String, List<Plot.Line>> panels = new LinkedHashMap<>();

  Timeline(Report report) {
    this.report = report;
    this.seconds = report.setup().seconds("seconds");
    var waits = new ArrayList<Plot.Line>();
    waits.add(line("p50", second -> second.waits().millisAt(50)));
    waits.add(line("p99", second -> second.waits().millisAt(99)));
    waits.add(line("longest", second -> second.waits().millisAt(100)));
    if (report.between(0, seconds).bystanders().count() > 0) {
      waits.add(line("bystanders' p99", second -> second.bystanders().millisAt(99)));
    }
    if (report.between(0, seconds).refusals().count() > 0) {
      waits.add(line("refusals' p99", second -> second.refusals().millisAt(99)));
    }
    waits.add(line("generator's lateness p99", second -> second.lateness().millisAt(99)));
    panels.put("wait", waits);
    panels.put(
        "edits",
        List.of(
            line("due", second -> (double) second.waits().count()),
            line("applied", second -> (double) second.applied())));
    report.setup().words("plot").forEach(metric -> panels.put(metric, servers(metric)));
  }

  String csv() {
    var text = new StringBuilder("second");
    panels.forEach(
        (panel, lines) ->
            lines.forEach(line -> text.append(',').append(panel + " " + line.name())));
    for (int second = 0; second < seconds; second++) {
      var row = new StringJoiner(",", "\n" + second + ",", "");
      for (List<Plot.Line> lines : panels.values()) {
        for (Plot.Line line : lines) {
          double value = line.ys()[second];
          row.add(Double.isNaN(value) ? "" : Text.format(value < 100 ? "%.2f" : "%.0f", value));
        }
      }
      text.append(row);
    }
    return text.append('\n').toString();
  }

  String svg() {
    double[] xs = IntStream.range(0, seconds).mapToDouble(second -> second + 0.5).toArray();
    Axis time = Axis.plain(0, seconds, " s");
    var plots = new LinkedHashMap<String, String>();
    panels.forEach(
        (panel, lines) -> {
          Axis y = panel.equals("wait") ? Page.millisAxis(lines) : Page.plainAxis(lines);
          plots.put(
              panel.replace("_total", " a second").replace('_', ' '),
              Plot.of(time, y, xs, lines, Page.bands(report)));
        });
    return Plot.stack(plots);
  }

  private Plot.Line line(String name, ToDoubleFunction<Second> value) {
    int warmup = report.setup().seconds("warmup");
    return new Plot.Line(
        name,
        IntStream.range(warmup, warmup + seconds)
            .mapToObj(report.tally()::second)
            .mapToDouble(value)
            .toArray());
  }

  private List<Plot.Line> servers(String metric) {
    Series series = report.observed().series();
    Map<String, double[]> servers = series.of(metric);
    if (servers.size() > MAX_SERVER_LINES) {
      var highest = new double[seconds];
      var mean = new double[seconds];
      Arrays.setAll(highest, i -> series.max(metric, i, i + 1));
      Arrays.setAll(mean, i -> series.sum(metric, i, i + 1) / servers.size());
      return List.of(new Plot.Line("highest", highest), new Plot.Line("mean", mean));
    }
    var lines = new ArrayList<Plot.Line>();
    servers.forEach(
        (server, known) -> {
          var values = new double[seconds];
          Arrays.setAll(values, i -> i < known.length ? known[i] : Double.NaN);
          lines.add(new Plot.Line(server, values));
        });
    return lines;
  }
}
