package tessera.jsondoc;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Generates random patches, for paths that exist and for paths close to them. */
final class Patches {
  static final String INIT =
      "{\"a\": {\"a\": 1, \"b\": [1, 2]}, \"b\": [{\"a\": 1}, []], \"c\": {}}";

  private static final JsonMapper JSON = JsonMapper.shared();
  private static final List<String> KINDS =
      List.of("add", "add", "add", "remove", "replace", "move", "copy", "test");
  private static final List<String> TOKENS =
      List.of("a", "b", "ab", "a~1b", "", "0", "1", "01", "-");
  private static final List<String> VALUES =
      List.of("1", "2", "null", "\"a\"", "{}", "[]", "[1, 2]", "{\"a\": {\"b\": 1}}");

  private Patches() {}

  static String next(RandomGenerator random, JsonNode state) {
    var patch = JSON.createArrayNode();
    do {
      String kind = oneOf(random, KINDS);
      String path = aPath(random, state, kind.equals("add") ? 2 : 6);
      ObjectNode op = patch.addObject().put("op", kind).put("path", path);
      op.put("from", aPath(random, state, 10));
      boolean guessesRight = kind.equals("test") && !state.at(path).isMissingNode();
      op.set("value", guessesRight && random.nextInt(4) > 0 ? state.at(path) : aValue(random));
    } while (random.nextInt(3) == 0);
    return patch.toString();
  }

  private static JsonNode aValue(RandomGenerator random) {
    return JSON.readTree(oneOf(random, VALUES));
  }

  private static String aPath(RandomGenerator random, JsonNode state, int oneInThisManyIsNew) {
    List<String> paths = new ArrayList<>();
    collect(state, "", paths);
    String path = oneOf(random, paths);
    boolean isNew = random.nextInt(path.isEmpty() ? 1 : oneInThisManyIsNew) == 0;
    return isNew && random.nextInt(30) > 0 ? path + "/" + oneOf(random, TOKENS) : path;
  }

  private static void collect(JsonNode node, String path, List<String> paths) {
    paths.add(path);
    node.forEachEntry((name, child) -> collect(child, path + "/" + name.replace("/", "~1"), paths));
    for (int i = 0; node.isArray() && i < node.size(); i++) {
      collect(node.get(i), path + "/" + i, paths);
    }
  }

  private static String oneOf(RandomGenerator random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
