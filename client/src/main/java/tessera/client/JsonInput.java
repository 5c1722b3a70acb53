package tessera.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/**
 * Jackson's parser together with its text, so that states and operations can be passed on as they
 * were written. Each method reads the value at which the parser stands.
 */
final class JsonInput {
  /** For a user's JSON. A message may wrap it in a few more levels. */
  static final JsonFactory OF_USER = factory(500);

  static final JsonFactory OF_SERVER = factory(1_000);

  private final String text;
  private final JsonParser parser;

  private JsonInput(String text, JsonParser parser) {
    this.text = text;
    this.parser = parser;
  }

  /** Users choose the names in a state, so no table may collect them. The server limits lengths. */
  private static JsonFactory factory(int maxDepth) {
    return JsonFactory.builder()
        .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(maxDepth)
                .maxNameLength(Integer.MAX_VALUE)
                .maxNumberLength(Integer.MAX_VALUE)
                .maxStringLength(Integer.MAX_VALUE)
                .build())
        .build();
  }

  /** Reads a text that is exactly one value, or throws {@link IllegalArgumentException}. */
  static void read(JsonFactory factory, String text, Consumer<JsonInput> reader) {
    try (JsonParser parser = factory.createParser(ObjectReadContext.empty(), text)) {
      require(parser.nextToken() != null, "a value");
      reader.accept(new JsonInput(text, parser));
      require(parser.nextToken() == null, "the end");
    } catch (JacksonException e) {
      throw new IllegalArgumentException("not JSON: " + e.getOriginalMessage(), e);
    }
  }

  boolean isAt(JsonToken token) {
    return parser.hasToken(token);
  }

  String string() {
    require(isAt(JsonToken.VALUE_STRING), "a string");
    return parser.getString();
  }

  long integer() {
    require(isAt(JsonToken.VALUE_NUMBER_INT), "an integer");
    return parser.getLongValue();
  }

  boolean flag() {
    skip();
    return isAt(JsonToken.VALUE_TRUE);
  }

  String verbatim() {
    int from = (int) parser.currentTokenLocation().getCharOffset();
    skip();
    parser.finishToken();
    return text.substring(from, (int) parser.currentLocation().getCharOffset());
  }

  void skip() {
    parser.skipChildren();
  }

  /** Gives the reader each name of an object. It must read that member's value. */
  void forEachMember(Consumer<String> reader) {
    require(isAt(JsonToken.START_OBJECT), "an object");
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      reader.accept(name);
    }
  }

  void forEachItem(Runnable reader) {
    require(isAt(JsonToken.START_ARRAY), "an array");
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      reader.run();
    }
  }

  <T> List<T> list(Function<JsonInput, T> reader) {
    var items = new ArrayList<T>();
    forEachItem(() -> items.add(reader.apply(this)));
    return List.copyOf(items);
  }

  private static void require(boolean holds, String expected) {
    if (!holds) {
      throw new IllegalArgumentException("not JSON: expected " + expected);
    }
  }
}
