package tessera.backup;

import java.util.List;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Encodes board snapshots and pages of history for an archive. It does not reuse the servers'
 * encoding, which may change between releases.
 */
public final class ArchiveRecords {
  record Copy(long seq, StateHash hash, byte[] stateJson) {}

  /** An archived edit, with the board's hash after it. */
  record Edit(long seq, StateHash hash, boolean wasHeld, byte[] opsJson) {}

  private ArchiveRecords() {}

  public static byte[] ofCopy(Event.Snapshot copy) {
    return head(copy.seq(), copy.hash(), new Encoder()).bytes(copy.stateJson()).toBytes();
  }

  public static byte[] ofPage(List<Event.Edit> edits) {
    return new Encoder()
        .list(
            edits,
            (edit, out) ->
                head(edit.seq(), edit.hash(), out)
                    .flag(!edit.with().isEmpty())
                    .bytes(edit.opsJson()))
        .toBytes();
  }

  static Copy copyIn(byte[] record) {
    var in = new Decoder(record);
    return new Copy(in.number(), hash(in), in.bytes());
  }

  static List<Edit> pageIn(byte[] record) {
    return new Decoder(record).list(in -> new Edit(in.number(), hash(in), in.flag(), in.bytes()));
  }

  private static Encoder head(long seq, StateHash hash, Encoder out) {
    return out.number(seq).fixed64(hash.high()).fixed64(hash.low());
  }

  private static StateHash hash(Decoder in) {
    return new StateHash(in.fixed64(), in.fixed64());
  }
}
