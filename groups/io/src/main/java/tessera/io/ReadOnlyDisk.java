package tessera.io;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import tessera.runtime.Disk;
import tessera.runtime.Front;
import tessera.runtime.UnwritableDisk;

/** A {@link Disk} for reading a stopped server's segments without changing them. */
public final class ReadOnlyDisk implements UnwritableDisk {
  private final List<byte[]> marks = new ArrayList<>();
  private final SortedMap<Long, Path> files;
  private final TreeMap<Long, SectorReader> readers = new TreeMap<>();
  private final SectorReader.Device device;
  private final boolean waits;
  private final Front front;

  private ReadOnlyDisk(SortedMap<Long, Path> files, SectorReader.Device device) {
    this.files = files;
    this.device = device;
    this.waits = false;
    this.front = Front.NONE;
    marks.addAll(Collections.nCopies(MARK_SLOTS, new byte[0]));
  }

  /** See {@link tessera.runtime.LogImages#open}. */
  static ReadOnlyDisk ofImage(SortedMap<Long, Path> files, SectorReader.Device device) {
    return new ReadOnlyDisk(files, device);
  }

  /** Takes the folder of a log, and finds its server's front log. */
  public ReadOnlyDisk(Path directory) throws IOException {
    this(directory, frontIn(FrontFolder.of(directory)));
  }

  private static Front frontIn(Path folder) throws IOException {
    return CarefulFiles.isFolder(folder)
        ? Front.closed(new ReadOnlyDisk(folder, Front.NONE))
        : Front.NONE;
  }

  private ReadOnlyDisk(Path directory, Front front) throws IOException {
    this.front = front;
    this.device = (path, channel) -> channel::read;
    this.waits = true;
    // They are read first, so that they are not ahead of the segments if the server is running.
    for (int slot = 0; slot < MARK_SLOTS; slot++) {
      marks.add(MarkFile.read(directory, slot));
    }
    files = SecondNames.segmentsIn(directory);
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
      SectorReader reader = readerOf(segment);
      return waits ? reader.read(offset, length) : reader.readWithoutWaiting(offset, length);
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
            return device.open(path, channel).read(target, position);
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
  public Front front() {
    return front;
  }

  private Path pathOf(long segment) {
    return Objects.requireNonNull(files.get(segment), "no such segment");
  }
}
