package tessera.backup;

import java.util.List;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A backup's table of contents: each board's position in the cut, and its records in the archive.
 *
 * @param cluster the id of the cluster that was backed up, or 0 if the file does not say
 * @param retired the names of the boards that had been deleted
 */
public record BackupManifest(List<Entry> boards, long cluster, List<String> retired) {
  /**
   * One board.
   *
   * @param records the numbers of its copy and then of its pages of history, which may begin before
   *     the copy and end after {@code seq}
   */
  public record Entry(BoardSpec spec, long seq, DedupWatermarks judged, List<Integer> records) {
    private static Entry read(Decoder in) {
      return new Entry(
          BoardSpec.read(in), in.number(), DedupWatermarks.read(in), in.list(Decoder::int31));
    }

    private void write(Encoder out) {
      spec.write(out);
      judged.write(out.number(seq));
      out.list(records, (record, to) -> to.number(record));
    }
  }

  public BackupManifest(List<Entry> boards) {
    this(boards, 0);
  }

  public BackupManifest(List<Entry> boards, long cluster) {
    this(boards, cluster, List.of());
  }

  public static BackupManifest fromBytes(byte[] bytes) {
    var in = new Decoder(bytes);
    return new BackupManifest(
        in.list(Entry::read),
        in.remaining() > 0 ? in.fixed64() : 0,
        in.remaining() > 0 ? in.list(Decoder::string) : List.of());
  }

  public byte[] toBytes() {
    var out = new Encoder().list(boards, Entry::write);
    if (!retired.isEmpty()) {
      return out.fixed64(cluster).list(retired, (name, to) -> to.string(name)).toBytes();
    }
    return (cluster == 0 ? out : out.fixed64(cluster)).toBytes();
  }
}
