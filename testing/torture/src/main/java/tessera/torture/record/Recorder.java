package tessera.torture.record;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes a record, and provides the clock for its timestamps. */
public final class Recorder implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 * 1024;

  private final RecordFolder folder;
  private final Map<Path, OutputStream> files = new HashMap<>();
  private final long startNanos = System.nanoTime();
  private boolean closed;

  public Recorder(RecordFolder folder, long seed, List<String> servers) {
    this.folder = folder;
    write(new Entry.Start(System.currentTimeMillis(), seed, servers));
  }

  public long now() {
    return (System.nanoTime() - startNanos) / 1_000;
  }

  public void write(Entry entry) {
    append(folder.runFile(), entry);
  }

  public void write(String board, Entry entry) {
    append(folder.boardFile(board), entry);
  }

  public void mark(Entry.Stage stage) {
    write(new Entry.Mark(stage, now()));
  }

  private synchronized void append(Path file, Entry entry) {
    if (closed) {
      return;
    }
    try {
      var out = files.get(file);
      if (out == null) {
        out = open(file);
        files.put(file, out);
      }
      out.write(Json.MAPPER.writeValueAsBytes(entry));
      out.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static OutputStream open(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    var out = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
    return RecordFolder.isCompressed(file)
        ? new BufferedOutputStream(new FastGzip(out), BUFFER_BYTES)
        : out;
  }

  @Override
  public synchronized void close() {
    closed = true;
    try {
      for (var out : files.values()) {
        out.close();
      }
      files.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
