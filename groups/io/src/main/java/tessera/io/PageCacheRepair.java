package tessera.io;

import static java.nio.file.StandardOpenOption.READ;
import static tessera.runtime.Disk.SECTOR_BYTES;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the content of a file on the device match the page cache. If the previous process stopped
 * after a failed sync, the cache may mark its last write as clean although the device never
 * received it. A sync has no effect on those pages until they are written again.
 *
 * <p>Sectors that the device already has are not rewritten, because a power loss during that write
 * could destroy confirmed edits. A direct read, which bypasses the cache, identifies them.
 */
final class PageCacheRepair {
  private static final Logger LOG = LoggerFactory.getLogger(PageCacheRepair.class);

  /**
   * A direct read must be aligned to the file system's block size, and this is a multiple of any.
   */
  private static final int CHUNK_BYTES = 1 << 20;

  private PageCacheRepair() {}

  /**
   * Repairs the file at this path. {@code cached} is its content as an ordinary read returned it.
   */
  static void repair(Path path, byte[] cached, FileChannel file) throws IOException {
    writeDifferences(cached, readFromDevice(path, cached.length), file);
  }

  /**
   * Writes and syncs the sectors of {@code cached} that are missing or different in {@code stored}.
   */
  static void writeDifferences(byte[] cached, ByteBuffer stored, FileChannel file)
      throws IOException {
    for (int offset = 0; offset < cached.length; offset += SECTOR_BYTES) {
      int length = Math.min(SECTOR_BYTES, cached.length - offset);
      ByteBuffer sector = ByteBuffer.wrap(cached).slice(offset, length);
      if (offset + length > stored.limit() || !sector.equals(stored.slice(offset, length))) {
        while (sector.hasRemaining()) {
          file.write(sector, (long) offset + sector.position());
        }
      }
    }
    file.force(false);
  }

  /** Returns as much of the file as can be read from the device. The rest is then written again. */
  private static ByteBuffer readFromDevice(Path path, int size) {
    var stored = ByteBuffer.allocate(size);
    var chunk = ByteBuffer.allocateDirect(2 * CHUNK_BYTES).alignedSlice(CHUNK_BYTES);
    try (var device = FileChannel.open(path, READ, ExtendedOpenOption.DIRECT)) {
      while (stored.hasRemaining()
          && device.read(chunk.clear().limit(CHUNK_BYTES), stored.position()) > 0) {
        stored.put(chunk.flip());
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOG.warn(
          "Cannot read {} past the page cache, so it is being written again in place: {}",
          path,
          e.toString());
    }
    return stored.flip();
  }
}
