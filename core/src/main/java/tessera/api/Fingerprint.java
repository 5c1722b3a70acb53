package tessera.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A 64-bit hash of an edit's content, by which a board tells a resend from a different edit under
 * the same name.
 *
 * <p>Programs serialize a resend anew, so it depends only on the JSON's value, and not on white
 * space, escapes, the order of an object's fields or the notation of a number. It guards against a
 * client's mistakes. It need not resist forgery, since names are private to a token's subject.
 *
 * <p>Logs and snapshots store it, so a change here is a change of the disk format.
 */
public final class Fingerprint {
  /** Stands for content that is not known: disk format 10 and earlier recorded none. */
  public static final long NONE = 0;

  /** Far above what the gateway accepts. It only keeps other input from exhausting the stack. */
  private static final int MAX_DEPTH = 256;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final int END = -1;

  /** The base in which digits are summed. It is odd, so that no digit is ever shifted out. */
  private static final long DIGIT_FACTOR = 0x9e3779b97f4a7c15L;

  private static final long VERSION_FIELD =
      new Fingerprint("\"ifVersion\"".getBytes(US_ASCII), false).value(0, 0);

  /** An operation is an object within one array. */
  private static final int DEPTH_OF_OPERATIONS = 1;

  private final byte[] json;
  private final boolean skipsVersions;
  private int at;

  private Fingerprint(byte[] json, boolean skipsVersions) {
    this.json = json;
    this.skipsVersions = skipsVersions;
  }

  /** Hashes one board's part in one pass. Bytes that are not JSON get some hash too. */
  public static long ofPart(String board, byte[] opsJson) {
    return new Fingerprint(opsJson, false).part(board);
  }

  /** Returns what stands for the board's name in the hash of an edit with this guard. */
  public static String scopeOf(String board, long ifSeq) {
    return ifSeq == Request.Part.ANY_SEQ ? board : board + "@" + ifSeq;
  }

  /** Does the same as if every operation's {@code ifVersion} had one and the same value. */
  public static long ofPartWithoutVersions(String board, byte[] opsJson) {
    return new Fingerprint(opsJson, true).part(board);
  }

  /** Returns whether a JSON string, with its quotes, spells {@code ifVersion}. */
  public static boolean isVersionField(byte[] string) {
    return new Fingerprint(string, false).value(0, 0) == VERSION_FIELD;
  }

  private long part(String board) {
    long hash = 0;
    for (int i = 0; i < board.length(); i++) {
      hash = mix(hash, board.charAt(i));
    }
    return value(hash, 0);
  }

  /** Returns whether both are known, and so prove that their edits are different. */
  public static boolean differ(long one, long other) {
    return one != other && one != NONE && other != NONE;
  }

  /** Mixes the next value into the hash. */
  private long value(long hash, int depth) {
    int first = nextToken();
    if (first == '"') {
      return string(hash);
    } else if (first == '-' || isDigit(first)) {
      return number(hash);
    }
    at++;
    if (first == '[' && depth < MAX_DEPTH) {
      hash = mix(hash, '[');
      while (hasMore(']')) {
        hash = value(hash, depth + 1);
      }
      return mix(hash, ']');
    } else if (first == '{' && depth < MAX_DEPTH) {
      long fields = 0;
      while (hasMore('}')) {
        long name = value(0, depth + 1);
        long field = value(name, depth + 1);
        boolean isSkipped = skipsVersions && depth == DEPTH_OF_OPERATIONS && name == VERSION_FIELD;
        fields += isSkipped ? name : field;
      }
      return mix(mix(hash, '{'), fields);
    }
    // The first letter tells true, false and null apart.
    while (current() >= 'a' && current() <= 'z') {
      at++;
    }
    return mix(hash, first);
  }

  private boolean hasMore(char closer) {
    int next = nextToken();
    if (next == closer) {
      at++;
    }
    return next != closer && next != END;
  }

  /** Commas and colons say nothing in valid JSON, so they are skipped like white space. */
  private int nextToken() {
    int next = current();
    while (next != END && (next <= ' ' || next == ',' || next == ':')) {
      at++;
      next = current();
    }
    return next;
  }

