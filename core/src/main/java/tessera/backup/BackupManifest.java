package tessera.backup;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.api.RecoveredName;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A backup's table of contents: each board's position in the cut, and its records in the archive.
 *
 * @param cluster the id of the cluster that was backed up, or 0 if the file does not say
 * @param retired the names of the boards that had been deleted
 * @param retainDays how long each board keeps its history, if the file says
 */
public record BackupManifest(
    List<Entry> boards, long cluster, List<String> retired, Map<String, Integer> retainDays) {
  /**
   * One board.
   *
   * @param records the numbers of its copy and then of its pages of history, which may begin before
   *     the copy and end after {@code seq}
   */
  public record Entry(BoardSpec spec, long seq, DedupWatermarks judged, List<Integer> records) {
    /** A kept copy becomes an ordinary board. */
    public Entry {
      spec =
          new BoardSpec(
              RecoveredName.restored(spec.name()),
              spec.app(),
              spec.replicas(),
              spec.affinity(),
              spec.pinned(),
              spec.initDigest());
    }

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

  public BackupManifest(List<Entry> boards, long cluster, List<String> retired) {
    this(boards, cluster, retired, Map.of());
  }

  public static BackupManifest fromBytes(byte[] bytes) {
    var in = new Decoder(bytes);
    return new BackupManifest(
        in.list(Entry::read),
        in.remaining() > 0 ? in.fixed64() : 0,
        in.remaining() > 0 ? in.list(Decoder::string) : List.of(),
        in.remaining() > 0 ? readDays(in) : Map.of());
  }

  private static Map<String, Integer> readDays(Decoder in) {
    var days = new TreeMap<String, Integer>();
    in.list(it -> Map.entry(it.string(), it.int31()))
        .forEach(it -> days.put(it.getKey(), it.getValue()));
    return days;
  }

  public long boardsWithoutRetention() {
    return boards.stream().filter(board -> !retainDays.containsKey(board.spec().name())).count();
  }

  public byte[] toBytes() {
    var out = new Encoder().list(boards, Entry::write);
    if (!retired.isEmpty() || !retainDays.isEmpty()) {
      out.fixed64(cluster).list(retired, (name, to) -> to.string(name));
      if (!retainDays.isEmpty()) {
        out.list(
            new TreeMap<>(retainDays).entrySet(),
            (it, to) -> to.string(it.getKey()).number(it.getValue()));
      }
      return out.toBytes();
    }
    return (cluster == 0 ? out : out.fixed64(cluster)).toBytes();
  }
}
