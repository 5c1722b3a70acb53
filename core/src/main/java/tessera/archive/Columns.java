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

  /** Appends an entry. In a run's first, the previous time is 0. */
  void add(Entry entry, long previousMillis) {
    byte[] bytes = entry.bytes();
    int end = entry.offset() + entry.length();
    int head = entry.offset() + Math.min(entry.length(), NOISE_BYTES);
    int body = head + headBytes(bytes, head, end - head);
    noise.raw(bytes, entry.offset(), head - entry.offset());
    heads.number(entry.millis() - previousMillis).number(entry.length());
    heads.raw(bytes, head, body - head);
    bodies.raw(bytes, body, end - body);
  }

  /** Returns the size of the entries when they are joined. */
  int size() {
    return noise.size() + heads.size() + bodies.size();
  }

  /** Returns the parts that {@link #join} takes as one array. They are valid until a change. */
  List<Encoder> parts() {
    return List.of(sizes.clear().number(noise.size()).number(heads.size()), noise, heads, bodies);
  }

  void clear() {
    parts().forEach(Encoder::clear);
  }

  /** Appends the entries in the first bytes of the array, as {@link Run#entriesIn} reads them. */
  static Encoder join(byte[] columns, int bytes, Encoder out) {
    var sizes = new Decoder(columns, 0, bytes);
    int noiseBytes = sizes.int31();
    int headsBytes = sizes.int31();
    if ((long) noiseBytes + headsBytes > sizes.remaining()) {
      throw new MalformedException("a column is larger than its block");
    }
    int noise = sizes.offset();
    int end = noise + noiseBytes + headsBytes;
    int body = end;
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
    if (noise > bytes || body > bytes) {
      throw new MalformedException("a column ends beyond its block");
    }
    return out;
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
