package tessera.api;

import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The initial state of a restored board.
 *
 * @param state in the form that {@link tessera.app.App#restore} takes
 * @param judged blocks a resend of any edit that the state may already contain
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
