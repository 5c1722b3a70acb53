package tessera.io;

import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  private PageCacheRepair() {}

  /**
   * Repairs the file at this path, or returns false if a cached sector could not be read directly.
   *
   * @param cached its content as an ordinary read returned it
   * @param unreadable the offsets of the sectors which that read failed on. They are left alone,
   *     because recovery must see them, and they may yet hold data
   */
  static boolean repair(Path path, byte[] cached, List<Integer> unreadable, FileChannel file)
      throws IOException {
    DirectFile device;
    try {
      device = new DirectFile(path);
    } catch (IOException e) {
      LOG.info("Cannot read {} past the page cache: {}", path, e.toString());
      return false;
    }
    try (device) {
      return repair(new SectorReader(path, device, cached.length), cached, unreadable, file);
    }
  }

  static boolean repair(
      SectorReader device, byte[] cached, List<Integer> unreadable, FileChannel file)
      throws IOException {
    var skipped = new HashSet<>(unreadable);
    ByteBuffer stored = readWhatIsGiven(device, cached.length, skipped);
    writeDifferences(cached, stored, skipped, file);
    return skipped.size() == unreadable.size();
  }

  /**
   * Writes and syncs the sectors of {@code cached} that are missing or different in {@code stored}.
   */
  static void writeDifferences(
      byte[] cached, ByteBuffer stored, Set<Integer> skipped, FileChannel file) throws IOException {
    for (int offset = 0; offset < cached.length; offset += SECTOR_BYTES) {
      int length = Math.min(SECTOR_BYTES, cached.length - offset);
      ByteBuffer sector = ByteBuffer.wrap(cached).slice(offset, length);
      boolean isStored =
          offset + length <= stored.limit() && sector.equals(stored.slice(offset, length));
      if (!isStored && !skipped.contains(offset)) {
        while (sector.hasRemaining()) {
          file.write(sector, (long) offset + sector.position());
        }
      }
    }
    file.force(false);
  }

  /** Adds the sectors that the device does not give to the set. It may well have them. */
  private static ByteBuffer readWhatIsGiven(SectorReader device, int size, Set<Integer> failed)
      throws IOException {
    try {
      return ByteBuffer.wrap(device.readOnce(0, size));
    } catch (UnreadableFileException whole) {
      var stored = ByteBuffer.allocate(size);
      for (int offset = 0; offset < size; offset += SECTOR_BYTES) {
        try {
          stored.put(offset, device.readOnce(offset, Math.min(SECTOR_BYTES, size - offset)));
        } catch (UnreadableFileException e) {
          failed.add(offset);
        }
      }
      return stored;
    }
  }
}
