package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The application's state after a delivered prefix of the order. It is stored in the log as a
 * checkpoint, and sent in a state transfer.
 *
 * @param digest the state hash that a second member confirmed, which the restored state must match
 */
public record GroupSnapshot(PrefixSummary prefix, long digest, byte[] state) {
  public static GroupSnapshot fromBytes(byte[] bytes) {
    var in = new Decoder(bytes);
    return new GroupSnapshot(PrefixSummary.read(in), in.fixed64(), in.bytes());
  }

  public long position() {
    return prefix.position();
  }

  public byte[] toBytes() {
    var out = new Encoder(state.length + 256);
    prefix.write(out);
    return out.fixed64(digest).bytes(state).toBytes();
  }
}
