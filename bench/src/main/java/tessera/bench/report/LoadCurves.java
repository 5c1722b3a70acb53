package tessera.bench.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Latency and CPU against load, for several systems that may each have been run several times. */
public final class LoadCurves {
  private static final String HEADER =
      "system,offered,applied,p50_ms,p99_ms,p999_ms,cpu_us,moves_p99_ms";
  private static final int COLUMNS = 8;

  /** A higher p99 is drawn at the top edge. It only tells how long an overload was kept up. */
  private static final double HIGHEST_MILLIS = 1_000;

  /** One run's figures at one rate. A figure that the system does not have is NaN. */
  record Point(
      String system,
      double offered,
      double applied,
      double p50,
      double p99,
      double p999,
      double cpuMicros,
      double movesP99) {
    static Point parse(String row) {
      String[] cells = row.split(",", -1);
      if (cells.length != COLUMNS) {
        throw new IllegalArgumentException("'" + row + "' does not have the columns " + HEADER);
      }
      double[] n =
          Arrays.stream(cells)
              .skip(1)
              .mapToDouble(cell -> cell.isEmpty() ? Double.NaN : Double.parseDouble(cell))
              .toArray();
      return new Point(cells[0], n[0], n[1], n[2], n[3], n[4], n[5], n[6]);
    }

    String row() {
      String pattern = "%s,%.0f,%.0f,%s,%s,%s,%.0f,%s\n";
      return Text.format(
          pattern,
          system,
          offered,
          applied,
          cell(p50),
          cell(p99),
          cell(p999),
          cpuMicros,
          cell(movesP99));
    }

    private static String cell(double millis) {
      return Double.isNaN(millis)
          ? ""
          : Text.format(millis < 10 ? "%.2f" : millis < 100 ? "%.1f" : "%.0f", millis);
    }
  }

  private final Map<String, NavigableMap<Double, List<Point>>> bySystemAndRate =
      new LinkedHashMap<>();

  public void addRun(String system, Report report) {
    RateSteps.points(system, report).forEach(this::add);
  }

  /** Skips empty lines and headers, so that several outputs may be joined into one file. */
  public void addCsv(String csv) {
    csv.lines()
        .filter(row -> !row.isBlank() && !row.equals(HEADER))
        .map(Point::parse)
        .forEach(this::add);
  }

  public String mediansAsCsv() {
    var csv = new StringBuilder(HEADER + "\n");
    for (String system : bySystemAndRate.keySet()) {
      medians(system).forEach(point -> csv.append(point.row()));
    }
    return csv.toString();
  }

  /** Draws a dot for each run's p99, and a line through each system's medians. */
  public String svg() {
    List<Point> all =
        bySystemAndRate.keySet().stream().flatMap(system -> medians(system).stream()).toList();
    if (all.isEmpty()) {
      throw new IllegalArgumentException("none of these runs climbed a ladder");
    }
    var lines = new ArrayList<Plot.Line>();
    bySystemAndRate.forEach(
        (system, byRate) -> {
          double[] ys =
              all.stream()
                  .mapToDouble(point -> point.system.equals(system) ? point.p99 : Double.NaN)
                  .toArray();
          List<Plot.Dot> dots =
              byRate.values().stream()
                  .flatMap(List::stream)
                  .filter(point -> !Double.isNaN(point.p99))
                  .map(point -> new Plot.Dot(point.offered, point.p99))
                  .toList();
          lines.add(new Plot.Line(system, ys, dots));
        });
    double[] rates = all.stream().mapToDouble(Point::offered).toArray();
    Axis load = Axis.plain(0, Arrays.stream(rates).max().orElseThrow(), "/s");
    Axis latency = Axis.decades(Math.min(1, Page.millisAxis(lines).low()), HIGHEST_MILLIS, " ms");
    String title =
        "p99 of single-board edits against load. Dots are runs, and lines are medians. The top edge is 1 s or more.";
    return Plot.stack(Map.of(title, Plot.of(load, latency, rates, lines, List.of())));
  }

  private void add(Point point) {
    bySystemAndRate
        .computeIfAbsent(point.system, unused -> new TreeMap<>())
        .computeIfAbsent(point.offered, unused -> new ArrayList<>())
        .add(point);
  }

  /**
   * A run that was saturated at a lower rate has no point at the higher ones. It counts as
   * infinitely slow there, or else the luckiest run alone would decide the end of the curve.
   */
  private List<Point> medians(String system) {
    NavigableMap<Double, List<Point>> byRate =
        bySystemAndRate.getOrDefault(system, new TreeMap<>());
    var medians = new ArrayList<Point>();
    int runs = 0;
    for (Map.Entry<Double, List<Point>> rate : byRate.entrySet()) {
      List<Point> points = rate.getValue();
      runs = Math.max(runs, points.size());
      medians.add(
          new Point(
              system,
              rate.getKey(),
              median(points, Point::applied, points.size()),
              median(points, Point::p50, runs),
              median(points, Point::p99, runs),
              median(points, Point::p999, runs),
              median(points, Point::cpuMicros, points.size()),
              median(points, Point::movesP99, runs)));
    }
    return medians;
  }

  /** Of an even number of runs, this takes the higher of the middle two. */
  private static double median(List<Point> points, ToDoubleFunction<Point> figure, int runs) {
    double[] known =
        points.stream()
            .mapToDouble(figure)
            .filter(value -> !Double.isNaN(value))
            .sorted()
            .toArray();
    if (known.length == 0) {
      return Double.NaN;
    }
    return runs / 2 < known.length ? known[runs / 2] : Double.POSITIVE_INFINITY;
  }
}
