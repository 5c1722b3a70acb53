package tessera.group.message;

import java.util.Arrays;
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
    var head = new Encoder(256);
    prefix.write(head);
    head.fixed64(digest).number(state.length);
    byte[] bytes = Arrays.copyOf(head.buffer(), head.size() + state.length);
    System.arraycopy(state, 0, bytes, head.size(), state.length);
    return bytes;
  }
}
