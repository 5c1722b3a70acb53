package tessera.board.machine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.api.Fingerprint;

/**
 * Lets an edit be conditional on what an edit that is still in flight will write. An operation's
 * {@code "ifVersion": -12} stands for the {@code seq} of its client's edit 12.
 *
 * <p>The number is replaced before the application sees the operations, so neither applications nor
 * watchers know of this. Logs hold the text as it was sent, so a change here is a change of the
 * disk format.
 */
final class RelativeVersions {
  /** The gateway has removed all white space. */
  private static final byte[] FIELD = "\"ifVersion\":-".getBytes(US_ASCII);

  /** An operation's own fields lie within one array and one object. */
  private static final int DEPTH_OF_FIELDS = 2;

  private static final int MAX_DIGITS = 18;
  private static final Pattern NEGATIVE_VALUE =
      Pattern.compile(":-([0-9.]{1,64}(?:[eE][-+]?[0-9]{1,3})?)(?=[,}])");

  private static final Pattern POSITIVE_VALUE =
      Pattern.compile(":([0-9.]{1,64}(?:[eE][-+]?[0-9]{1,3})?)(?=[,}])");

  private RelativeVersions() {}

  /** Is a quick test, which may be true for operations without any. */
  static boolean mayBeIn(byte[] json) {
    for (int at = 1; at < json.length; at++) {
      if (json[at] == '-' && json[at - 1] == ':') {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the operations with absolute versions, which is the same array if they had no others.
   * Returns null if one cannot be resolved.
   *
   * @param seqOfN gives 0 for an edit that is not known to be applied
   */
  static byte @Nullable [] resolve(byte[] json, LongUnaryOperator seqOfN) {

    ByteArrayOutputStream resolved = null;
    int copied = 0;
    int depth = 0;
    for (int at = 0; at < json.length; at++) {
      depth += depthChangeAt(json[at]);
      if (json[at] == '"') {
        int digits = depth == DEPTH_OF_FIELDS ? digitsOfRelativeVersion(json, at) : 0;
        if (digits > 0) {
          int first = at + FIELD.length;
          long seq = seqOfN.applyAsLong(Long.parseLong(new String(json, first, digits, US_ASCII)));
          if (seq == 0) {
            return null;
          }
          resolved = resolved != null ? resolved : new ByteArrayOutputStream(json.length);
          resolved.write(json, copied, first - 1 - copied);
          resolved.writeBytes(Long.toString(seq).getBytes(US_ASCII));
          copied = first + digits;
        }
        at = closingQuote(json, at);
      }
    }
    if (resolved == null) {
      return json;
    }
    resolved.write(json, copied, json.length - copied);
    return resolved.toByteArray();
  }

  /**
   * Writes each relative version as {@link #resolve} expects it. This serves only to recognize a
   * resend, which may spell the field's name and its number in any way.
   */
  static byte[] respell(byte[] json) {
    return rewrite(json, NEGATIVE_VALUE, digits -> "-" + digits);
  }

  /** Replaces each version that is not relative. */
  static byte[] replaceAbsolute(byte[] json, LongUnaryOperator replacement) {
    return rewrite(
        json,
        POSITIVE_VALUE,
        digits ->
            digits.matches("[0-9]{1," + MAX_DIGITS + "}")
                ? Long.toString(replacement.applyAsLong(Long.parseLong(digits)))
                : digits);
  }

  private static byte[] rewrite(byte[] json, Pattern value, UnaryOperator<String> replacement) {
    var plain = new ByteArrayOutputStream(json.length);
    int copied = 0;
    int depth = 0;
    Matcher number = value.matcher(new String(json, ISO_8859_1));
    for (int at = 0; at < json.length; at++) {
      depth += depthChangeAt(json[at]);
      if (json[at] == '"') {
        int opening = at;
        at = closingQuote(json, at);
        if (depth == DEPTH_OF_FIELDS
            && at < json.length
            && number.region(at + 1, json.length).lookingAt()
            && Fingerprint.isVersionField(Arrays.copyOfRange(json, opening, at + 1))) {
          plain.write(json, copied, opening - copied);
          plain.write(FIELD, 0, FIELD.length - "-".length());
          plain.writeBytes(replacement.apply(inDigits(number.group(1))).getBytes(US_ASCII));
          copied = number.end();
        }
      }
    }
    plain.write(json, copied, json.length - copied);
    return plain.toByteArray();
  }

  private static String inDigits(String number) {
    try {
      return Long.toString(new BigDecimal(number).longValueExact());
    } catch (ArithmeticException | NumberFormatException notWhole) {
      return number;
    }
  }

  private static int depthChangeAt(byte next) {
    return next == '[' || next == '{' ? 1 : next == ']' || next == '}' ? -1 : 0;
  }

  /** Returns 0 unless the field begins here, and has a negative whole number as its value. */
  private static int digitsOfRelativeVersion(byte[] json, int at) {
    int first = at + FIELD.length;
    if (first > json.length || !Arrays.equals(json, at, first, FIELD, 0, FIELD.length)) {
      return 0;
    }
    int end = first;
    while (end < json.length && json[end] >= '0' && json[end] <= '9') {
      end++;
    }
    boolean isWhole = end < json.length && (json[end] == ',' || json[end] == '}');
    return isWhole && end - first <= MAX_DIGITS ? end - first : 0;
  }

  private static int closingQuote(byte[] json, int opening) {
    int at = opening + 1;
    while (at < json.length && json[at] != '"') {
      at += json[at] == '\\' ? 2 : 1;
    }
    return at;
  }
}
