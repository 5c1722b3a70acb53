package tessera.log;

import java.util.List;
import org.agrona.collections.LongArrayList;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * Lists the ledger and length of each frame in a batch. It is stored in the <em>next</em> batch,
 * because a damaged frame cannot reliably say which ledger it belongs to or where the next frame
 * starts.
 */
final class BatchManifest {
  /** The placeholder for the manifest of a batch that recovery could not read. */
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
