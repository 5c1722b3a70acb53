package tessera.server.cli;

import static java.util.stream.Collectors.joining;

import tools.jackson.databind.JsonNode;

/** Prints what the reports say of moves that a loss has left half applied. */
final class HalfMoveTable {
  private static final int MAX_BOARDS_NAMED = 20;

  private HalfMoveTable() {}

  /** Prints the half moves in a board's report, and why there may be more. */
  static void print(JsonNode board) {
    JsonNode moves = board.path("halfMoves");
    if (!moves.isEmpty()) {
      System.out.printf("%nA loss has left these moves half applied:%n");
      var table = new TextTable("SUBJECT", "CLIENT", "N", "APPLIED ON", "MISSING FROM", "UNKNOWN");
      for (JsonNode move : moves) {
        table.add(
            move.path("subject"),
            move.path("client"),
            move.path("n"),
            move.path("appliedOn")
                .propertyStream()
                .map(share -> share.getKey() + " at " + share.getValue().asString())
                .collect(joining(", ")),
            move.path("missingFrom"),
            move.path("unknownOn"));
      }
      table.print();
      System.out.println(
          "The history shows each part that was applied. Finish or undo the move with a new edit.");
    }
    if (!board.path("unchecked").isEmpty()) {
      System.out.printf("%nMoves may be half applied without being listed:%n");
    }
    for (JsonNode gap : board.path("unchecked")) {
      System.out.printf("  %s: %s.%n", gap.path("board").asString(), gap.path("reason").asString());
    }
  }

  /** Says where to look, if the fleet's status names boards that have had a loss. */
  static void printPointer(JsonNode status) {
    JsonNode boards = status.path("recovered");
    if (!boards.isEmpty()) {
      System.out.printf(
          "These boards have had a loss: %s%s. `tessera board show BOARD` lists any moves that it"
              + " left half applied.%n",
          boards
              .valueStream()
              .limit(MAX_BOARDS_NAMED)
              .map(JsonNode::asString)
              .collect(joining(", ")),
          boards.size() > MAX_BOARDS_NAMED ? " and more" : "");
    }
  }
}
