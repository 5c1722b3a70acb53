package tessera.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Splits one input into a sequence of messages. It uses a separator and not length prefixes, so
 * that a mutation that grows one message leaves the others intact.
 */
public final class InputSplitter {
  private static final byte[] SEPARATOR = "\n--\n".getBytes(UTF_8);

  private InputSplitter() {}

  /** Splits the input. The result is never empty. */
  public static List<byte[]> of(byte[] input) {
    var pieces = new ArrayList<byte[]>();
    int start = 0;
    for (int at = 0; at + SEPARATOR.length <= input.length; at++) {
      if (input[at] == SEPARATOR[0]
          && at >= start
          && Arrays.equals(input, at, at + SEPARATOR.length, SEPARATOR, 0, SEPARATOR.length)) {
        pieces.add(Arrays.copyOfRange(input, start, at));
        start = at + SEPARATOR.length;
      }
    }
    pieces.add(Arrays.copyOfRange(input, start, input.length));
    return pieces;
  }

  public static byte[] join(List<byte[]> pieces) {
    var input = new ByteArrayOutputStream();
    for (int i = 0; i < pieces.size(); i++) {
      input.write(SEPARATOR, 0, i == 0 ? 0 : SEPARATOR.length);
      input.writeBytes(pieces.get(i));
    }
    return input.toByteArray();
  }

  /** A piece whose first byte says what the rest is. */
  public static byte[] tagged(byte tag, byte[] rest) {
    return ByteBuffer.allocate(1 + rest.length).put(tag).put(rest).array();
  }

  public static int tagOf(byte[] piece) {
    return piece.length == 0 ? 0 : piece[0];
  }

  public static byte[] untagged(byte[] piece) {
    return Arrays.copyOfRange(piece, Math.min(1, piece.length), piece.length);
  }

  /** Joins texts in which {@code '} stands for {@code "}. */
  public static byte[] json(String... texts) {
    return join(Arrays.stream(texts).map(text -> text.replace('\'', '"').getBytes(UTF_8)).toList());
  }
}
