package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import tessera.app.StateHash;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/** A string, a number or a literal, kept as the text that it is always written as. */
record Scalar(byte[] text, StateHash hash) implements Value {
  static final Scalar NULL = literal("null");
  static final Scalar TRUE = literal("true");
  static final Scalar FALSE = literal("false");

  /** Up to here a double holds every integer. */
  static final double MAX_EXACT_INTEGER = 0x1p53;

  static Scalar of(String string) {
    return new Scalar(quote(string), Hashes.ofString(string));
  }

  static Scalar of(double number) {
    // Adding zero turns -0 into 0, which it equals.
    return new Scalar(textOf(number).getBytes(UTF_8), Hashes.ofNumber(number + 0.0));
  }

  /** Not {@link Double#toString}: its digits changed in Java 19, and sizes are replicated. */
  static String textOf(double number) {
    return number == Math.rint(number) && Math.abs(number) <= MAX_EXACT_INTEGER
        ? Long.toString((long) number)
        : NumberOutput.toString(number, /* useFastWriter= */ true);
  }

  static byte[] quote(String string) {
    var text = new StringBuilder(string.length() + 2).append('"');
    JsonStringEncoder.getInstance().quoteAsString(string, text);
    return text.append('"').toString().getBytes(UTF_8);
  }

  @Override
  public long size() {
    return OVERHEAD_BYTES + (long) text.length;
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
