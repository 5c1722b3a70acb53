package tessera.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.base.Formats;

/** Writes a {@link Pack}. The entries must come in the order of their streams and ordinals. */
final class PackWriter {
  /** About what a run takes in a compressed page of the index. */
  private static final int INDEX_BYTES_PER_RUN = 20;

  private static final int BLOCK_BYTES_PER_RUN_ON_A_PAGE = 512;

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
        ByteBuffer.allocate(Integer.BYTES).putInt(endBlock(List.of(content)).length()).array();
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
    Pack.Block block = endBlock(columns.parts());
    columns.clear();
    for (OpenRun run : openRuns) {
      long share = (long) block.length() * (run.end - run.start) / contentBytes;
      int stored = (int) share + INDEX_BYTES_PER_RUN;
      unlisted.add(
          new Run(run.stream, run.after, run.count, run.lastMillis, block, run.start, stored));
      if (unlisted.size() * BLOCK_BYTES_PER_RUN_ON_A_PAGE >= blockBytes) {
        endPage();
      }
    }
    openRuns.clear();
  }

  private void endPage() throws IOException {
    if (!unlisted.isEmpty()) {
      content.list(unlisted, Run::write);
      pages.add(
          new Pack.Page(
              unlisted.get(0).stream(), unlisted.get(0).after(), endBlock(List.of(content))));
      unlisted.clear();
    }
  }

  private Pack.Block endBlock(List<Encoder> parts) throws IOException {
    int start = unwritten.size();
    codec.encode(parts, level, name.placeOf(writtenBytes + start), unwritten);
    content.clear();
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
