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
 * Makes the device hold what the page cache shows of a file. If the last server stopped on a failed
 * sync, the cache may show its last write as clean although the device never got it. Only writing
 * those pages again makes a sync mean anything.
 *
 * <p>Sectors that the device holds already are left alone, because a power loss while they were
 * being written again could destroy confirmed edits. A read that bypasses the cache finds them.
 */
final class PageCacheRepair {
  private static final Logger LOG = LoggerFactory.getLogger(PageCacheRepair.class);

  /** A direct read must be aligned to the file system's block, and this is a multiple of any. */
  private static final int CHUNK_BYTES = 1 << 20;

  private PageCacheRepair() {}

  /** Repairs the file at this path, of which {@code cached} is the contents as an ordinary read. */
  static void repair(Path path, byte[] cached, FileChannel file) throws IOException {
    writeDifferences(cached, readFromDevice(path, cached.length), file);
  }

  /** Writes and syncs the sectors of {@code cached} that {@code stored} lacks or has otherwise. */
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

  /** Returns as much of the file as the device gives. The rest is then written again. */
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
