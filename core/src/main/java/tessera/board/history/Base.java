package tessera.board.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import tessera.api.EventCodec;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * The state just before an edit, which some {@link ArchivedEdit}s carry. So bases share the
 * history's copying, repair, expiry and backup.
 *
 * @param hash the hash that the board had then
 * @param previousMillis the time of the edit before, or 0 if that is not known
 * @param memoryBytes about how much heap the state takes
 */
record Base(StateHash hash, long previousMillis, long memoryBytes, int jsonBytes, byte[] packed) {
  /** Has room for the largest built-in state, even if that cannot be compressed. */
  static final int MAX_PACKED_BYTES = 18 << 20;

  static final int MAX_JSON_BYTES = 256 << 20;

  private static final int LEVEL = 1;

  static Base of(StateHash hash, long previousMillis, long memoryBytes, byte[] json) {
    return new Base(hash, previousMillis, memoryBytes, json.length, Zstd.compress(json, LEVEL));
  }

  static Base fromBytes(byte[] bytes) {
    var in = new Decoder(bytes);
    var base = new Base(EventCodec.readHash(in), in.number(), in.number(), in.int31(), in.rest());
    if (base.jsonBytes > MAX_JSON_BYTES || base.memoryBytes < 0) {
      throw new MalformedException("no base has such a size");
    }
    return base;
  }

  Base after(long editMillis) {
    return new Base(hash, editMillis, memoryBytes, jsonBytes, packed);
  }

  byte[] toBytes() {
    var out = new Encoder(packed.length + 4 * Long.SIZE);
    EventCodec.writeHash(hash, out);
    out.number(previousMillis).number(memoryBytes).number(jsonBytes);
    return out.raw(packed, 0, packed.length).toBytes();
  }

  byte[] json() {
    try {
      return Zstd.decompress(packed, jsonBytes);
    } catch (ZstdException e) {
      throw new MalformedException("a base cannot be decompressed: " + e.getMessage());
    }
  }
}