  /** Mixes in the string's UTF-8 bytes, eight at a time, and then their number. */
  private long string(long hash) {
    long length = 0;
    for (at++; at + Long.BYTES <= json.length; at += Long.BYTES, length += Long.BYTES) {
      long word = (long) WORDS.get(json, at);
      long stops = marksOf(word, '"') | marksOf(word, '\\');
      if (stops != 0) {
        int plain = Long.numberOfTrailingZeros(stops) / Byte.SIZE;
        if (json[at + plain] != '"') {
          break;
        }
        at += plain + 1;
        return endString(hash, word & ((1L << (plain * Byte.SIZE)) - 1), length + plain);
      }
      hash = mix(hash, word);
    }
    return restOfString(hash, length);
  }

  /** Goes on byte by byte, from a word that has an escape or is the input's last. */
  private long restOfString(long hash, long length) {
    long word = 0;
    for (int next; (next = take()) != '"' && next != END; ) {
      int bytes = next == '\\' ? utf8Of(escaped()) : next;
      do {
        word |= (bytes & 0xffL) << (length % Long.BYTES * Byte.SIZE);
        if (++length % Long.BYTES == 0) {
          hash = mix(hash, word);
          word = 0;
        }
      } while ((bytes >>>= Byte.SIZE) != 0);
    }
    return endString(hash, word, length);
  }

  private static long endString(long hash, long lastWord, long length) {
    return mix(mix(hash, lastWord), length << Byte.SIZE | '"');
  }

  /** Returns the code point of the escape whose backslash has been read. */
  private int escaped() {
    int letter = take();
    if (letter != 'u') {
      int index = "bfnrt".indexOf(letter);
      return index < 0 ? letter & 0xff : "\b\f\n\r\t".charAt(index);
    }
    char unit = codeUnit();
    int end = at;
    if (Character.isHighSurrogate(unit) && take() == '\\' && take() == 'u') {
      char low = codeUnit();
      if (Character.isLowSurrogate(low)) {
        return Character.toCodePoint(unit, low);
      }
    }
    at = end;
    return unit;
  }

  private char codeUnit() {
    int unit = 0;
    for (int i = 0; i < 4; i++) {
      unit = unit << 4 | Character.digit(take(), 16);
    }
    return (char) unit;
  }

  /** Returns a code point's bytes, the first one lowest. */
  private static int utf8Of(int codePoint) {
    int following = codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    int bytes = 0;
    for (int i = 0; i < following; i++, codePoint >>= 6) {
      bytes = bytes << Byte.SIZE | 0x80 | (codePoint & 0x3f);
    }
    int lead = following == 0 ? 0 : (0xff80 >> following) & 0xff;
    return bytes << Byte.SIZE | lead | codePoint;
  }

  /** Mixes in the digits without their trailing zeros, and the power of ten. */
  private long number(long hash) {
    boolean isNegative = skip('-');
    long digits = 0;
    long exponent = 0;
    int zeros = 0;
    boolean isFraction = false;
    while (isDigit(current()) || current() == '.') {
      int next = take();
      exponent -= isFraction ? 1 : 0;
      if (next == '.') {
        isFraction = true;
      } else if (next == '0') {
        zeros++;
      } else {
        for (; zeros > 0; zeros--) {
          digits *= DIGIT_FACTOR;
        }
        digits = digits * DIGIT_FACTOR + next - '0';
      }
    }
    exponent += zeros + (skip('e') || skip('E') ? power() : 0);
    long scale = digits == 0 ? 0 : exponent << 1 | (isNegative ? 1 : 0);
    return mix(mix(hash, digits), scale << Byte.SIZE | '0');
  }

  private long power() {
    boolean isNegative = !skip('+') && skip('-');
    long power = 0;
    while (isDigit(current())) {
      power = power * 10 + take() - '0';
    }
    return isNegative ? -power : power;
  }

  private boolean skip(char expected) {
    boolean isThere = current() == expected;
    at += isThere ? 1 : 0;
    return isThere;
  }

  private int take() {
    int next = current();
    at++;
    return next;
  }

  private int current() {
    return at < json.length ? json[at] & 0xff : END;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** The lowest bit that is set in the result lies in the word's first byte of that value. */
  private static long marksOf(long word, char wanted) {
    long difference = word ^ (ONES * wanted);
    return (difference - ONES) & ~difference & (ONES << 7);
  }

  /** Folds a 128-bit product, as wyhash does. */
  private static long mix(long hash, long word) {
    long factor = hash ^ word ^ 0xa0761d6478bd642fL;
    return factor * 0xe7037ed1a0b428dbL ^ Math.multiplyHigh(factor, 0xe7037ed1a0b428dbL);
  }
}
