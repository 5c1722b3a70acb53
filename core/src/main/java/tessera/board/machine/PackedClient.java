package tessera.board.machine;

import com.dynatrace.hash4j.hashing.Hashing;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A {@link ClientOutcomes} in one short array: what a snapshot has of it, then its name's hash and
 * a checksum.
 */
final class PackedClient {
  private static final int TRAILER_BYTES = Long.BYTES;
  private static final int USUAL_BYTES = 160;

  /** The array's header, and its share of the index. */
  private static final int OVERHEAD_BYTES = 64;

  private PackedClient() {}

  static byte[] pack(ClientOutcomes client) {
    var out = new Encoder(USUAL_BYTES);
    client.write(out);
    return out.fixed64(trailerOf(out.buffer(), out.size(), client.name().hashCode())).toBytes();
  }

  /** Returns false if a bit has flipped. Only a sound client may be read. */
  static boolean isSound(byte[] packed) {
    return trailerIn(packed) == trailerOf(packed, contentBytes(packed), nameHash(packed));
  }

  static ClientOutcomes unpack(byte[] packed) {
    return ClientOutcomes.read(new Decoder(packed, 0, contentBytes(packed)), Long.MAX_VALUE);
  }

  static ClientName name(byte[] packed) {
    return ClientName.parse(new Decoder(packed).string());
  }

  static int nameHash(byte[] packed) {
    return (int) trailerIn(packed);
  }

  static long lastTick(byte[] packed) {
    return ClientOutcomes.readLastTick(new Decoder(packed));
  }

  static long memoryBytes(byte[] packed) {
    return OVERHEAD_BYTES + (long) packed.length;
  }

  static void write(byte[] packed, Encoder out) {
    out.raw(packed, 0, contentBytes(packed));
  }

  private static int contentBytes(byte[] packed) {
    return packed.length - TRAILER_BYTES;
  }

  private static long trailerIn(byte[] packed) {
    return new Decoder(packed, contentBytes(packed), TRAILER_BYTES).fixed64();
  }

  private static long trailerOf(byte[] content, int length, int nameHash) {
    long checksum = Hashing.komihash5_0().hashBytesToLong(content, 0, length) + nameHash;
    return checksum << Integer.SIZE | Integer.toUnsignedLong(nameHash);
  }
}
