package tessera.client;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Guards what is pasted into requests: a server can't say which request it was unable to parse. */
final class Json {
  /**
   * Board ids are field names. Jackson would keep them in a table that it copies for each parser
   * that meets a new one, which with thousands of boards is nearly every parser.
   */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .build();

  private static final Pattern BOARD_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private Json() {}

  static JsonParser parser(String json) {
    return FACTORY.createParser(ObjectReadContext.empty(), json);
  }

  static String boardId(String id) {
    if (!BOARD_ID.matcher(id).matches()) {
      throw new IllegalArgumentException("a board's id matches " + BOARD_ID + ", unlike " + id);
    }
    return id;
  }

  /** Returns {@code json} if it is exactly one array or object, as {@code opening} says. */
  static String checked(String json, JsonToken opening) {
    try (JsonParser in = parser(json)) {
      if (in.nextToken() != opening || in.skipChildren().nextToken() != null) {
        throw new IllegalArgumentException("expected one JSON value from " + opening.asString());
      }
      return json;
    } catch (JacksonException e) {
      throw new IllegalArgumentException("not JSON: " + e.getOriginalMessage(), e);
    }
  }

  static String quoted(String text) {
    var out = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, out);
    return out.append('"').toString();
  }

  static String array(List<String> texts) {
    return texts.stream().map(Json::quoted).collect(Collectors.joining(",", "[", "]"));
  }
}
