package tessera.io;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.runtime.Disk;

/**
 * A {@link Disk} for reading a stopped server's segments without changing them. The repairs that
 * recovery starts never complete, as on a stalled disk.
 */
public final class ReadOnlyDisk implements Disk {
  private final List<byte[]> marks = new ArrayList<>();
  private final SortedMap<Long, Path> files;
  private final TreeMap<Long, SectorReader> readers = new TreeMap<>();

  public ReadOnlyDisk(Path directory) throws IOException {
    // They are read first, so that they are not ahead of the segments if the server is running.
    for (int slot = 0; slot < MARK_SLOTS; slot++) {
      marks.add(MarkFile.read(directory, slot));
    }
    files = SegmentFiles.list(directory);
  }

  @Override
  public List<Long> segments() {
    return List.copyOf(files.keySet());
  }

  @Override
  public int sizeOf(long segment) {
    try {
      return Math.toIntExact(Files.size(pathOf(segment)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] readNow(long segment, int offset, int length) {
    try {
      return readerOf(segment).read(offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<Integer> unreadableSectors(long segment) {
    return readerOf(segment).badSectors();
  }

  private SectorReader readerOf(long segment) {
    Path path = pathOf(segment);
    SectorReader.Source file =
        (target, position) -> {
          try (FileChannel channel = FileChannel.open(path, READ)) {
            return channel.read(target, position);
          }
        };
    return readers.computeIfAbsent(
        segment, unused -> new SectorReader(path, file, sizeOf(segment)));
  }

  @Override
  public byte[] readMarkCopy(int slot) {
    return marks.get(slot);
  }

  @Override
  public void create(long segment, int bytes, Consumer<Boolean> done) {}

  @Override
  public void write(long segment, int offset, byte[] bytes, Runnable synced) {}

  @Override
  public void read(long segment, int offset, int length, Consumer<byte[]> done) {}

  @Override
  public void delete(long segment, Runnable done) {}

  private Path pathOf(long segment) {
    return Objects.requireNonNull(files.get(segment), "no such segment");
  }
}
