package tessera.bench.report;

import java.util.List;
import java.util.Map;

/** A line chart in SVG, so that the page needs no script and no network. */
final class Plot {
  private static final int WIDTH = 920;
  private static final int HEIGHT = 290;
  private static final int TITLE = 28;
  private static final int LEFT = 92;
  private static final int RIGHT = WIDTH - 30;
  private static final int TOP = 34;
  private static final int BOTTOM = HEIGHT - 26;

  /** The Okabe-Ito palette, which colour-blind readers can distinguish. */
  private static final List<String> COLOURS =
      List.of(
          "#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#7f8892", "#56b4e9", "#000000",
          "#b8ad20");

  /** A value for each x. One that is not a number leaves a gap. */
  record Line(String name, double[] ys, List<Dot> dots) {
    Line(String name, double[] ys) {
      this(name, ys, List.of());
    }
  }

  /** A single measurement, which is drawn in its line's colour. */
  record Dot(double x, double y) {}

  /** A shaded stretch of the x axis. */
  record Band(String name, double from, double to) {}

  private final Axis x;
  private final Axis y;
  private final StringBuilder svg = new StringBuilder();

  private Plot(Axis x, Axis y) {
    this.x = x;
    this.y = y;
  }

  static String of(Axis x, Axis y, double[] xs, List<Line> lines, List<Band> bands) {
    var plot = new Plot(x, y);
    plot.drawGrid();
    bands.forEach(plot::drawBand);
    int legendAt = LEFT;
    for (int i = 0; i < lines.size(); i++) {
      plot.drawLine(xs, lines.get(i), COLOURS.get(i % COLOURS.size()), legendAt);
      legendAt += 44 + 6 * lines.get(i).name().length();
    }
    return "<svg role='img' viewBox='0 0 " + WIDTH + " " + HEIGHT + "'>\n" + plot.svg + "</svg>\n";
  }

  /** Returns a self-contained SVG file with the plots stacked vertically under their titles. */
  static String stack(Map<String, String> plots) {
    var body = new StringBuilder();
    int top = 0;
    for (Map.Entry<String, String> plot : plots.entrySet()) {
      String place = Text.format("<svg y='%d' width='%d' height='%d'", top + TITLE, WIDTH, HEIGHT);
      body.append(Text.format("<text class='title' x='8' y='%d'>", top + TITLE - 6))
          .append(Page.escaped(plot.getKey()))
          .append("</text>")
          .append(plot.getValue().replace("<svg", place));
      top += TITLE + HEIGHT;
    }
    return """
        <svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d'>
        <style>
        text { font: 12px sans-serif; fill: #55606e } .title { font-size: 14px; font-weight: bold }
        .grid { stroke: #e3e7ec } .band { fill: #1c2430; opacity: .06 }
        path { fill: none; stroke-width: 1.8; stroke-linejoin: round; stroke-linecap: round }
        </style>
        <rect width='100%%' height='100%%' fill='white'/>
        %s</svg>
        """
        .formatted(WIDTH, top, body);
  }

  private void drawGrid() {
    String line = "<line class='grid' x1='%.1f' y1='%.1f' x2='%.1f' y2='%.1f'/>";
    x.ticks()
        .forEach(
            (value, label) -> {
              add(line, across(value), (double) TOP, across(value), (double) BOTTOM);
              add(
                  "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
                  across(value), BOTTOM + 18, label);
            });
    y.ticks()
        .forEach(
            (value, label) -> {
              add(line, (double) LEFT, up(value), (double) RIGHT, up(value));
              add(
                  "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                  LEFT - 8, up(value) + 4, label);
            });
  }

  private void drawBand(Band band) {
    double left = across(band.from());
    add(
        "<rect class='band' x='%.1f' y='%d' width='%.1f' height='%d'/>",
        left, TOP, across(band.to()) - left, BOTTOM - TOP);
    add("<text x='%.1f' y='%d'>%s</text>", left + 5, TOP + 14, Page.escaped(band.name()));
  }

  private void drawLine(double[] xs, Line line, String colour, int legendAt) {
    var path = new StringBuilder(Text.format("M%d 12h16", legendAt));
    boolean drawing = false;
    for (int i = 0; i < xs.length; i++) {
      boolean known = !Double.isNaN(line.ys()[i]);
      if (known) {
        path.append(
            Text.format(drawing ? "L%.1f %.1f" : "M%.1f %.1fh0", across(xs[i]), up(line.ys()[i])));
      }
      drawing = known;
    }
    add("<path stroke='%s' d='%s'/>", colour, path);
    for (Dot dot : line.dots()) {
      add("<circle fill='%s' cx='%.1f' cy='%.1f' r='2.5'/>", colour, across(dot.x()), up(dot.y()));
    }
    add("<text x='%d' y='16'>%s</text>", legendAt + 22, Page.escaped(line.name()));
  }

  private double across(double value) {
    return LEFT + x.place(value) * (RIGHT - LEFT);
  }

  private double up(double value) {
    return BOTTOM - y.place(value) * (BOTTOM - TOP);
  }

  private void add(String pattern, Object... values) {
    svg.append(Text.format(pattern, values)).append('\n');
  }
}
