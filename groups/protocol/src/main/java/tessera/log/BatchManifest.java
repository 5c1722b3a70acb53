package tessera.log;

import java.util.List;
import org.agrona.collections.LongArrayList;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * The owner and length of each frame of a batch. It is stored in the <em>next</em> batch, since a
 * damaged frame cannot be trusted to say whose it is, or where its neighbour starts.
 */
final class BatchManifest {
  /** Stands for the manifest of a batch that recovery could not make out. */
  static final byte[] UNKNOWN = {};

  record Line(long key, int length) {}

  /** A manifest as it was read, with the offset of its batch in its segment. */
  record Listing(int batchOffset, List<Line> lines) {}

  private final LongArrayList numbers = new LongArrayList();
  private int batchOffset;

  void start(int batchOffset) {
    this.batchOffset = batchOffset;
    numbers.clear();
  }

  void add(long key, int length) {
    numbers.addLong(key);
    numbers.addLong(length);
  }

  byte[] toBytes() {
    var out = new Encoder(16 + 3 * numbers.size()).number(batchOffset).number(numbers.size() / 2);
    for (int i = 0; i < numbers.size(); i++) {
      out.number(numbers.getLong(i));
    }
    return out.toBytes();
  }

  static Listing read(byte[] bytes) {
    var in = new Decoder(bytes);
    try {
      return new Listing(in.int31(), in.list(line -> new Line(line.number(), line.int31())));
    } catch (MalformedException e) {
      throw UnreadableLogException.impossible("a manifest");
    }
  }
}
