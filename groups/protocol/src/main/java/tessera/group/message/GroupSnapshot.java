package tessera.group.message;

import tessera.base.ByteSource;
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

  /** Copies the state, which may be large, only once. */
  public byte[] toBytes() {
    return encode(prefix, digest, ByteSource.of(state)).readAll();
  }

  /** Returns what {@link #toBytes} would, for a state that is read only as the result is. */
  public static ByteSource encode(PrefixSummary prefix, long digest, ByteSource state) {
    var head = new Encoder(256);
    prefix.write(head);
    return ByteSource.of(head.fixed64(digest).number(state.remaining())).followedBy(state);
  }
}
