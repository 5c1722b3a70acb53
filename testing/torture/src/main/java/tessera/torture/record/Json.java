package tessera.torture.record;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Lenient access to JSON: a missing field yields a value that some rule will report. */
public final class Json {
  /** What {@link #number} gives for a missing field. */
  public static final long ABSENT = -1;

  static final JsonMapper MAPPER = new JsonMapper();

  private Json() {}

  public static ObjectNode object() {
    return MAPPER.createObjectNode();
  }

  public static ArrayNode array() {
    return MAPPER.createArrayNode();
  }

  public static ArrayNode array(Collection<String> strings) {
    var array = array();
    strings.forEach(array::add);
    return array;
  }

  /** Parses a text; what is not JSON is kept as evidence, under the status {@code garbled}. */
  public static JsonNode parse(String text) {
    try {
      return text.isBlank() ? object() : MAPPER.readTree(text);
    } catch (JacksonException e) {
      return object().put("status", "garbled").put("message", text);
    }
  }

  public static String text(JsonNode node, String field) {
    var value = node.path(field);
    return value.isString() ? value.stringValue() : "";
  }

  public static long number(JsonNode node, String field) {
    var value = node.path(field);
    return value.isIntegralNumber() ? value.longValue() : ABSENT;
  }

  public static List<String> strings(JsonNode array) {
    var strings = new ArrayList<String>();
    array.forEach(element -> strings.add(element.asString("")));
    return List.copyOf(strings);
  }
}
