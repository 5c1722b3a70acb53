package tessera.torture.check;

import static tessera.torture.check.Latencies.SLICES;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Fault;
import tessera.torture.record.Time;

/** Draws a run as SVG: faults by server, answers, latencies, and each board's highest latency. */
final class Timeline {
  private static final int LEFT = 130;
  private static final int PLOT_WIDTH = 1200;
  private static final double SLICE_WIDTH = PLOT_WIDTH / (double) SLICES;
  private static final int LANE = 18;
  private static final int BOARD_LANE = 11;
  private static final int PLOT_HEIGHT = 150;

  /** Latencies are drawn from 1 ms to 100 s. */
  private static final int DECADES = 5;

  private static final String GREY = "#999999";
  private static final List<Map.Entry<String, String>> FAULT_COLOURS =
      List.of(
          Map.entry(Fault.KILL, "#c0392b"),
          Map.entry(Fault.POWER_LOSS, "#6e1b12"),
          Map.entry(Fault.PAUSE, "#e69f00"),
          Map.entry(Fault.PARTITION, "#0072b2"),
          Map.entry(Fault.ONE_WAY, "#56b4e9"),
          Map.entry(Fault.PARTIAL, "#009e73"),
          Map.entry(Fault.LOSS, "#b8b8b8"),
          Map.entry(Fault.WIPE, "#000000"),
          Map.entry(Fault.OLD_DISK, "#cc79a7"),
          Map.entry(Fault.TORN_WRITE, "#8d6e63"),
          Map.entry(Fault.DRAIN, "#7e57c2"));
  private static final List<Map.Entry<String, String>> ANSWER_COLOURS =
      List.of(
          Map.entry("confirmed", "#009e73"),
          Map.entry("rejected", "#56b4e9"),
          Map.entry("invalid", GREY),
          Map.entry("refused", "#e69f00"),
          Map.entry("unknown", "#cc79a7"),
          Map.entry("lost", "#c0392b"));
  private static final List<Map.Entry<String, String>> QUANTILE_COLOURS =
      List.of(
          Map.entry("longest", "#c0392b"),
          Map.entry("p99", "#e69f00"),
          Map.entry("median", "#0072b2"));
  private static final List<Map.Entry<String, String>> DECADE_COLOURS =
      List.of(
          Map.entry("under 10 ms", "#e8f1f2"),
          Map.entry("to 100 ms", "#c5dde3"),
          Map.entry("to 1 s", "#f6c667"),
          Map.entry("to 10 s", "#e0662f"),
          Map.entry("longer", "#7b1410"));

  private final RunContext run;
  private final Latencies latencies;
  private final StringBuilder svg = new StringBuilder();
  private int top = 10;

  private Timeline(RunContext run, Latencies latencies) {
    this.run = run;
    this.latencies = latencies;
  }

  static String draw(RunContext run, Latencies latencies) {
    var timeline = new Timeline(run, latencies);
    timeline.drawFaults();
    timeline.drawAnswers();
    timeline.drawLatencies();
    timeline.drawBoards();
    return """
        <svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11">
        <rect width="100%%" height="100%%" fill="white"/>
        %s</svg>
        """
        .formatted(LEFT + PLOT_WIDTH + 30, timeline.top, timeline.svg);
  }

  private void drawFaults() {
    heading("Faults", FAULT_COLOURS);
    var lanes = new ArrayList<>(run.start.servers());
    lanes.add("recorder late");
    for (int lane = 0; lane < lanes.size(); lane++) {
      label(top + lane * LANE + 12, lanes.get(lane));
      box(LEFT, top + lane * LANE, PLOT_WIDTH, LANE - 2, "#f6f6f6", "");
    }
    for (var fault : run.faults) {
      String colour =
          FAULT_COLOURS.stream()
              .filter(c -> c.getKey().equals(fault.kind()))
              .map(Map.Entry::getValue)
              .findFirst()
              .orElse(GREY);
      // Network, process and disk faults each get a third of the row, since they overlap in time.
      int third = fault.swapsDisk() ? 2 : fault.silencesServers() ? 1 : 0;
      var affected =
          fault.servers().isEmpty() && !fault.sides().isEmpty()
              ? fault.sides().get(0)
              : fault.servers();
      for (String server : affected) {
        span(
            fault.from(),
            fault.to(),
            top + lanes.indexOf(server) * LANE + third * 5,
            6,
            colour,
            fault.toString());
      }
    }
    for (var late : run.all(Entry.Late.class)) {
      span(late.from(), late.to(), top + (lanes.size() - 1) * LANE, LANE - 2, GREY, "");
    }
    axis(lanes.size() * LANE);
  }

