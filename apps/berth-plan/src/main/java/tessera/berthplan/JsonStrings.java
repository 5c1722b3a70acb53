package tessera.berthplan;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * Escapes strings for JSON output. Most strings are <em>plain</em>: ASCII that needs no escapes.
 */
final class JsonStrings {
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = ONES << 7;

  /** The JSON form of each ASCII character, indexed by its code. */
  private static final Utf8Text[] SPELLINGS = new Utf8Text[128];

  static {
    Arrays.setAll(SPELLINGS, code -> Utf8Text.of(spell((char) code)));
  }

  private JsonStrings() {}

  /** Returns the index of the first byte that is not plain, or else {@code to}. */
  static int endOfPlain(byte[] bytes, int from, int to) {
    // Most strings are short, and the compiler's preparation of a loop takes longer than they do.
    if (from <= bytes.length - Long.BYTES) {
      int end = from + plainBytesIn(Bytes.getLong(bytes, from));
      if (end < from + Long.BYTES || end >= to) {
        return Math.min(to, end);
      }
    }
    return endOfLongPlain(bytes, from, to);
  }

  /** A byte's high bit ends up set if it already was, or if a subtraction borrows. */
  private static int plainBytesIn(long eight) {
    long control = eight - ' ' * ONES;
    long quote = (eight ^ ('"' * ONES)) - ONES;
    long backslash = (eight ^ ('\\' * ONES)) - ONES;
    return Long.numberOfTrailingZeros((eight | control | quote | backslash) & HIGH_BITS) >>> 3;
  }

  private static int endOfLongPlain(byte[] bytes, int from, int to) {
    int at = from;
    for (; at < to && at <= bytes.length - Long.BYTES; at += Long.BYTES) {
      int plain = plainBytesIn(Bytes.getLong(bytes, at));
      if (plain < Long.BYTES) {
        return Math.min(to, at + plain);
      }
    }
    while (at < to && bytes[at] >= ' ' && bytes[at] != '"' && bytes[at] != '\\') {
      at++;
    }
    return Math.min(to, at);
  }

  /**
   * Returns the index of the next quote, or at least {@code to}. The array must have eight bytes
   * beyond that.
   */
  static int nextQuote(byte[] bytes, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long others = Bytes.getLong(bytes, at) ^ ('"' * ONES);
      long marks = (others - ONES) & ~others & HIGH_BITS;
      if (marks != 0) {
        return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
      }
    }
    return to;
  }

  /** Returns the escaped length of a string, without its quotes. */
  static int bytesOf(Utf8Text text) {
    return bytesOf(text.bytes(), text.from(), text.end());
  }

  static int bytesOf(byte[] bytes, int from, int to) {
    int length = to - from;
    for (int i = endOfPlain(bytes, from, to); i < to; i++) {
      length += bytes[i] < 0 ? 0 : SPELLINGS[bytes[i]].length() - 1;
    }
    return length;
  }

  /** Writes an escaped string without its quotes, and returns the offset after it. */
  static int write(Utf8Text text, byte[] json, int at) {
    byte[] bytes = text.bytes();
    int plainEnd = endOfPlain(bytes, text.from(), text.end());
    System.arraycopy(bytes, text.from(), json, at, plainEnd - text.from());
    at += plainEnd - text.from();
    for (int i = plainEnd; i < text.end(); i++) {
      if (bytes[i] < 0) {
        json[at++] = bytes[i];
      } else {
        at = SPELLINGS[bytes[i]].copyTo(json, at);
      }
    }
    return at;
  }

  private static String spell(char c) {
    int named = "\"\\\b\f\n\r\t".indexOf(c);
    if (named >= 0) {
      return "\\" + "\"\\bfnrt".charAt(named);
    }
    return c < ' ' ? "\\u" + HexFormat.of().withUpperCase().toHexDigits(c) : String.valueOf(c);
  }
}
