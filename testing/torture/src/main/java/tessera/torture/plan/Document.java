package tessera.torture.plan;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Set;
import java.util.TreeSet;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One state of a {@code json} board, patched as RFC 6902 says. Its root stays an object. */
public record Document(JsonNode root) implements Model {
  public static final String APP = "json";

  private record Result(Document state, Set<String> objections) implements Outcome {}

  @Override
  public Outcome apply(JsonNode ops, long seq) {
    var next = new Document(root.deepCopy());
    for (var op : ops) {
      String path = Json.text(op, "path");
      if (Json.text(op, "op").equals("test") && next.has(path)) {
        if (digest(next.root.at(path)) != digest(op.path("value"))) {
          return new Result(this, Set.of("test_failed"));
        }
      } else if (!next.change(op, path)) {
        return new Result(this, Set.of("missing"));
      }
    }
    return new Result(next, Set.of());
  }

  /** Applies one operation, and returns whether every path that it names existed. */
  private boolean change(JsonNode op, String path) {
    String from = Json.text(op, "from");
    var value = op.has("from") ? root.at(from) : op.path("value");
    return switch (Json.text(op, "op")) {
      case "add" -> add(path, value);
      case "remove" -> remove(path);
      case "replace" -> remove(path) && add(path, value);
      case "move" -> remove(from) && add(path, value);
      case "copy" -> has(from) && add(path, value);
      default -> false;
    };
  }

  private boolean has(String path) {
    return !root.at(path).isMissingNode();
  }

  private boolean add(String path, JsonNode value) {
    String key = key(path);
    if (parent(path) instanceof ObjectNode object) {
      object.set(key, value.deepCopy());
      return true;
    }
    if (parent(path) instanceof ArrayNode array && key.matches("-|0|[1-9]\\d*")) {
      int index = key.equals("-") ? array.size() : Integer.parseInt(key);
      if (index <= array.size()) {
        array.insert(index, value.deepCopy());
        return true;
      }
    }
    return false;
  }

  private boolean remove(String path) {
    if (!has(path)) {
      return false;
    }
    if (parent(path) instanceof ObjectNode object) {
      object.remove(key(path));
    } else if (parent(path) instanceof ArrayNode array) {
      array.remove(Integer.parseInt(key(path)));
    }
    return true;
  }

  private JsonNode parent(String path) {
    return root.at(path.substring(0, path.lastIndexOf('/')));
  }

  private static String key(String path) {
    return path.substring(path.lastIndexOf('/') + 1).replace("~1", "/").replace("~0", "~");
  }

  @Override
  public long digest() {
    return digest(root);
  }

  /** Members have no order, and numbers are doubles. */
  private static long digest(JsonNode node) {
    var digest = Hashing.komihash5_0().hashStream().putString(node.getNodeType().name());
    if (node.isObject()) {
      for (String name : new TreeSet<>(node.propertyNames())) {
        digest.putString(name).putLong(digest(node.path(name)));
      }
    } else if (node.isArray()) {
      node.forEach(element -> digest.putLong(digest(element)));
    } else if (node.isNumber()) {
      digest.putDouble(node.asDouble());
    } else {
      digest.putString(node.toString());
    }
    return digest.getAsLong();
  }
}
