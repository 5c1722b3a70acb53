package tessera.backup;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import tessera.api.Event;
import tessera.api.StateDigest;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Encodes board snapshots and pages of history for an archive. It does not reuse the servers'
 * encoding, which may change between releases.
 *
 * <p>Each record ends with a SHA-256, which is computed before the record leaves memory. Records of
 * earlier releases have none, and those releases ignore it.
 */
public final class ArchiveRecords {
  record Copy(long seq, StateHash hash, byte[] stateJson) {}

  /** An archived edit, with the board's hash after it. */
  record Edit(long seq, StateHash hash, boolean wasHeld, byte[] opsJson) {}

  private ArchiveRecords() {}

  public static byte[] ofCopy(Event.Snapshot copy) {
    Encoder out = head(copy.seq(), copy.hash(), new Encoder()).bytes(copy.stateJson());
    return out.string(StateDigest.of(copy.stateJson())).toBytes();
  }

  public static byte[] ofPage(List<Event.Edit> edits) {
    Encoder out =
        new Encoder()
            .list(
                edits,
                (edit, to) ->
                    head(edit.seq(), edit.hash(), to)
                        .flag(!edit.with().isEmpty())
                        .bytes(edit.opsJson()));
    return out.string(sha256Of(out.buffer(), out.size())).toBytes();
  }

  static Copy copyIn(byte[] record) {
    return copyIn(new Decoder(record));
  }

  private static Copy copyIn(Decoder in) {
    return new Copy(in.number(), hash(in), in.bytes());
  }

  static Copy provenCopyIn(byte[] record) {
    var in = new Decoder(record);
    Copy copy = copyIn(in);
    if (in.remaining() > 0 && !in.string().equals(StateDigest.of(copy.stateJson()))) {
      throw new BackupException("its state at seq " + copy.seq() + " fails its SHA-256");
    }
    return copy;
  }

  static List<Edit> pageIn(byte[] record) {
    var in = new Decoder(record);
    List<Edit> edits = in.list(it -> new Edit(it.number(), hash(it), it.flag(), it.bytes()));
    int length = record.length - in.remaining();
    if (in.remaining() > 0 && !in.string().equals(sha256Of(record, length))) {
      throw new BackupException("a page of its edits fails its SHA-256");
    }
    return edits;
  }

  private static String sha256Of(byte[] bytes, int length) {
    MessageDigest digest = StateDigest.newSha256();
    digest.update(bytes, 0, length);
    return HexFormat.of().formatHex(digest.digest());
  }

  private static Encoder head(long seq, StateHash hash, Encoder out) {
    return out.number(seq).fixed64(hash.high()).fixed64(hash.low());
  }

  private static StateHash hash(Decoder in) {
    return new StateHash(in.fixed64(), in.fixed64());
  }
}
