package tessera.torture.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;

/** The folder that holds a record, with methods to read it. */
public record RecordFolder(Path path) {
  private static final String BOARD_SUFFIX = ".jsonl.gz";

  Path runFile() {
    return path.resolve("run.jsonl");
  }

  Path boardFile(String board) {
    return path.resolve("boards").resolve(board + BOARD_SUFFIX);
  }

  /** Faults that somebody else made; see {@code testing/torture/README.md} for the format. */
  public Path faultsFile() {
    return path.resolve("faults.jsonl");
  }

  static boolean isCompressed(Path file) {
    return file.toString().endsWith(BOARD_SUFFIX);
  }

  public List<String> boards() {
    try (var files = Files.list(path.resolve("boards"))) {
      return files
          .filter(RecordFolder::isCompressed)
          .map(file -> file.getFileName().toString().replace(BOARD_SUFFIX, ""))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The run's entries, followed by any faults that somebody else listed. */
  public List<Entry> readRun() {
    var entries = new ArrayList<Entry>();
    readLines(runFile(), line -> entries.add(Json.MAPPER.readValue(line, Entry.class)));
    if (Files.exists(faultsFile()) && entries.get(0) instanceof Entry.Start start) {
      readLines(faultsFile(), line -> entries.add(listedFault(line, start.unixMs())));
    }
    return entries;
  }

  public void readBoard(String board, Consumer<Entry> reader) {
    readLines(boardFile(board), line -> reader.accept(Json.MAPPER.readValue(line, Entry.class)));
  }

  private static Entry.Fault listedFault(String line, long startMs) {
    var fault = Json.parse(line);
    long fromMs = Json.number(fault, "fromMs");
    long toMs = Json.number(fault, "toMs");
    if (Json.text(fault, "kind").isEmpty() || fromMs == Json.ABSENT || toMs < fromMs) {
      throw new IllegalArgumentException("a fault needs a kind, and fromMs <= toMs: " + line);
    }
    return new Entry.Fault(
        Json.text(fault, "kind"),
        (fromMs - startMs) * Time.MILLISECOND,
        (toMs - startMs) * Time.MILLISECOND,
        Json.strings(fault.path("servers")),
        fault.path("sides").valueStream().map(Json::strings).toList());
  }

  private static void readLines(Path file, Consumer<String> reader) {
    try (var raw = Files.newInputStream(file);
        var in = isCompressed(file) ? new GZIPInputStream(raw, 64 * 1024) : raw;
        var lines = new BufferedReader(new InputStreamReader(in, UTF_8))) {
      lines.lines().filter(line -> !line.isBlank()).forEach(reader);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
