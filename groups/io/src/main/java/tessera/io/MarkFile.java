package tessera.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static tessera.runtime.Disk.MARK_SLOTS;
import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.runtime.Disk;

/** The file with the copy of the log's marks. Any thread may call it. */
final class MarkFile implements Closeable {
  private static final String NAME = "log.marks";

  private final Path path;

  /** Is null until the file is open. */
  private @Nullable FileChannel channel;

  private volatile @Nullable FileIdentity identity;

  MarkFile(Path directory) {
    this.path = directory.resolve(NAME);
  }

  /** Creates the file if it is missing. If there is no room for it, this run keeps no copy. */
  synchronized void open() throws IOException {
    int bytes = MARK_SLOTS * SECTOR_BYTES;
    try {
      channel = FileChannel.open(path, CREATE, READ, WRITE);
      if (channel.size() < bytes) {
        SegmentFiles.writeFully(channel, ByteBuffer.allocate(bytes), 0);
      }
      channel.force(false);
      identity = FileIdentity.of(path);
    } catch (IOException e) {
      if (!SegmentFiles.isOutOfRoom(e)) {
        throw e;
      }
      close();
      identity = null;
    }
  }

  /** Its content is not checked, because recovery does without marks that are lost or old. */
  boolean isInPlace() throws IOException {
    return identity == null || identity.isInPlace();
  }

  /** Returns nothing if there is no such file, and zeros if the sector is bad. */
  static byte[] read(Path directory, int slot) throws IOException {
    Path path = directory.resolve(NAME);
    try (var channel = FileChannel.open(path, READ)) {
      return new SectorReader(path, channel::read, MARK_SLOTS * SECTOR_BYTES)
          .read(slot * SECTOR_BYTES, SECTOR_BYTES);
    } catch (NoSuchFileException e) {
      return new byte[0];
    }
  }

  /** A mark is written with its whole sector, which mends one that cannot be read. */
  static ByteBuffer sectorOf(Disk.Mark mark) {
    return ByteBuffer.wrap(Arrays.copyOf(mark.bytes(), SECTOR_BYTES));
  }

  /** Writes and syncs. */
  synchronized void write(Disk.Mark mark) throws IOException {
    if (channel != null) {
      SegmentFiles.writeFully(channel, sectorOf(mark), (long) mark.slot() * SECTOR_BYTES);
      channel.force(false);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }
}
