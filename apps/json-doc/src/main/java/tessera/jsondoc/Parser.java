package tessera.jsondoc;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.app.BadInputException;
import tessera.app.ParseCache;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads documents and patches. It accepts only interoperable JSON (RFC 7493), which has no
 * duplicate names, no unpaired surrogates, and only numbers that a double can represent.
 */
final class Parser {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          // A shared symbol table fails on collisions, so the result would depend on earlier
          // input.
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          // A path can create a name of any length, and the snapshot must still be readable.
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNameLength(Document.MAX_SIZE).build())
          .build();

  /** A value takes a hundred times its text, if that is one digit. */
  private static final int MAX_CACHED_VALUES = 16;

  private static final ThreadLocal<ParseCache<List<Op>>> RECENT =
      ThreadLocal.withInitial(() -> new ParseCache<>(Parser::patch, Parser::isSmall));

  private final JsonParser in;
  private int values;

  private Parser(JsonParser in) {
    this.in = in;
  }

  static Value document(byte[] json) {
    return read(json, parser -> parser.value(Document.MAX_DEPTH));
  }

  static List<Op> patch(byte[] json) {
    return read(json, Parser::ops);
  }

  static ParseCache<List<Op>> recent() {
    return RECENT.get();
  }

  private static boolean isSmall(List<Op> patch) {
    int values = 0;
    for (Op op : patch) {
      values += op instanceof Op.WithValue given ? given.value().values() : 1;
    }
    return values <= MAX_CACHED_VALUES;
  }

  private static <T> T read(byte[] json, Function<Parser, T> whole) {
    try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), json)) {
      require(in.nextToken() != null, "there is no JSON value");
      T result = whole.apply(new Parser(in));
      require(in.nextToken() == null, "something follows the JSON value");
      return result;
    } catch (JacksonException e) {
      throw new BadInputException("this is not JSON: " + e.getOriginalMessage());
    }
  }

  private List<Op> ops() {
    require(in.currentToken() == JsonToken.START_ARRAY, "a patch is an array of operations");
    List<Op> ops = new ArrayList<>(2);
    while (in.nextToken() != JsonToken.END_ARRAY) {
      try {
        ops.add(op());
      } catch (BadInputException e) {
        throw new BadInputException("operation " + ops.size() + ": " + e.getMessage());
      }
    }
    return ops;
  }

  private Op op() {
    require(in.currentToken() == JsonToken.START_OBJECT, "it must be an object");
    String kind = null;
    String path = null;
    String from = null;
    Value value = null;
    boolean ifAbsent = false;
    Set<String> seen = new HashSet<>(4);
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      require(seen.add(name), "it has a name twice");
      in.nextToken();
      switch (name) {
        case "op" -> kind = stringOrNull();
        case "path" -> path = stringOrNull();
        case "from" -> from = stringOrNull();
        case "value" -> value = value(Document.MAX_DEPTH);
        default -> {
          ifAbsent |= name.equals("ifAbsent") && in.currentToken() == JsonToken.VALUE_TRUE;
          in.skipChildren();
        }
      }
    }
    Pointer to = Pointer.parse(needed(path, "path"));
    return switch (needed(kind, "op")) {
      case "add" -> new Op.Add(to, needed(value, "value"), ifAbsent);
      case "replace" -> new Op.Replace(to, needed(value, "value"));
      case "test" -> new Op.Test(to, needed(value, "value"));
      case "copy" -> new Op.Copy(Pointer.parse(needed(from, "from")), to);
      case "move" -> {
        Pointer source = Pointer.parse(needed(from, "from"));
        require(!to.isInside(source), "a value cannot move into itself");
        yield new Op.Move(source, to);
      }
      case "remove" -> {
        require(!to.isRoot(), "the whole document can be replaced, but not removed");
        yield new Op.Remove(to);
      }
      default -> throw new BadInputException("\"op\" is add, remove, replace, move, copy or test");
    };
  }

  private Value value(int depthLeft) {
    JsonToken token = in.currentToken();
    // Each value takes far more heap than text, so the limit cannot wait until all are read.
    require(++values <= Document.MAX_SIZE / Value.OVERHEAD_BYTES, "the document is too large");
    if (token.isStructStart() && depthLeft == 0) {
      throw new BadInputException("a document nests at most " + Document.MAX_DEPTH + " deep");
    }
    return switch (token) {
      case START_OBJECT -> object(depthLeft - 1);
      case START_ARRAY -> array(depthLeft - 1);
      case VALUE_STRING -> Scalar.of(wellFormed(in.getString()));
      case VALUE_TRUE -> Scalar.TRUE;
      case VALUE_FALSE -> Scalar.FALSE;
      case VALUE_NULL -> Scalar.NULL;
      default -> number();
    };
  }

  private Value object(int depthLeft) {
    var members = new TreeMap<String, Entry>();
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      Entry member = Entry.member(wellFormed(name), value(depthLeft));
      require(members.put(name, member) == null, "an object has a name twice");
    }
    return Container.of(false, EntryTree.of(new ArrayList<>(members.values())));
  }

  private Value array(int depthLeft) {
    List<Entry> elements = new ArrayList<>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      elements.add(Entry.element(value(depthLeft)));
    }
    return Container.of(true, EntryTree.of(elements));
  }

  /**
   * Reads a number. A fraction may be rounded, but a large integer is probably an id, so it is
   * refused if rounding would change it.
   */
  private Value number() {
    String text = in.getString();
    double number = Double.parseDouble(text);
    require(Double.isFinite(number), "a number is too large for a double");
    if (in.currentToken() == JsonToken.VALUE_NUMBER_INT
        && Math.abs(number) >= Scalar.MAX_EXACT_INTEGER
        && new BigDecimal(text).compareTo(new BigDecimal(Scalar.textOf(number))) != 0) {
      throw new BadInputException("numbers are doubles, so send " + text + " as a string");
    }
    return Scalar.of(number);
  }

  private @Nullable String stringOrNull() {
    in.skipChildren();
    return in.currentToken() == JsonToken.VALUE_STRING ? wellFormed(in.getString()) : null;
  }

  private static String wellFormed(String string) {
    for (int i = 0; i < string.length(); i++) {
      if (Character.isSurrogate(string.charAt(i))) {
        require(
            Character.isSupplementaryCodePoint(string.codePointAt(i++)),
            "a string holds half a surrogate pair");
      }
    }
    return string;
  }

  private static <T> T needed(@Nullable T field, String name) {
    if (field == null) {
      throw new BadInputException("it lacks a proper \"" + name + "\"");
    }
    return field;
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new BadInputException(message);
    }
  }
}
