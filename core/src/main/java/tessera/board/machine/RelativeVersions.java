package tessera.board.machine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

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
      if (json[at] == '[' || json[at] == '{') {
        depth++;
      } else if (json[at] == ']' || json[at] == '}') {
        depth--;
      } else if (json[at] == '"') {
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
