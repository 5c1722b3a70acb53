package tessera.io;

import static java.nio.file.StandardOpenOption.READ;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import tessera.runtime.Disk;

/** Reads a file from its device, past the page cache. Each read must begin with a sector. */
final class DirectFile implements SectorReader.Source, Closeable {
  /** The buffer must be aligned to the file system's block size, and this is a multiple of any. */
  private static final int CHUNK_BYTES = 1 << 20;

  /** What the system or the JDK says if a file system has no direct reads of one sector. */
  private static final Pattern NO_DIRECT_READS =
      Pattern.compile(
          "(?i)invalid argument|not supported|unsupported|not implemented|DirectIO|block size");

  /** Only a collection frees such a buffer, so all reads of single sectors take turns with one. */
  private static final class Shared {
    static final ByteBuffer CHUNK = newChunk();
  }

  private final ByteBuffer chunk;
  private final FileChannel channel;

  DirectFile(Path path) throws IOException {
    this(path, newChunk());
  }

  private DirectFile(Path path, ByteBuffer chunk) throws IOException {
    this.chunk = chunk;
    try {
      this.channel = FileChannel.open(path, READ, ExtendedOpenOption.DIRECT);
    } catch (UnsupportedOperationException e) {
      throw new IOException(e);
    }
  }

  private static ByteBuffer newChunk() {
    return ByteBuffer.allocateDirect(2 * CHUNK_BYTES).alignedSlice(CHUNK_BYTES);
  }

  /** Reads from any position, at most to the end of its sector, and returns how many bytes. */
  static int readSector(Path path, ByteBuffer target, long position) throws IOException {
    int skipped = (int) (position % Disk.SECTOR_BYTES);
    var sector = ByteBuffer.allocate(Disk.SECTOR_BYTES);
    synchronized (Shared.CHUNK) {
      try (var file = new DirectFile(path, Shared.CHUNK)) {
        file.read(sector, position - skipped);
      }
    }
    int count = Math.max(0, Math.min(sector.position() - skipped, target.remaining()));
    target.put(sector.array(), skipped, count);
    return count;
  }

  /** Returns whether the device fails to give this sector, and false if it cannot be asked. */
  static boolean failsAt(Path path, int sector) {
    return errorAt(path, sector).filter(DirectFile::isErrorOfDevice).isPresent();
  }

  /** Returns whether the device of this file can be asked. */
  static boolean isPossible(Path path) {
    return errorAt(path, 0).map(DirectFile::isErrorOfDevice).orElse(true);
  }

  private static Optional<IOException> errorAt(Path path, int sector) {
    try {
      readSector(path, ByteBuffer.allocate(Disk.SECTOR_BYTES), sector);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }

  /** A direct read passes on whatever error the device has, so only a few show something else. */
  static boolean isErrorOfDevice(IOException e) {
    return !(e instanceof NoSuchFileException) && !NO_DIRECT_READS.matcher(e.toString()).find();
  }

  @Override
  public int read(ByteBuffer target, long position) throws IOException {
    int length = target.remaining() + Math.floorMod(-target.remaining(), Disk.SECTOR_BYTES);
    int count = channel.read(chunk.clear().limit(length), position);
    target.put(chunk.flip());
    return count;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
