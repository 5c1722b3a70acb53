package tessera.server.cli;

import tools.jackson.databind.JsonNode;

/** Tells an operator which boards' histories are short of copies, or have gaps. */
final class HistoryReport {
  private HistoryReport() {}

  static void print(JsonNode status) {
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
