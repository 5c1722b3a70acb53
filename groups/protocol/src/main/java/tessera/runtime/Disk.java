package tessera.runtime;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Numbered segment files. The work is done off the caller's thread, and callbacks come later, never
 * from within the call.
 *
 * <p>Writes are carried out in the order asked. So are creations and deletions, but apart from the
 * writes, which must not wait behind them. A read is not affected by a deletion asked for after it.
 *
 * <p>A failed write or sync stops the server: the kernel may have dropped the pages, so trying
 * again proves nothing (Rebello et al., ATC 2020).
 */
public interface Disk {
  /** The sector of current devices, and the page and block of the usual kernel and file systems. */
  int SECTOR_BYTES = 4 << 10;

  /** The unit in which the device writes. Every segment begins at the start of a sector. */
  default int sectorBytes() {
    return SECTOR_BYTES;
  }

  /** The segments that exist, ascending, with all that they hold synced. Only for recovery. */
  List<Long> segments();

  /** The size of a segment, in bytes. Only for recovery. */
  int sizeOf(long segment);

  /** Reads and waits. Only for recovery, and to set aside a replica that is being erased. */
  byte[] readNow(long segment, int offset, int length);

  /** May begin to read a whole segment; the supplier waits for it. Only for recovery. */
  default Supplier<byte[]> readAhead(long segment) {
    return () -> readNow(segment, 0, sizeOf(segment));
  }

  /**
   * Durably makes a segment of zeros; a crash leaves all of it or nothing. The callback is told
   * false if the disk is full.
   */
  void create(long segment, int bytes, Consumer<Boolean> done);

  /**
   * Writes and syncs. A power loss before {@code synced} runs may leave anything in every sector
   * that the write touches, also in place of bytes that were synced earlier.
   */
  void write(long segment, int offset, byte[] bytes, Runnable synced);

  /** Reads bytes that were synced earlier; what cannot be read is given as zeros. */
  void read(long segment, int offset, int length, Consumer<byte[]> done);

  /** Durably removes a segment. */
  void delete(long segment, Runnable done);
}
