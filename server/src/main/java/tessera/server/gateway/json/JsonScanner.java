package tessera.server.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;

/**
 * Checks JSON syntax (RFC 8259) in place on UTF-8 bytes. Most of a request is an application's
 * operations, which need only be checked and copied, and a general parser would spend most of its
 * time building values that are then discarded. A syntax error throws a {@link
 * RequestDeniedException}, and ends the scan.
 */
final class JsonScanner {
  static final int END = -1;

  // These are Jackson's limits, so that an application that uses it can read whatever is accepted.
  private static final int MAX_NUMBER_BYTES = 1_000;
  private static final int MAX_NAME_BYTES = 50_000;

  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";

  private final byte[] in;
  private final int length;
  private int at;
  private int latestSpace = -1;
  private int latestEscape = -1;

  JsonScanner(byte[] utf8) {
    this(utf8, utf8.length);
  }

  JsonScanner(byte[] utf8, int length) {
    this.in = utf8;
    this.length = length;
  }

  int offset() {
    return at;
  }

  /** The first byte of the next token, or {@link #END}. */
  int peek() {
    int next = current();
    while (next == ' ' || next == '\n' || next == '\r' || next == '\t') {
      latestSpace = at++;
      next = current();
    }
    return next;
  }

  boolean isAtNumber() {
    return peek() == '-' || isDigit(current());
  }

  /** Steps over the opening bracket that is next, and says whether anything is inside. */
  boolean enter() {
    return !take(in[at++] == '{' ? '}' : ']');
  }

  /** After an element, returns true if a comma follows and false if {@code closer} does. */
  boolean hasMore(char closer) {
    if (take(',')) {
      return true;
    }
    require(take(closer), closer == '}' ? "a comma or }" : "a comma or ]");
    return false;
  }

  /** Reads a field's name and its colon. */
  String name() {
    peek();
    int start = at;
    return text(start, skipName());
  }

  String string() {
    peek();
    int start = at;
    skipString();
    return text(start, at);
  }

  /** Works like {@link #name}, for a name that many requests share. */
  String commonName() {
    peek();
    int start = at;
    return commonText(start, skipName());
  }

  /** Works like {@link #string}, for a value that many requests share. */
  String commonString() {
    peek();
    int start = at;
    skipString();
    return commonText(start, at);
  }

  private String commonText(int start, int end) {
    String known = CommonWords.find(in, start + 1, end - 1);
    return known != null ? known : text(start, end);
  }

  /** A number as it was written. */
  String number() {
    peek();
    int start = at;
    skipNumber();
    return new String(in, start, at - start, UTF_8);
  }

  /** Reads a number, and returns -1 unless it is a non-negative integer that fits in a long. */
  long count() {
    boolean signed = peek() == '-';
    int start = signed ? at + 1 : at;
    skipNumber();
    long count = 0;
    for (int i = start; i < at; i++) {
      int digit = in[i] - '0';
      if (!isDigit(in[i]) || count > Long.MAX_VALUE / 10 || count * 10 + digit < 0) {
        return -1;
      }
      count = count * 10 + digit;
    }
    return signed && count > 0 ? -1 : count;
  }

  /** Skips a value. It uses no recursion, so that it can continue past {@code maxDepth}. */
  void skipValue(int maxDepth, Runnable onTooDeep) {
    var isObject = new BitSet();
    int depth = 0;
    while (true) {
      int first = peek();
      boolean entered = false;
      if (first == '{' || first == '[') {
        if (depth == maxDepth) {
          onTooDeep.run();
        }
        entered = enter();
      } else {
        skipScalar(first);
      }
      if (entered) {
        isObject.set(++depth, first == '{');
      } else {
        while (depth > 0 && !hasMore(isObject.get(depth) ? '}' : ']')) {
          depth--;
        }
      }
      if (depth == 0) {
        return;
      } else if (isObject.get(depth)) {
        skipName();
      }
    }
  }

