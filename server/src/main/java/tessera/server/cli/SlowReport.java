package tessera.server.cli;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import tessera.server.gateway.timing.Stage;
import tools.jackson.databind.JsonNode;

/** Words the servers' answers to {@code GET /v1/edit-times} for an operator. */
final class SlowReport {
  private static final int LISTED_EDITS = 10;

  /** The bands of all servers, with the quickest first. */
  private record Bands(List<JsonNode> all, long count) {
    static Bands of(JsonNode servers, String kind) {
      List<JsonNode> all =
          servers
              .valueStream()
              .flatMap(server -> server.path(kind).valueStream())
              .sorted(Comparator.comparingLong(band -> band.path("belowMicros").asLong()))
              .toList();
      return new Bands(all, all.stream().mapToLong(band -> band.path("count").asLong()).sum());
    }

    /** Returns the mean time in a stage of the edits whose ranks lie between two shares. */
    double meanMicros(Stage stage, double from, double to) {
      double sum = 0;
      double before = 0;
      for (JsonNode band : all) {
        double size = band.path("count").asDouble();
        double within = Math.min(before + size, to * count) - Math.max(before, from * count);
        sum += Math.max(0, within) * microsIn(band, stage) / size;
        before += size;
      }
      return count == 0 ? 0 : sum / ((to - from) * count);
    }
  }

  private record Slow(String server, JsonNode edit) {
    long micros() {
      return edit.path("micros").asLong();
    }
  }

  private SlowReport() {}

  static String of(JsonNode servers) {
    List<Slow> slowest =
        servers
            .valueStream()
            .flatMap(
                server ->
                    server
                        .path("slowest")
                        .valueStream()
                        .map(edit -> new Slow(server.path("name").asString(), edit)))
            .sorted(Comparator.comparingLong(Slow::micros).reversed())
            .limit(LISTED_EDITS)
            .toList();
    String findings =
        slowest.isEmpty()
            ? "No edit was answered in that time.\n"
            : stages(servers) + "\nThe slowest edits:\n" + table(slowest) + suspect(slowest);
    return findings
        + servers
            .valueStream()
            .filter(server -> server.has("trouble"))
            .map(
                it -> it.path("name").asString() + " is left out: " + it.path("trouble").asString())
            .collect(Collectors.joining("\n", "", "\n"))
            .stripLeading();
  }

  private static String stages(JsonNode servers) {
    Bands edits = Bands.of(servers, "edits");
    Bands moves = Bands.of(servers, "moves");
    List<ToDoubleFunction<Stage>> columns =
        List.of(
            stage -> edits.meanMicros(stage, 0.45, 0.55),
            stage -> edits.meanMicros(stage, 0.99, 1),
            stage -> moves.meanMicros(stage, 0.45, 0.55),
            stage -> moves.meanMicros(stage, 0.99, 1));
    var table =
        new TextTable("STAGE", "TYPICAL EDIT", "SLOWEST 1%", "TYPICAL MOVE", "SLOWEST 1%", "WHY");
    for (Stage stage : Stage.ALL) {
      double[] micros = columns.stream().mapToDouble(it -> it.applyAsDouble(stage)).toArray();
      if (micros[0] + micros[1] + micros[2] + micros[3] > 0) {
        addRow(table, stage.label(), micros, stage.meaning());
      }
    }
    double[] totals =
        columns.stream().mapToDouble(it -> Stage.ALL.stream().mapToDouble(it).sum()).toArray();
    addRow(table, "all", totals, "");
    return String.format(
        Locale.ROOT,
        "Where %,d confirmed edits and %,d moves spent their time, in ms:%n%s",
        edits.count(),
        moves.count(),
        table);
  }

  private static void addRow(TextTable table, String name, double[] micros, String why) {
    table.add(
        name, millis(micros[0]), millis(micros[1]), millis(micros[2]), millis(micros[3]), why);
  }

  private static TextTable table(List<Slow> slowest) {
    var table = new TextTable("TIME", "SERVER", "BOARD", "MS", "CONFIRMED", "MOSTLY", "WAITED FOR");
    for (Slow slow : slowest) {
      JsonNode edit = slow.edit();
      Stage longest =
          Stage.ALL.stream().max(Comparator.comparingLong(it -> microsIn(edit, it))).orElseThrow();
      table.add(
          Instant.ofEpochMilli(edit.path("time").asLong()).truncatedTo(ChronoUnit.SECONDS),
          slow.server(),
          edit.path("board"),
          millis((double) slow.micros()),
          edit.path("confirmed").asBoolean() ? "yes" : "no",
          longest.label() + " " + millis((double) microsIn(edit, longest)),
          edit.path("waitedFor"));
    }
    return table;
  }

  /** Names the server that most of the slowest edits spent most of their time on, if one is. */
  private static String suspect(List<Slow> slowest) {
    Map<String, Long> counts =
        slowest.stream().collect(Collectors.groupingBy(SlowReport::blamed, Collectors.counting()));
    return counts.entrySet().stream()
        .filter(count -> !count.getKey().isEmpty() && 2 * count.getValue() > slowest.size())
        .map(count -> "Most of these waited for " + count.getKey())
        .map(line -> line + ". `tessera status` says whether it is slow, and what to do then.\n")
        .collect(Collectors.joining());
  }

  /** A view change and a move wait for several servers, so they blame none. */
  private static String blamed(Slow slow) {
    JsonNode edit = slow.edit();
    long elsewhere =
        microsIn(edit, Stage.MAJORITY)
            + microsIn(edit, Stage.ORDERING)
            + microsIn(edit, Stage.FORWARDED);
    long unknown = microsIn(edit, Stage.VIEW_CHANGE) + microsIn(edit, Stage.OTHER_BOARDS);
    if (2 * elsewhere > slow.micros()) {
      return edit.path("waitedFor").asString("");
    }
    return 2 * (elsewhere + unknown) < slow.micros() ? slow.server() : "";
  }

  private static long microsIn(JsonNode timed, Stage stage) {
    return timed.path("stageMicros").path(stage.label()).asLong(0);
  }

  private static String millis(double micros) {
    return String.format(Locale.ROOT, "%.2f", micros / 1_000);
  }
}
