package tessera.runtime;

import java.util.List;
import java.util.function.Consumer;

/**
 * Numbered segment files. Changes are carried out in the order asked, off the caller's thread, and
 * callbacks come later, never from within the call. A failed write or sync stops the server: the
 * kernel may have dropped the pages, so trying again proves nothing (Rebello et al., ATC 2020).
 */
public interface Disk {
  /** The segments that exist, ascending, with all that they hold synced. Only for recovery. */
  List<Long> segments();

  /** The size of a segment, in bytes. Only for recovery. */
  int sizeOf(long segment);

  /** Reads and waits. Only for recovery. */
  byte[] readNow(long segment, int offset, int length);

  /** Durably makes a segment of zeros. The callback is told false if the disk is full. */
  void create(long segment, int bytes, Consumer<Boolean> done);

  /** Writes and syncs. A crash before {@code synced} runs may keep any part of the bytes. */
  void write(long segment, int offset, byte[] bytes, Runnable synced);

  /** Reads bytes that were synced earlier. */
  void read(long segment, int offset, int length, Consumer<byte[]> done);

  /** Durably removes a segment. */
  void delete(long segment, Runnable done);
}
