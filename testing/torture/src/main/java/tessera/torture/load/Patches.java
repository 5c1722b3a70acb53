package tessera.torture.load;

import tessera.torture.plan.Document;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Generates JSON Patches, for documents with a counter, a queue, and cards named like the ships.
 */
final class Patches {
  private static final int QUEUE = 6;

  private final Clients clients;

  Patches(Clients clients) {
    this.clients = clients;
  }

  static JsonNode init() {
    return Json.parse("{\"count\": 0, \"queue\": [], \"cards\": {}}");
  }

  /** A patch that changes nothing, and so is sure to apply. */
  static ArrayNode harmless() {
    return Json.array().add(op("add", "/a~1b").put("value", true)).add(op("remove", "/a~1b"));
  }

  ArrayNode onOneBoard(Board board, String card) {
    var ops = Json.array();
    String path = "/cards/" + card;
    String place = "/queue/" + clients.random.nextInt(QUEUE);
    boolean crowded = at(board, "/queue").size() >= QUEUE;
    return switch (clients.random.nextInt(10)) {
      case 0, 1 ->
          ops.add(test(board, "/count"))
              .add(op("replace", "/count").put("value", at(board, "/count").asLong(0) + 1));
      case 2, 3 -> put(card);
      case 4 -> take(board, card);
      case 5 -> ops.add(crowded ? op("remove", place) : op("copy", "/queue/-").put("from", path));
      case 6 -> ops.add(op("move", "/queue/0").put("from", place));
      // The first half must be undone when the second fails.
      case 7 -> put(card).add(test(board, "/count"));
      default -> ops.add(op("replace", path + "/n").put("value", clients.random.nextInt(1_000)));
    };
  }

  /** The half of a move that gives a card up, unless it has changed. */
  ArrayNode take(Board board, String card) {
    return Json.array().add(test(board, "/cards/" + card)).add(op("remove", "/cards/" + card));
  }

  ArrayNode put(String card) {
    var value = Json.object().put("title", "⚓ " + card).put("n", clients.random.nextInt(1_000));
    return Json.array().add(op("add", "/cards/" + card).set("value", value));
  }

  private static ObjectNode test(Board board, String path) {
    var seen = at(board, path);
    return seen.isMissingNode()
        ? op("test", path).put("value", false)
        : op("test", path).set("value", seen);
  }

  private static JsonNode at(Board board, String path) {
    return ((Document) board.state).root().at(path);
  }

  private static ObjectNode op(String op, String path) {
    return Json.object().put("op", op).put("path", path);
  }
}
