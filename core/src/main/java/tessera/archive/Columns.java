package tessera.archive;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * Rearranges a block's entries into columns, which are compressed separately. Hashes, names and
 * text use different bytes, and one code for all of them costs a tenth more.
 *
 * <p>Any content survives this. It gains if it has three parts: {@link #NOISE_BYTES} that cannot be
 * compressed, a head whose first byte is its length, and a body.
 */
public final class Columns {
  static final int NOISE_BYTES = 16;

  private final Encoder sizes = new Encoder();
  private final Encoder noise = new Encoder();
  private final Encoder heads = new Encoder();
  private final Encoder bodies = new Encoder();

  Columns() {}

  /**
   * Returns the parts that {@link #join} takes as one array. They are valid until the next call.
   */
  List<Encoder> split(Encoder entries) {
    List<Encoder> parts = List.of(sizes.clear(), noise.clear(), heads.clear(), bodies.clear());
    byte[] bytes = entries.buffer();
    for (var in = new Decoder(bytes, 0, entries.size()); in.remaining() > 0; ) {
      heads.number(in.number());
      int length = in.skipBytes();
      int end = in.offset();
      int head = end - length + Math.min(length, NOISE_BYTES);
      int body = head + headBytes(bytes, head, end - head);
      noise.raw(bytes, end - length, Math.min(length, NOISE_BYTES));
      heads.number(length).raw(bytes, head, body - head);
      bodies.raw(bytes, body, end - body);
    }
    sizes.number(noise.size()).number(heads.size());
    return parts;
  }

  static byte[] join(byte[] columns) {
    var sizes = new Decoder(columns);
    int noiseBytes = sizes.int31();
    int headsBytes = sizes.int31();
    if ((long) noiseBytes + headsBytes > sizes.remaining()) {
      throw new MalformedException("a column is larger than its block");
    }
    int noise = sizes.offset();
    int end = noise + noiseBytes + headsBytes;
    int body = end;
    var out = new Encoder(columns.length + NOISE_BYTES);
    for (int head = noise + noiseBytes; head < end; ) {
      var in = new Decoder(columns, head, end - head);
      out.number(in.number());
      int length = in.int31();
      int rest = Math.max(0, length - NOISE_BYTES);
      int headBytes = headBytes(columns, in.offset(), Math.min(rest, in.remaining()));
      noise = copy(columns, noise, length - rest, out.number(length));
      head = copy(columns, in.offset(), headBytes, out);
      body = copy(columns, body, rest - headBytes, out);
    }
    return out.toBytes();
  }

  private static int headBytes(byte[] bytes, int start, int available) {
    return available == 0 ? 0 : Math.min(available, Math.max(1, Byte.toUnsignedInt(bytes[start])));
  }

  /** Returns where the copied bytes end. */
  private static int copy(byte[] from, int start, int length, Encoder to) {
    if (length > from.length - start) {
      throw new MalformedException("a column ends too soon");
    }
    to.raw(from, start, length);
    return start + length;
  }
}
