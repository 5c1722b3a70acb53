package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import tessera.app.StateHash;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/** A string, a number or a literal, stored as its canonical JSON text. */
record Scalar(byte[] text, StateHash hash) implements Value {
  static final Scalar NULL = literal("null");
  static final Scalar TRUE = literal("true");
  static final Scalar FALSE = literal("false");

  /** A double represents every integer up to this one exactly. */
  static final double MAX_EXACT_INTEGER = 0x1p53;

  static Scalar of(String string) {
    byte[] utf8 = string.getBytes(UTF_8);
    return new Scalar(quote(string, utf8), Hashes.ofString(utf8));
  }

  static Scalar of(double number) {
    // Adding zero turns -0 into 0, which it equals.
    return new Scalar(textOf(number).getBytes(UTF_8), Hashes.ofNumber(number + 0.0));
  }

  /**
   * Formats a number. It avoids {@link Double#toString}, whose output changed in Java 19, because
   * all replicas must compute the same sizes.
   */
  static String textOf(double number) {
    return number == Math.rint(number) && Math.abs(number) <= MAX_EXACT_INTEGER
        ? Long.toString((long) number)
        : NumberOutput.toString(number, /* useFastWriter= */ true);
  }

  static byte[] quote(String string) {
    return quote(string, string.getBytes(UTF_8));
  }

  private static byte[] quote(String string, byte[] utf8) {
    for (byte next : utf8) {
      if (Byte.toUnsignedInt(next) < ' ' || next == '"' || next == '\\') {
        return quoteWithEscapes(string);
      }
    }
    var text = new byte[utf8.length + 2];
    System.arraycopy(utf8, 0, text, 1, utf8.length);
    text[0] = '"';
    text[text.length - 1] = '"';
    return text;
  }

  private static byte[] quoteWithEscapes(String string) {
    var text = new StringBuilder(string.length() + 2).append('"');
    JsonStringEncoder.getInstance().quoteAsString(string, text);
    return text.append('"').toString().getBytes(UTF_8);
  }

  @Override
  public long size() {
    return OVERHEAD_BYTES + (long) text.length;
  }

  @Override
  public int values() {
    return 1;
  }

  @Override
  public int depth() {
    return 0;
  }

  @Override
  public void writeTo(ByteArrayOutputStream out) {
    out.writeBytes(text);
  }

  private static Scalar literal(String word) {
    return new Scalar(word.getBytes(UTF_8), Hashes.ofLiteral(word));
  }
}
