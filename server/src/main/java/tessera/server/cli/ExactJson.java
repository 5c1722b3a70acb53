package tessera.server.cli;

import java.math.BigDecimal;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Reads users' JSON, in which a number that a {@code double} would change keeps its text. A name
 * that is given twice is an error.
 */
final class ExactJson {
  /** It has no limit that a board's state may exceed, and no table in which names could collide. */
  static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxNumberLength(Integer.MAX_VALUE)
                          .maxStringLength(Integer.MAX_VALUE)
                          .build())
                  .build())
          .build();

  private ExactJson() {}

  static JsonNode read(String json) {
    JsonNode checked =
        MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).readTree(json);
    try (JsonParser parser = MAPPER.createParser(json)) {
      return parser.nextToken() == null ? checked : valueAt(parser);
    }
  }

  private static JsonNode valueAt(JsonParser parser) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = nodes.objectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          object.set(name, valueAt(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = nodes.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(valueAt(parser));
        }
        yield array;
      }
      case VALUE_NUMBER_FLOAT ->
          fitsDouble(parser.getString())
              ? nodes.numberNode(parser.getDoubleValue())
              : nodes.rawValueNode(new RawValue(parser.getString()));
      case VALUE_NUMBER_INT -> nodes.numberNode(parser.getBigIntegerValue());
      case VALUE_STRING -> nodes.stringNode(parser.getString());
      case VALUE_TRUE, VALUE_FALSE -> nodes.booleanNode(parser.getBooleanValue());
      default -> nodes.nullNode();
    };
  }

  private static boolean fitsDouble(String number) {
    try {
      return BigDecimal.valueOf(Double.parseDouble(number)).compareTo(new BigDecimal(number)) == 0;
    } catch (NumberFormatException outOfRange) {
      return false;
    }
  }
}
