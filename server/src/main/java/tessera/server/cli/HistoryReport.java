package tessera.server.cli;

import java.util.List;
import tools.jackson.databind.JsonNode;

/** Tells an operator which boards' histories are short of room or of copies, or have gaps. */
final class HistoryReport {
  /** The alert {@code TesseraHistoryNearlyFull} has the same threshold. */
  private static final int NEARLY_FULL_PERCENT = 75;

  private HistoryReport() {}

  private static void printRoom(JsonNode status) {
    List<String> filling =
        status
            .path("servers")
            .valueStream()
            .filter(it -> percentOf(it) > NEARLY_FULL_PERCENT)
            .map(it -> it.path("name").asString() + " (" + percentOf(it) + "%)")
            .toList();
    if (!filling.isEmpty()) {
      System.out.println();
      System.out.println(
          "The history is running out of room on "
              + String.join(", ", filling)
              + ". At 100%, edits are refused, or under a --history-share the oldest are cut. Grow"
              + " the disks, add servers, lower a retention with `tessera board retain B --days N`,"
              + " or free a board with `tessera board purge B`.");
    }
  }

  private static int percentOf(JsonNode server) {
    return server.path("vitals").path("historyPercent").asInt(0);
  }

  static void print(JsonNode status) {
    printRoom(status);
    if (!status.path("copying").isEmpty()) {
      var table = new TextTable("HISTORY OF", "IS BEING COPIED TO");
      status.path("copying").forEach(it -> table.addFields(it, "board", "servers"));
      System.out.println();
      table.print();
      System.out.println(
          "Replace no disk of these boards meanwhile. A copy waits for a server that is down and may"
              + " have edits that the others lack, until it returns or is removed.");
    }
    if (!status.path("lostHistory").isEmpty()) {
      var table = new TextTable("HISTORY LOST OF", "FIRST SEQ", "LAST SEQ");
      status.path("lostHistory").forEach(it -> table.addFields(it, "board", "firstSeq", "lastSeq"));
      System.out.println();
      table.print();
      System.out.println(
          "No replica has these edits in its history. The boards' states have them.");
    }
  }
}