  /** What was scanned since {@code start}, less the white space between its tokens. */
  byte[] compactSince(int start) {
    if (latestSpace < start) {
      return Arrays.copyOfRange(in, start, at);
    }
    var compact = ByteBuffer.allocate(at - start);
    boolean quoted = false;
    for (int i = start; i < at; i++) {
      if (quoted || in[i] > ' ') {
        compact.put(in[i]);
      }
      if (in[i] == '\\') {
        compact.put(in[++i]);
      } else if (in[i] == '"') {
        quoted = !quoted;
      }
    }
    return Arrays.copyOf(compact.array(), compact.position());
  }

  private void skipScalar(int first) {
    switch (first) {
      case '"' -> skipString();
      case 't' -> skipWord("true");
      case 'f' -> skipWord("false");
      case 'n' -> skipWord("null");
      default -> skipNumber();
    }
  }

  private void skipWord(String word) {
    for (int i = 0; i < word.length(); i++) {
      require(step(word.charAt(i)), word);
    }
  }

  private void skipNumber() {
    int start = at;
    step('-');
    if (!step('0')) {
      skipDigits("a value");
    }
    if (step('.')) {
      skipDigits("a digit");
    }
    if (step('e') || step('E')) {
      if (!step('+')) {
        step('-');
      }
      skipDigits("a digit");
    }
    require(at - start <= MAX_NUMBER_BYTES, "a shorter number");
  }

  private void skipDigits(String expected) {
    require(isDigit(current()), expected);
    while (isDigit(current())) {
      at++;
    }
  }

  /** Skips a name and its colon, and returns the offset at which the name ended. */
  private int skipName() {
    require(peek() == '"', "a name in double quotes");
    int start = at;
    skipString();
    int end = at;
    require(end - start <= MAX_NAME_BYTES, "a shorter name");
    // Jackson fails on a lone surrogate in a name, and a watcher would then lose the whole frame.
    require(
        latestEscape < start || UTF_8.newEncoder().canEncode(text(start, end)),
        "whole surrogate pairs in a name");
    require(take(':'), "a colon");
    return end;
  }

  private void skipString() {
    int start = at++;
    boolean ascii = true;
    while (true) {
      int plain = at;
      while (plain < length && in[plain] >= ' ' && in[plain] != '"' && in[plain] != '\\') {
        plain++;
      }
      at = plain;
      if (step('"')) {
        break;
      } else if (step('\\')) {
        skipEscape();
      } else {
        require(current() >= 0x80, "a closing quote, and no control character before it");
        ascii = false;
        at++;
      }
    }
    if (!ascii) {
      requireUtf8(start);
    }
  }

  private void skipEscape() {
    if (step('u')) {
      latestEscape = at;
      for (int i = 0; i < 4; i++, at++) {
        require(HexFormat.isHexDigit(current()), "four hexadecimal digits");
      }
    } else {
      require(ESCAPES.indexOf(current()) >= 0, "one of JSON's escapes");
      at++;
    }
  }

  /**
   * Operations are forwarded to watchers in text frames, where one invalid byte makes a browser
   * disconnect.
   */
  private void requireUtf8(int start) {
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(in, start, at - start));
    } catch (CharacterCodingException e) {
      throw RequestDeniedException.malformed("JSON must be encoded in UTF-8");
    }
  }

  /** The value of a string that has been checked. */
  private String text(int start, int end) {
    var text = new String(in, start + 1, end - start - 2, UTF_8);
    return text.indexOf('\\') < 0 ? text : unescaped(text);
  }

  private static String unescaped(String text) {
    var plain = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) != '\\') {
        plain.append(text.charAt(i));
      } else if (text.charAt(++i) != 'u') {
        plain.append(ESCAPED.charAt(ESCAPES.indexOf(text.charAt(i))));
      } else {
        plain.append((char) HexFormat.fromHexDigits(text, i + 1, i + 5));
        i += 4;
      }
    }
    return plain.toString();
  }

  private boolean take(char token) {
    peek();
    return step(token);
  }

  private boolean step(char expected) {
    boolean found = current() == expected;
    if (found) {
      at++;
    }
    return found;
  }

  private int current() {
    return at < length ? in[at] & 0xff : END;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private void require(boolean holds, String expected) {
    if (!holds) {
      throw RequestDeniedException.malformed(
          "this is not JSON, near byte " + at + ": expected " + expected);
    }
  }
}