  private void drawAnswers() {
    heading("Answers to edits, per second", ANSWER_COLOURS);
    long peak = 1;
    for (int slice = 0; slice < SLICES; slice++) {
      int at = slice;
      peak =
          Math.max(peak, latencies.answersByStatus.values().stream().mapToLong(n -> n[at]).sum());
    }
    // A burst of resends must not flatten the rest, so heights grow with the square root.
    long[] stacked = new long[SLICES];
    for (var status : ANSWER_COLOURS) {
      long[] counts = latencies.answersByStatus.getOrDefault(status.getKey(), new long[SLICES]);
      for (int slice = 0; slice < SLICES; slice++) {
        double low = PLOT_HEIGHT * Math.sqrt(stacked[slice] / (double) peak);
        stacked[slice] += counts[slice];
        double high = PLOT_HEIGHT * Math.sqrt(stacked[slice] / (double) peak);
        if (counts[slice] > 0) {
          box(
              LEFT + slice * SLICE_WIDTH,
              top + PLOT_HEIGHT - high,
              SLICE_WIDTH,
              high - low,
              status.getValue(),
              "");
        }
      }
    }
    double peakRate = peak * (double) SLICES * Time.SECOND / latencies.duration;
    for (int quarter = 0; quarter <= 4; quarter++) {
      gridLine(quarter / 4.0, Long.toString(Math.round(peakRate * quarter * quarter / 16)));
    }
    axis(PLOT_HEIGHT);
  }

  private void drawLatencies() {
    heading("Wait for an outcome, by when first sent", QUANTILE_COLOURS);
    var marks = List.of("1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s");
    for (int decade = 0; decade <= DECADES; decade++) {
      gridLine(decade / (double) DECADES, marks.get(decade));
    }
    double[] quantiles = {1, 0.99, 0.5};
    long[][] slices = latencies.drainSorted();
    for (int q = 0; q < quantiles.length; q++) {
      for (int slice = 0; slice < SLICES; slice++) {
        long[] sorted = slices[slice];
        if (sorted.length > 0) {
          double height = decades(sorted[(int) (quantiles[q] * (sorted.length - 1))]) / DECADES;
          double y = top + PLOT_HEIGHT * (1 - height);
          box(
              LEFT + slice * SLICE_WIDTH,
              y - 1.5,
              SLICE_WIDTH,
              3,
              QUANTILE_COLOURS.get(q).getValue(),
              "");
        }
      }
    }
    axis(PLOT_HEIGHT);
  }

  private void drawBoards() {
    heading("Longest wait on each board", DECADE_COLOURS);
    int y = top;
    for (var board : latencies.longestByBoard.entrySet()) {
      label(y + 9, board.getKey());
      for (int slice = 0; slice < SLICES; slice++) {
        long wait = board.getValue()[slice];
        if (wait > 0) {
          String colour = DECADE_COLOURS.get(Math.min(DECADES - 1, (int) decades(wait))).getValue();
          box(LEFT + slice * SLICE_WIDTH, y, SLICE_WIDTH, BOARD_LANE - 1, colour, "");
        }
      }
      y += BOARD_LANE;
    }
    axis(y - top);
  }

  private static double decades(long wait) {
    return Math.min(DECADES, Math.max(0, Math.log10(wait / (double) Time.MILLISECOND)));
  }

  private void heading(String title, List<Map.Entry<String, String>> legend) {
    text(LEFT, top + 12, "font-weight=\"bold\" font-size=\"13\"", title);
    int x = LEFT + 340;
    for (var item : legend) {
      box(x, top + 3, 10, 10, item.getValue(), "");
      text(x + 14, top + 12, "", item.getKey());
      x += 95;
    }
    top += 24;
  }

  /** Ends a panel of the given height with the time axis. */
  private void axis(int height) {
    long step = Time.SECOND;
    for (int i = 0; latencies.duration / step > 20; i++) {
      step *= i % 2 == 0 ? 5 : 2;
    }
    for (long time = 0; time <= latencies.duration; time += step) {
      box(x(time), top, 0.4, height + 3, GREY, "");
      text(x(time), top + height + 14, "text-anchor=\"middle\"", time / Time.SECOND + " s");
    }
    top += height + 30;
  }

  private void gridLine(double height, String label) {
    double y = top + PLOT_HEIGHT * (1 - height);
    box(LEFT, y, PLOT_WIDTH, 0.4, GREY, "");
    label(y + 4, label);
  }

  private double x(long time) {
    return LEFT + PLOT_WIDTH * Math.min(1, Math.max(0, time / (double) latencies.duration));
  }

  private void span(long from, long to, double y, double height, String colour, String tip) {
    box(x(from), y, Math.max(1, x(to) - x(from)), height, colour, tip);
  }

  private void label(double y, String label) {
    text(LEFT - 6, y, "text-anchor=\"end\"", label);
  }

  private void box(double x, double y, double width, double height, String colour, String tip) {
    svg.append(
        String.format(
            Locale.ROOT,
            "<rect x=\"%.1f\" y=\"%.1f\" width=\"%.1f\" height=\"%.1f\" fill=\"%s\"%s\n",
            x,
            y,
            width,
            height,
            colour,
            tip.isEmpty() ? "/>" : "><title>" + escape(tip) + "</title></rect>"));
  }

  private void text(double x, double y, String style, String text) {
    svg.append(
        String.format(
            Locale.ROOT, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, style, escape(text)));
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
