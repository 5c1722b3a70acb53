package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Stands for a delivered prefix: in the log as a checkpoint, and in a state transfer.
 *
 * @param digest what a second member vouched for, and so what the state must come to when restored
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
