package tessera.berthplan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.app.BadInputException;

/**
 * A fast {@link JsonInput} for the JSON that programs usually write, which does not copy strings.
 * It gives up on anything malformed or merely unusual, such as an escape in a field name, and
 * {@link JacksonInput} then parses the input from the start. Its only obligation is that Jackson
 * would accept whatever it accepts, with the same result.
 */
final class PlainInput implements JsonInput {
  /** The deepest nesting of objects: a plan, its calls, a call, and its fields. */
  private static final int MAX_DEPTH = 4;

  /** The number of digits in {@link Limits#MAX_INTEGER}. */
  private static final int MAX_DIGITS = 16;

  /** It is never shown, and making one at each check would bloat the compiled parser. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final BadInputException NOT_PLAIN = new BadInputException("is not plain");

  private final byte[] json;
  private int at;

  /** Whether an object or list has just begun, so that no comma is expected. */
  private boolean isAtFirst;

  /** For each open object, a bit for each {@link JsonKeyword} that it has had as a field. */
  private final int[] fieldsSeen = new int[MAX_DEPTH];

  private int depth;

  private boolean hasRewritten;

  PlainInput(byte[] json) {
    this.json = json;
  }

  /**
   * Reads a document. It throws {@link BadInputException} if it gives up, although the input may be
   * valid.
   */
  static <T> T read(byte[] json, Function<JsonInput, T> reader) {
    var in = new PlainInput(json);
    T value = reader.apply(in);
    in.require(in.endsAt(json.length));
    return value;
  }

  /** Begins to read a list that has been put in the array, with a zero byte after it. */
  void restartAtList() {
    at = 0;
    depth = 0;
    hasRewritten = false;
    beginList();
  }

  void beginList() {
    begin('[');
  }

  boolean hasItem() {
    return hasNextBefore(']');
  }

  boolean endsAt(int end) {
    peek();
    return at == end;
  }

  /**
   * Works like {@link #text}, but returns a {@link Span} of the array. A string that must be
   * decoded is {@linkplain #hasRewritten rewritten} in its place.
   */
  int span(int maxBytes) {
    take('"');
    int from = at;
    if (skipPlain(maxBytes)) {
      return Span.of(from, at - 1 - from);
    }
    Utf8Text decoded = decode(from - 1, maxBytes);
    require(from + decoded.length() < at);
    decoded.copyTo(json, from);
    hasRewritten = true;
    return Span.of(from, decoded.length());
  }

  boolean hasRewritten() {
    return hasRewritten;
  }

  @Override
  public void beginObject() {
    begin('{');
    fieldsSeen[depth++] = 0;
  }

  @Override
  public @Nullable JsonKeyword nextField() {
    if (!hasMember()) {
      return null;
    }
    JsonKeyword field = word();
    require((fieldsSeen[depth - 1] & field.bit()) == 0);
    fieldsSeen[depth - 1] |= field.bit();
    take(':');
    return field;
  }

  /**
   * Reads the next key. Keys must be in ascending order, as in a snapshot, which rules out
   * duplicates.
   */
  @Override
  public @Nullable Utf8Text nextKey(Utf8Text previous) {
    if (!hasMember()) {
      return null;
    }
    Utf8Text key = name();
    require(previous.compareTo(key) < 0);
    take(':');
    return key;
  }

  @Override
  public <T> List<T> list(Function<JsonInput, T> item) {
    beginList();
    if (!hasItem()) {
      return List.of();
    }
    // Nearly every list has one or two items, and then needs no array.
    T first = item.apply(this);
    if (!hasItem()) {
      return List.of(first);
    }
    List<T> pair = List.of(first, item.apply(this));
    if (!hasItem()) {
      return pair;
    }
    var items = new ArrayList<T>(pair);
    do {
      items.add(item.apply(this));
    } while (hasItem());
    return items;
  }

  /**
   * Reads an integer. A decimal point or an exponent is left unread, and makes the next read fail.
   */
  @Override
  public long integer() {
    boolean isNegative = peek() == '-';
    int from = isNegative ? at + 1 : at;
    int end = from;
    long value = 0;
    while (end < json.length && json[end] >= '0' && json[end] <= '9') {
      value = 10 * value + (json[end++] - '0');
    }
    int digits = end - from;
    require(digits == 1 || (digits > 1 && digits <= MAX_DIGITS && json[from] != '0'));
    require(value <= Limits.MAX_INTEGER);
    at = end;
    return isNegative ? -value : value;
  }

  @Override
  public Utf8Text text(int maxBytes) {
    take('"');
    int from = at;
    return skipPlain(maxBytes)
        ? new Utf8Text(json, from, at - 1 - from)
        : decode(from - 1, maxBytes);
  }

  /** Passes the plain part of a string, and returns whether that was all of it. */
  private boolean skipPlain(int maxBytes) {
    int from = at;
    at = JsonStrings.endOfPlain(json, from, json.length);
    if (at == json.length || json[at] != '"') {
      return false;
    }
    require(at++ - from <= maxBytes);
    return true;
  }

  @Override
  public JsonKeyword word() {
    take('"');
    int from = at;
    int end = JsonStrings.endOfPlain(json, from, json.length);
    JsonKeyword word = JsonKeyword.find(json, from, end - from);
    require(end < json.length && json[end] == '"' && word != JsonKeyword.OTHER);
    at = end + 1;
    return word;
  }

  /** Returns an empty string, because this parser's error messages are never shown. */
  @Override
  public String spelling() {
    return "";
  }

  @Override
  public BadInputException error(String message) {
    return new BadInputException(message);
  }

  /** Uses Jackson to decode one string that has escapes or is not ASCII. */
  private Utf8Text decode(int openingQuote, int maxBytes) {
    for (boolean isEscaped = false; ; at++) {
      // Jackson would take a zero byte near the start of its input as a sign of UTF-16.
      require(at < json.length && json[at] != 0);
      if (json[at] == '"' && !isEscaped) {
        byte[] string = Arrays.copyOfRange(json, openingQuote, ++at);
        return JacksonInput.read(string, "string", in -> in.text(maxBytes));
      }
      isEscaped = json[at] == '\\' && !isEscaped;
    }
  }

  private void begin(char opening) {
    take(opening);
    isAtFirst = true;
  }

  private boolean hasMember() {
    boolean hasMember = hasNextBefore('}');
    depth -= hasMember ? 0 : 1;
    return hasMember;
  }

  private boolean hasNextBefore(char closing) {
    boolean isCommaDue = !isAtFirst;
    isAtFirst = false;
    if (peek() == closing) {
      at++;
      return false;
    }
    if (isCommaDue) {
      take(',');
    }
    return true;
  }

  private void take(char expected) {
    require(peek() == expected);
    at++;
  }

  /** Skips white space, and returns the byte after it, or zero at the end. */
  private byte peek() {
    return at < json.length && json[at] > ' ' ? json[at] : peekAfterSpace();
  }

  private byte peekAfterSpace() {
    for (; at < json.length; at++) {
      byte next = json[at];
      if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) {
        return next;
      }
    }
    return 0;
  }

  void require(boolean isPlain) {
    if (!isPlain) {
      throw NOT_PLAIN;
    }
  }
}
