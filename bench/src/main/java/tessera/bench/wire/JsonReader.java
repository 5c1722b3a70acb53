package tessera.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Parses JSON in place, and throws {@link IllegalArgumentException} for anything that RFC 8259
 * forbids.
 *
 * <p>A message is a few hundred bytes, most of which are passed on unparsed. Setting up a general
 * parser for each message cost more than parsing it; see {@code
 * journal/experiments/generator-speed.md}.
 */
public final class JsonReader {
  private static final int MAX_DEPTH = 500;
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final VarHandle EIGHT_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int end;
  private int at;

  /** Whether the last thing read opened an array or object, so that no comma is due. */
  private boolean opened;

  /** Whether the last string had an escape in it. */
  private boolean escaped;

  public JsonReader(byte[] bytes, int from, int end) {
    this.bytes = bytes;
    this.at = from;
    this.end = end;
  }

  /** The first byte of whatever comes next, or -1 at the end. */
  public int peek() {
    for (; at < end; at++) {
      int next = bytes[at] & 0xff;
      if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) {
        return next;
      }
    }
    return -1;
  }

  public void open(char bracket) {
    expect(bracket);
    opened = true;
  }

  /** Moves to the next element or member, or past the closing bracket. */
  public boolean hasNext(char closing) {
    boolean first = opened;
    opened = false;
    if (peek() == closing) {
      at++;
      return false;
    } else if (!first) {
      expect(',');
    }
    return true;
  }

  /** The name of an object's next member, or null past its end. */
  public @Nullable String nextName() {
    if (!hasNext('}')) {
      return null;
    }
    String name = word();
    expect(':');
    return name;
  }

  /** Reads a string, and returns the interned instance if it is one of the API's keywords. */
  public String word() {
    int from = skipString();
    String known = InternedStrings.find(bytes, from, at - 1);
    return known != null ? known : decode(from, at - 1);
  }

  public String string() {
    int from = skipString();
    return decode(from, at - 1);
  }

  public long integer() {
    boolean negative = peek() == '-' && take('-');
    int from = at;
    long value = 0;
    for (; at < end && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
      value = Math.addExact(Math.multiplyExact(value, 10), bytes[at] - '0');
    }
    require(at > from, "a number");
    return negative ? -value : value;
  }

  /** Reads an object whose values are all integers. */
  public Map<String, Long> integers() {
    open('{');
    Map<String, Long> numbers = Map.of();
    for (String key = nextName(); key != null; key = nextName()) {
      if (numbers.isEmpty()) {
        numbers = Map.of(key, integer());
      } else {
        var more = new LinkedHashMap<>(numbers);
        more.put(key, integer());
        numbers = Collections.unmodifiableMap(more);
      }
    }
    return numbers;
  }

  /** The next value, as it was written. */
  public String verbatim() {
    peek();
    int from = at;
    skip();
    return new String(bytes, from, at - from, UTF_8);
  }

  public void skip() {
    skip(0);
  }

  public void expectEnd() {
    require(peek() == -1, "the end");
  }

  private void skip(int depth) {
    require(depth < MAX_DEPTH, "less nesting");
    switch (peek()) {
      case '"' -> skipString();
      case '{' -> {
        for (open('{'); hasNext('}'); skip(depth + 1)) {
          skipString();
          expect(':');
        }
      }
      case '[' -> {
        open('[');
        while (hasNext(']')) {
          skip(depth + 1);
        }
      }
      case 't' -> skipLiteral("true");
      case 'f' -> skipLiteral("false");
      case 'n' -> skipLiteral("null");
      default -> skipNumber();
    }
  }

  /** Returns where the string's content starts. */
  private int skipString() {
    expect('"');
    int from = at;
    escaped = false;
    while (true) {
      skipPlainWords();
      require(at < end, "a closing quote");
      int next = bytes[at++] & 0xff;
      if (next == '"') {
        return from;
      } else if (next == '\\') {
        escaped = true;
        unescape();
      } else {
        require(next >= ' ', "an escape");
      }
    }
  }

  /** Skips eight bytes at a time, up to a quote, a backslash or a control character. */
  private void skipPlainWords() {
    int next = at;
    for (; next + Long.BYTES <= end; next += Long.BYTES) {
      long word = (long) EIGHT_BYTES.get(bytes, next);
      long stops = below(word ^ '"' * ONES, 1) | below(word ^ '\\' * ONES, 1) | below(word, ' ');
      if (stops != 0) {
        next += Long.numberOfTrailingZeros(stops) / Byte.SIZE;
        break;
      }
    }
    at = next;
  }

  /**
   * Marks the first byte that is below {@code limit}, and perhaps later ones (Hacker's Delight).
   */
  private static long below(long word, int limit) {
    return (word - limit * ONES) & ~word & (ONES << 7);
  }

  /** Reads what follows a backslash. */
  private char unescape() {
    if (take('u')) {
      int code = 0;
      for (int i = 0; i < 4; i++) {
        require(at < end && Character.digit(bytes[at], 16) >= 0, "a hex digit");
        code = 16 * code + Character.digit(bytes[at++], 16);
      }
      return (char) code;
    }
    int index = at < end ? "\"\\/bfnrt".indexOf(bytes[at++]) : -1;
    require(index >= 0, "an escape");
    return "\"\\/\b\f\n\r\t".charAt(index);
  }

  private String decode(int from, int to) {
    if (!escaped) {
      return new String(bytes, from, to - from, UTF_8);
    }
    var text = new StringBuilder();
    for (at = from; at < to; ) {
      if (take('\\')) {
        text.append(new String(bytes, from, at - 1 - from, UTF_8)).append(unescape());
        from = at;
      } else {
        at++;
      }
    }
    at = to + 1;
    return text.append(new String(bytes, from, to - from, UTF_8)).toString();
  }

  private void skipNumber() {
    take('-');
    if (!take('0')) {
      skipDigits();
    }
    if (take('.')) {
      skipDigits();
    }
    if (take('e') || take('E')) {
      if (!take('+')) {
        take('-');
      }
      skipDigits();
    }
  }

  private void skipDigits() {
    int from = at;
    while (at < end && bytes[at] >= '0' && bytes[at] <= '9') {
      at++;
    }
    require(at > from, "a value");
  }

  private void skipLiteral(String literal) {
    for (int i = 0; i < literal.length(); i++) {
      require(take(literal.charAt(i)), literal);
    }
  }

  private boolean take(char wanted) {
    boolean found = at < end && bytes[at] == wanted;
    at += found ? 1 : 0;
    return found;
  }

  private void expect(char wanted) {
    if (peek() != wanted) {
      throw malformed("'" + wanted + "'");
    }
    at++;
  }

  private void require(boolean holds, String expected) {
    if (!holds) {
      throw malformed(expected);
    }
  }

  private IllegalArgumentException malformed(String expected) {
    return new IllegalArgumentException("not JSON: expected " + expected + " at byte " + at);
  }
}
