package example.stock;

import java.util.SortedMap;
import java.util.TreeMap;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.State;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The stock app. A state looks like {@code {"bolts": 10}}, and an edit like {@code [{"item":
 * "bolts", "add": -3}]}.
 */
public final class StockApp implements App {
  /**
   * A default mapper keeps a table of the names that it has read, and throws if too many collide.
   * That can happen on one replica and not on another, so this one has no such table.
   */
  static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
              .build());

  @Override
  public String name() {
    return "stock";
  }

  @Override
  public State create(byte[] initJson) {
    JsonNode init = JSON.readTree(initJson);
    require(init.isObject(), "give each item its count, as in {\"bolts\": 10}");
    var counts = new TreeMap<String, Long>();
    for (var item : init.properties()) {
      JsonNode count = item.getValue();
      require(count.isIntegralNumber() && count.longValue() >= 0, "a count is 0 or more");
      counts.put(item.getKey(), count.longValue());
    }
    return new Stock(counts);
  }

  @Override
  public State restore(byte[] stateJson) {
    return create(stateJson);
  }

  @Override
  public void validate(byte[] opsJson) {
    changesIn(opsJson);
  }

  /**
   * Returns each item's net change. The map is sorted, so that every replica reports the same
   * error.
   */
  static SortedMap<String, Long> changesIn(byte[] opsJson) {
    var changes = new TreeMap<String, Long>();
    for (JsonNode op : JSON.readTree(opsJson)) {
      require(
          op.path("item").isString() && op.path("add").isInt(),
          "an operation is like {\"item\": \"bolts\", \"add\": -3}");
      changes.merge(op.path("item").asString(), op.path("add").longValue(), Long::sum);
    }
    return changes;
  }

  private static void require(boolean holds, String advice) {
    if (!holds) {
      throw new BadInputException(advice);
    }
  }
}
