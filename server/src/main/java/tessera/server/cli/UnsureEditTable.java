package tessera.server.cli;

import tools.jackson.databind.JsonNode;

/** Shows the edits whose fate {@code accept-loss} cannot know. */
final class UnsureEditTable {
  private UnsureEditTable() {}

  /** Returns an empty string if the answer lists none. */
  static String of(JsonNode answer) {
    if (answer.path("unsure").isEmpty()) {
      return "";
    }
    var table = new TextTable("BOARD", "SUBJECT", "CLIENT", "N", "OPERATIONS");
    for (JsonNode list : answer.path("unsure")) {
      JsonNode board = list.path("board");
      for (JsonNode edit : list.path("edits")) {
        table.add(
            board, edit.path("subject"), edit.path("client"), edit.path("n"), edit.path("ops"));
      }
      if (list.path("unlisted").asInt() > 0) {
        table.add(board, "-", "-", "-", "up to " + list.path("unlisted").asInt() + " more");
      }
    }
    return table.toString();
  }
}
