package tessera.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.base.Formats;

/**
 * Writes a {@link Pack}. The entries must come in the order of their streams and ordinals.
 *
 * <p>A long run of one stream gets blocks of its own, which are always compressed well. A {@link
 * Merge} copies those as they are, so a busy stream's entries are compressed only once.
 */
final class PackWriter {
  /** About what a run takes in a compressed page of the index. */
  private static final int INDEX_BYTES_PER_RUN = 20;

  private static final int BLOCK_BYTES_PER_RUN_ON_A_PAGE = 512;

  /**
   * A run is long from a quarter of a block on. Alone, it compresses 5% worse than a full block.
   */
  private static final int LONG_RUNS_PER_BLOCK = 4;

  private static final int USUAL_COMPRESSION = 3;

  /** A run in the block that is being filled. */
  private static final class OpenRun {
    final long stream;
    final long after;
    final int start;
    int count;
    long lastMillis;
    int end;

    OpenRun(long stream, long after, int start) {
      this.stream = stream;
      this.after = after;
      this.start = start;
    }
  }

  private final ArchiveFolder folder;
  private final BlockCodec codec;
  private final PackName name;
  private final int blockBytes;
  private final int level;
  private final Encoder content = new Encoder();
  private final Columns columns = new Columns();
  private final List<OpenRun> openRuns = new ArrayList<>();
  private final List<Run> unlisted = new ArrayList<>();
  private final List<Pack.Page> pages = new ArrayList<>();
  private final Encoder unwritten = new Encoder();
  private long writtenBytes;
  private ArchiveFolder.@Nullable NewFile file;

  PackWriter(ArchiveFolder folder, BlockCodec codec, PackName name, int blockBytes, int level) {
    this.level = level;
    this.folder = folder;
    this.codec = codec;
    this.name = name;
    this.blockBytes = blockBytes;
  }

  /** Adds all of a stream's entries. */
  void addAll(long stream, List<Entry> entries) throws IOException {
    long bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.length();
    }
    boolean isLong = bytes >= blockBytes / LONG_RUNS_PER_BLOCK;
    // Equal blocks leave no short rest.
    long evenBytes = isLong ? bytes / (1 + bytes / blockBytes) : blockBytes;
    if (isLong) {
      endRuns();
    }
    for (Entry entry : entries) {
      add(stream, entry);
      if (columns.size() >= evenBytes) {
        endRuns();
      }
    }
    if (isLong) {
      endRuns();
    }
  }

  /** Adds a run of another pack, given the block that has nothing else. */
  void addBlock(Run run, byte[] stored) throws IOException {
    endRuns();
    int start = unwritten.size();
    BlockCodec.move(stored, name.placeOf(writtenBytes + start), unwritten);
    list(run.in(blockFrom(start)));
  }

  /**
   * Returns whether the run has all the bytes of its block, and that is about as large as a long
   * run makes it. Small blocks would be compressed better together.
   */
  boolean isWorthKeeping(Run run) {
    return run.storedBytes() == run.block().length() + INDEX_BYTES_PER_RUN
        && run.block().length() >= blockBytes / LONG_RUNS_PER_BLOCK / USUAL_COMPRESSION;
  }

  void add(long stream, Entry entry) throws IOException {
    OpenRun run = openRuns.isEmpty() ? null : openRuns.get(openRuns.size() - 1);
    if (run == null || run.stream != stream || run.after + run.count + 1 != entry.ordinal()) {
      run = new OpenRun(stream, entry.ordinal() - 1, columns.size());
      openRuns.add(run);
    }
    columns.add(entry, run.lastMillis);
    run.count++;
    run.lastMillis = entry.millis();
    run.end = columns.size();
    if (run.end >= blockBytes) {
      endRuns();
    }
  }

  /** Makes the pack durable and returns it. Without any entry, no file is made. */
  Optional<Pack> finish() throws IOException {
    endRuns();
    endPage();
    if (pages.isEmpty()) {
      return Optional.empty();
    }
    content.number(Formats.FIRST_VERSIONED).list(pages, Pack.Page::write);
    byte[] trailer =
        ByteBuffer.allocate(Integer.BYTES)
            .putInt(endBlock(List.of(content), level).length())
            .array();
    unwritten.raw(trailer, 0, trailer.length);
    write().commit();
    return Optional.of(new Pack(folder, codec, name, writtenBytes));
  }

  /** Removes the file, unless it is finished. */
  void abandon() {
    if (file != null) {
      file.abandon();
    }
  }

  private void endRuns() throws IOException {
    if (openRuns.isEmpty()) {
      return;
    }
    long contentBytes = columns.size();
    Pack.Block block = endBlock(columns.parts(), openRuns.size() == 1 ? BlockCodec.LEVEL : level);
    columns.clear();
    for (OpenRun run : openRuns) {
      long share = (long) block.length() * (run.end - run.start) / contentBytes;
      int stored = (int) share + INDEX_BYTES_PER_RUN;
      list(new Run(run.stream, run.after, run.count, run.lastMillis, block, run.start, stored));
    }
    openRuns.clear();
  }

  private void list(Run run) throws IOException {
    unlisted.add(run);
    if (unlisted.size() * BLOCK_BYTES_PER_RUN_ON_A_PAGE >= blockBytes) {
      endPage();
    }
  }

  private void endPage() throws IOException {
    if (!unlisted.isEmpty()) {
      content.list(unlisted, Run::write);
      pages.add(
          new Pack.Page(
              unlisted.get(0).stream(),
              unlisted.get(0).after(),
              endBlock(List.of(content), level)));
      unlisted.clear();
    }
  }

  private Pack.Block endBlock(List<Encoder> parts, int atLevel) throws IOException {
    int start = unwritten.size();
    codec.encode(parts, atLevel, name.placeOf(writtenBytes + start), unwritten);
    content.clear();
    return blockFrom(start);
  }

  private Pack.Block blockFrom(int start) throws IOException {
    var block = new Pack.Block(writtenBytes + start, unwritten.size() - start);
    if (unwritten.size() >= blockBytes) {
      write();
    }
    return block;
  }

  private ArchiveFolder.NewFile write() throws IOException {
    if (file == null) {
      file = folder.create(name.file());
    }
    file.append(unwritten.buffer(), unwritten.size());
    writtenBytes += unwritten.size();
    unwritten.clear();
    return file;
  }
}
