package tessera.api;

import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The initial state of a restored board.
 *
 * @param state in the form that {@link tessera.app.App#restore} takes
 * @param judged blocks a resend of any edit that the state may already contain
 * @param era it, the tally and the marks come last, where earlier releases ignore them
 */
public record RestoreImage(
    long seq,
    StateHash hash,
    byte[] state,
    DedupWatermarks judged,
    EraId era,
    SavedTally tally,
    BoardMarks marks) {
  public RestoreImage(long seq, StateHash hash, byte[] state, DedupWatermarks judged) {
    this(seq, hash, state, judged, EraId.FIRST, SavedTally.UNKNOWN, BoardMarks.NONE);
  }

  public static RestoreImage fromBytes(byte[] bytes) {
    var in = new Decoder(bytes);
    return new RestoreImage(
        in.number(),
        EventCodec.readHash(in),
        in.bytes(),
        DedupWatermarks.read(in),
        in.remaining() > 0 ? EraId.read(in) : EraId.FIRST,
        in.remaining() > 0 ? SavedTally.read(in) : SavedTally.UNKNOWN,
        in.remaining() > 0 ? BoardMarks.read(in) : BoardMarks.NONE);
  }

  public byte[] toBytes() {
    var out = new Encoder(state.length + 256).number(seq);
    EventCodec.writeHash(hash, out);
    judged.write(out.bytes(state));
    if (!era.equals(EraId.FIRST)
        || !tally.equals(SavedTally.UNKNOWN)
        || !marks.equals(BoardMarks.NONE)) {
      era.write(out);
      tally.write(out);
      marks.write(out);
    }
    return out.toBytes();
  }
}
