package tessera.backup;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.api.KeptCopyName;
import tessera.api.RecoveredName;
import tessera.api.Request;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A backup's table of contents: each board's position in the cut, and its records in the archive.
 *
 * @param cluster the id of the cluster that was backed up, or 0 if the file does not say
 * @param retired the names of the boards that had been deleted
 * @param retainDays how long each board keeps its history, if the file says
 * @param histories those of the boards, if the file has any
 * @param missing the boards that existed but could not be saved, each with the reason
 */
public record BackupManifest(
    List<Entry> boards,
    long cluster,
    List<String> retired,
    Map<String, Integer> retainDays,
    Map<String, History> histories,
    Map<String, String> missing,
    BackupOrigin origin) {
  private static final int MAX_NAMED = 10;

  /**
   * A board's history.
   *
   * @param records the numbers of its {@link HistoryRecords}, oldest first
   * @param isWhole whether it has all edits up to the cut that the cluster had, or should have had
   */
  public record History(List<Integer> records, boolean isWhole) {
    private static History read(Decoder in) {
      return new History(in.list(Decoder::int31), in.flag());
    }

    private void write(Encoder out) {
      out.list(records, (record, to) -> to.number(record)).flag(isWhole);
    }
  }

  /**
   * One board.
   *
   * @param records the numbers of its copy and then of its pages of history, which may begin before
   *     the copy and end after {@code seq}
   */
  public record Entry(BoardSpec spec, long seq, DedupWatermarks judged, List<Integer> records) {
    private Entry named(String name) {
      var renamed =
          new BoardSpec(
              name, spec.app(), spec.replicas(), spec.affinity(), spec.pinned(), spec.initDigest());
      return new Entry(renamed, seq, judged, records);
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

  /** A kept copy becomes an ordinary board, under a name that no other has or had. */
  public BackupManifest {
    var taken = new HashSet<>(retired);
    boards.forEach(board -> taken.add(board.spec().name()));
    var seen = new HashSet<String>();
    var named = new ArrayList<Entry>();
    var days = new TreeMap<>(retainDays);
    for (Entry board : boards) {
      String name = board.spec().name();
      if (KeptCopyName.matches(name) || !seen.add(name)) {
        name = RecoveredName.restored(name, taken::contains);
        taken.add(name);
        days.put(name, Request.Retention.DEFAULT_DAYS);
      }
      named.add(board.named(name));
    }
    boards = List.copyOf(named);
    retainDays = days;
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

  public BackupManifest(
      List<Entry> boards, long cluster, List<String> retired, Map<String, Integer> retainDays) {
    this(boards, cluster, retired, retainDays, Map.of(), Map.of(), BackupOrigin.UNKNOWN);
  }

  public BackupManifest with(Map<String, History> others) {
    return new BackupManifest(boards, cluster, retired, retainDays, others, missing, origin);
  }

  public BackupManifest from(BackupOrigin other) {
    return new BackupManifest(boards, cluster, retired, retainDays, histories, missing, other);
  }

  /**
   * Returns this manifest with more boards missing.
   *
   * @throws BackupException if none would be left
   */
  public BackupManifest lacking(Map<String, String> more) {
    var all = new TreeMap<>(missing);
    all.putAll(more);
    List<Entry> kept = boards.stream().filter(it -> !all.containsKey(it.spec().name())).toList();
    if (kept.isEmpty() && !all.isEmpty()) {
      throw new BackupException(all.firstEntry().getValue());
    }
    return new BackupManifest(kept, cluster, retired, retainDays, histories, all, origin);
  }

  /** Counts the missing boards, and names the first few with their reasons. */
  public String describeMissing() {
    return missing.entrySet().stream()
        .limit(MAX_NAMED)
        .map(it -> "%n  %s: %s".formatted(it.getKey(), it.getValue()))
        .collect(
            joining(
                "",
                "lacks %d of %d boards:".formatted(missing.size(), missing.size() + boards.size()),
                ""));
  }

  public History historyOf(String board) {
    return histories.getOrDefault(board, new History(List.of(), false));
  }

  public long boardsWithoutHistory() {
    return boards.stream().filter(board -> !historyOf(board.spec().name()).isWhole).count();
  }

  public static BackupManifest fromBytes(byte[] bytes) {
    var in = new Decoder(bytes);
    return new BackupManifest(
        in.list(Entry::read),
        in.remaining() > 0 ? in.fixed64() : 0,
        in.remaining() > 0 ? in.list(Decoder::string) : List.of(),
        readMap(in, Decoder::int31),
        readMap(in, History::read),
        readMap(in, Decoder::string),
        in.remaining() > 0 ? BackupOrigin.read(in) : BackupOrigin.UNKNOWN);
  }

  static <T> Map<String, T> readMap(Decoder in, Function<Decoder, T> value) {
    var map = new TreeMap<String, T>();
    if (in.remaining() > 0) {
      in.list(it -> Map.entry(it.string(), value.apply(it)))
          .forEach(it -> map.put(it.getKey(), it.getValue()));
    }
    return map;
  }

  static <T> void writeMap(Map<String, T> map, BiConsumer<T, Encoder> value, Encoder out) {
    out.list(
        new TreeMap<>(map).entrySet(),
        (it, to) -> value.accept(it.getValue(), to.string(it.getKey())));
  }

  public long boardsWithoutRetention() {
    return boards.stream().filter(board -> !retainDays.containsKey(board.spec().name())).count();
  }

  /** Leaves out the empty fields at the end, as the releases that did not have them do. */
  public byte[] toBytes() {
    var out = new Encoder().list(boards, Entry::write);
    int end = out.size();
    out.fixed64(cluster);
    end = cluster == 0 ? end : out.size();
    out.list(retired, (name, to) -> to.string(name));
    end = retired.isEmpty() ? end : out.size();
    writeMap(retainDays, (days, to) -> to.number(days), out);
    end = retainDays.isEmpty() ? end : out.size();
    writeMap(histories, History::write, out);
    end = histories.isEmpty() ? end : out.size();
    writeMap(missing, (why, to) -> to.string(why), out);
    end = missing.isEmpty() ? end : out.size();
    origin.write(out);
    return Arrays.copyOf(out.buffer(), origin.equals(BackupOrigin.UNKNOWN) ? end : out.size());
  }
}
