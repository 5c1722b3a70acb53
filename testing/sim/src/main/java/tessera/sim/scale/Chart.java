package tessera.sim.scale;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Plots measurements against the fleet's size in small panels. Every vertical axis starts at 0. */
final class Chart {
  private static final int COLUMNS = 4;
  private static final int WIDTH = 290;
  private static final int HEIGHT = 200;
  private static final int LEFT = 30;
  private static final int RIGHT = 215;
  private static final int TOP = 55;
  private static final int BOTTOM = 170;
  private static final List<String> COLOURS = List.of("#1f6fb2", "#c8452c", "#3b8a3e", "#7a52a8");
  private static final List<String> PHASES = List.of("calm", "pause", "death", "zone");

  /** One panel. Each line plots the figure named by the pattern, with its label for {@code *}. */
  private record Panel(String title, String pattern, List<String> labels) {
    static Panel perServer(String title, String figure) {
      return new Panel(title, figure + ".*", List.of("mean", "worst"));
    }

    static Panel byPhase(String title, String figure) {
      return new Panel(title, "*." + figure, PHASES);
    }

    double value(Figures trial, String label) {
      return trial.get(pattern.replace("*", label));
    }
  }

  private static final List<Panel> PANELS =
      List.of(
          Panel.byPhase("Datagrams a second, mean server", "datagrams.mean"),
          Panel.byPhase("Datagrams a second, worst server", "datagrams.worst"),
          Panel.byPhase("Datagrams received a second, worst", "received.worst"),
          Panel.byPhase("Lookups at a keeper a second, mean", "referrals.mean"),
          Panel.byPhase("Syncs a second, mean server", "syncs.mean"),
          Panel.byPhase("Syncs a second, worst server", "syncs.worst"),
          Panel.perServer("Neighbours: sharing a board", "neighbours"),
          Panel.perServer("Links in use: monitored, in the calm", "calm.monitored"),
          Panel.perServer("Sessions in use, at the end", "zone.sessions"),
          Panel.perServer("Sessions dormant, at the end", "zone.dormant"),
          Panel.perServer("Memory but for the directory, MiB", "memory_mib"),
          new Panel("Memory for the directory, MiB", "directory_mib.*", List.of("mean", "excerpt")),
          new Panel("The same at its own replicas, MiB", "directory_mib.*", List.of("worst")),
          Panel.byPhase("Requests to the directory", "directory_requests"),
          Panel.byPhase("Longest wait, ms", "wait_ms.longest"),
          Panel.byPhase("New views outside the victims' groups", "new_views_elsewhere"));

  private final List<Figures> trials;
  private final StringBuilder svg = new StringBuilder();

  private Chart(List<Figures> trials) {
    this.trials = trials;
  }

  /** Renders the trials, which must be ordered from smallest to largest. */
  static String svgOf(List<Figures> trials) {
    var chart = new Chart(trials);
    chart.add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='11'>",
        COLUMNS * WIDTH, PANELS.size() / COLUMNS * HEIGHT);
    chart.add("<rect width='100%%' height='100%%' fill='white'/>");
    for (int i = 0; i < PANELS.size(); i++) {
      chart.add("<g transform='translate(%d %d)'>", i % COLUMNS * WIDTH, i / COLUMNS * HEIGHT);
      chart.draw(PANELS.get(i));
      chart.add("</g>");
    }
    return chart.svg + "</svg>\n";
  }

  private void draw(Panel panel) {
    add("<text x='%d' y='22' font-size='13' font-weight='bold'>%s</text>", LEFT, panel.title);
    add("<path d='M%d %dV%dH%d' fill='none' stroke='#999'/>", LEFT, TOP, BOTTOM, RIGHT);
    double highest = 1;
    for (Figures trial : trials) {
      add(
          "<text x='%.0f' y='%d' text-anchor='middle' fill='#555'>%.0f</text>",
          x(trial), BOTTOM + 15, trial.get("servers"));
      for (String label : panel.labels) {
        highest = Math.max(highest, panel.value(trial, label));
      }
    }
    add("<text x='%d' y='%d' fill='#555'>servers</text>", RIGHT + 18, BOTTOM + 15);
    add("<text x='%d' y='%d' fill='#555'>%,.0f</text>", RIGHT + 8, TOP + 4, highest);
    add("<text x='%d' y='%d' fill='#555'>0</text>", RIGHT + 8, BOTTOM);
    add("<path d='M%d %dH%d' stroke='#ddd'/>", LEFT, TOP, RIGHT);
    for (int i = 0; i < panel.labels.size(); i++) {
      drawLine(panel, i, highest);
    }
  }

  private void drawLine(Panel panel, int index, double highest) {
    String label = panel.labels.get(index);
    String colour = COLOURS.get(index);
    String points =
        trials.stream()
            .map(
                trial ->
                    Math.round(x(trial))
                        + ","
                        + Math.round(BOTTOM - (BOTTOM - TOP) * panel.value(trial, label) / highest))
            .collect(Collectors.joining(" "));
    add("<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>", points, colour);
    add("<text x='%d' y='40' fill='%s'>%s</text>", LEFT + 48 * index, colour, label);
  }

  /** Returns the trial's horizontal position, on a logarithmic scale. */
  private double x(Figures trial) {
    double least = trials.get(0).get("servers");
    double span = Math.log(trials.get(trials.size() - 1).get("servers") / least);
    return LEFT + (span == 0 ? 0 : (RIGHT - LEFT) * Math.log(trial.get("servers") / least) / span);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void add(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
