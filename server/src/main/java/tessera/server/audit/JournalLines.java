package tessera.server.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The format of a journal: each line is a CRC32C in hexadecimal, a space, and one JSON object. */
final class JournalLines {
  private static final int PREFIX_BYTES = 9;

  private JournalLines() {}

  static byte[] lineOf(byte[] json) {
    return ByteBuffer.allocate(PREFIX_BYTES + json.length + 1)
        .put(prefixOf(json))
        .put(json)
        .put((byte) '\n')
        .array();
  }

  /** Returns the index after the next line break, or -1 if there is none. */
  static int endOfLine(byte[] bytes, int from) {
    for (int i = from; i < bytes.length; i++) {
      if (bytes[i] == '\n') {
        return i + 1;
      }
    }
    return -1;
  }

  /** Returns the start of the first whole line from this index on that is damaged, or -1. */
  static int firstDamaged(byte[] bytes, int from) {
    for (int at = from, end; (end = endOfLine(bytes, at)) > 0; at = end) {
      if (jsonIn(bytes, at, end) == null) {
        return at;
      }
    }
    return -1;
  }

  /** Returns the start of the line that has this index, or would have it. */
  static int startOfLine(byte[] bytes, int index) {
    int start = index;
    while (start > 0 && bytes[start - 1] != '\n') {
      start--;
    }
    return start;
  }

  /** Returns the JSON of the line between two indexes, or null if the line is damaged. */
  static byte @Nullable [] jsonIn(byte[] bytes, int from, int end) {
    if (end - from <= PREFIX_BYTES) {
      return null;
    }
    byte[] json = Arrays.copyOfRange(bytes, from + PREFIX_BYTES, end - 1);
    return Arrays.equals(prefixOf(json), 0, PREFIX_BYTES, bytes, from, from + PREFIX_BYTES)
        ? json
        : null;
  }

  private static byte[] prefixOf(byte[] json) {
    var checksum = new CRC32C();
    checksum.update(json);
    return (HexFormat.of().toHexDigits((int) checksum.getValue()) + " ").getBytes(US_ASCII);
  }
}
