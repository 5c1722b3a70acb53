package tessera.api;

import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * All that a restored board starts from.
 *
 * @param state as {@link tessera.app.App#restore} takes it
 * @param judged stops a resend of any edit that the state may hold
 */
public record RestoreImage(long seq, StateHash hash, byte[] state, DedupWatermarks judged) {
  public static RestoreImage fromBytes(byte[] bytes) {
    var in = new Decoder(bytes);
    return new RestoreImage(
        in.number(), EventCodec.readHash(in), in.bytes(), DedupWatermarks.read(in));
  }

  public byte[] toBytes() {
    var out = new Encoder(state.length + 256).number(seq);
    EventCodec.writeHash(hash, out);
    judged.write(out.bytes(state));
    return out.toBytes();
  }
}
