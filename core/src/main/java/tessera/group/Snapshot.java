package tessera.group;

import tessera.base.Decoder;
import tessera.base.Encoder;

/** Stands for a delivered prefix: in the log as a checkpoint, and in a state transfer. */
record Snapshot(Prefix prefix, byte[] state) {
  static Snapshot fromBytes(byte[] bytes) {
    var in = new Decoder(bytes);
    return new Snapshot(Prefix.read(in), in.bytes());
  }

  byte[] toBytes() {
    var out = new Encoder(state.length + 256);
    prefix.write(out);
    return out.bytes(state).toBytes();
  }
}
