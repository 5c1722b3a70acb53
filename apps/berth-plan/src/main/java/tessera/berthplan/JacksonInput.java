package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.app.BadInputException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/**
 * A {@link JsonInput} that uses Jackson and reads any JSON. It makes the final decision on what is
 * malformed, and produces the error messages that senders see.
 */
final class JacksonInput implements JsonInput {
  // Jackson's symbol table is randomly seeded, so an overflow error would occur on only one
  // replica.
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .build();

  private static final int MAX_MESSAGE_CHARS = 400;

  private final JsonParser parser;
  private final String root;
  private String spelling = "";

  private JacksonInput(JsonParser parser, String root) {
    this.parser = parser;
    this.root = root;
  }

  static <T> T read(byte[] json, String root, Function<JsonInput, T> reader) {
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), json)) {
      parser.nextToken();
      T value = reader.apply(new JacksonInput(parser, root));
      if (parser.nextToken() != null) {
        throw bad(root + " must be one JSON value, with nothing after it");
      }
      return value;
    } catch (JacksonException e) {
      throw bad(root + " is not valid JSON: " + e.getOriginalMessage());
    }
  }

  @Override
  public void beginObject() {
    expect(JsonToken.START_OBJECT, "must be an object");
  }

  @Override
  public @Nullable JsonKeyword nextField() {
    String name = nextName();
    return name == null ? null : JsonKeyword.of(name);
  }

  private @Nullable String nextName() {
    String name = parser.nextName();
    if (name != null) {
      parser.nextToken();
    }
    return name;
  }

  @Override
  public @Nullable Utf8Text nextKey(Utf8Text previous) {
    String key = nextName();
    if (key == null) {
      return null;
    }
    // An unpaired surrogate would be encoded as '?', which is a valid id. Return the empty string
    // instead, which matches no id.
    Utf8Text text = Utf8Text.of(key);
    return text.toString().equals(key) ? text : Utf8Text.EMPTY;
  }

  @Override
  public <T> List<T> list(Function<JsonInput, T> item) {
    expect(JsonToken.START_ARRAY, "must be a list");
    var items = new ArrayList<T>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      items.add(item.apply(this));
    }
    return items;
  }

  @Override
  public long integer() {
    expect(JsonToken.VALUE_NUMBER_INT, "must be a whole number, without a point or an exponent");
    if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
        || parser.getLongValue() > Limits.MAX_INTEGER
        || parser.getLongValue() < -Limits.MAX_INTEGER) {
      throw error("must lie within " + Limits.MAX_INTEGER + " of zero");
    }
    return parser.getLongValue();
  }

  @Override
  public Utf8Text text(int maxBytes) {
    expect(JsonToken.VALUE_STRING, "must be a string");
    String text = parser.getString();
    byte[] utf8 = text.getBytes(UTF_8);
    if (utf8.length > maxBytes) {
      throw error("takes " + utf8.length + " bytes; shorten it to " + maxBytes);
    }
    // An unpaired surrogate has no UTF-8 encoding, so it would not survive a snapshot.
    if (!new String(utf8, UTF_8).equals(text)) {
      throw error("holds half of a surrogate pair; send valid Unicode");
    }
    return new Utf8Text(utf8, 0, utf8.length);
  }

  @Override
  public JsonKeyword word() {
    spelling = name().toString();
    return JsonKeyword.of(spelling);
  }

  @Override
  public String spelling() {
    return spelling;
  }

  @Override
  public BadInputException error(String message) {
    return bad(root + parser.streamReadContext().pathAsPointer() + " " + message);
  }

  private void expect(JsonToken token, String message) {
    if (parser.currentToken() != token) {
      throw error(message);
    }
  }

  private static BadInputException bad(String message) {
    return new BadInputException(
        message.length() <= MAX_MESSAGE_CHARS
            ? message
            : message.substring(0, MAX_MESSAGE_CHARS) + "...");
  }
}
