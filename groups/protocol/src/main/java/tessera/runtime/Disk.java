package tessera.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Storage as numbered segment files. The work is done off the caller's thread, and callbacks run
 * later, never from within the call.
 *
 * <p>Writes are carried out in the order requested. Creations and deletions are also ordered, but
 * separately, so that writes do not wait behind them. A read is not affected by a deletion that is
 * requested after it.
 *
 * <p>A failed write or sync stops the server. The kernel may have dropped the pages, so a
 * successful retry would prove nothing (Rebello et al., ATC 2020). A write that only {@linkplain
 * #awaitsRoom lacks room} has not failed.
 *
 * <p>A failed read is not data. Only a <em>bad sector</em> is read as zeros: one that keeps failing
 * while the rest of its segment can be read. Storage that fails in any other way seems slow.
 */
public interface Disk {
  /** The sector of current devices, and the page and block of the usual kernel and file systems. */
  int SECTOR_BYTES = 4 << 10;

  /**
   * The largest write unit. The smallest segment still holds sixteen batches that are padded to it.
   */
  int MAX_WRITE_UNIT_BYTES = 256 << 10;

  /** The number of sectors that hold a {@link Mark}, at the end of a segment and in the copy. */
  int MARK_SLOTS = 2;

  /**
   * A few bytes that have a sector of a segment's trailer to themselves. The disk also keeps a copy
   * apart from all segments, so that the loss of a segment's last writes shows.
   *
   * @param offset where the sector begins. If the segment ends before it, there is only the copy
   */
  record Mark(int slot, int offset, byte[] bytes) {}

  /** The unit in which reads fail. Every segment begins at the start of a sector. */
  default int sectorBytes() {
    return SECTOR_BYTES;
  }

  /**
   * The unit in which the device writes, which is a whole number of sectors. It may differ from one
   * start to the next.
   */
  default int writeUnitBytes() {
    return sectorBytes();
  }

  /**
   * Returns the existing segments in ascending order, with all their contents synced. Only recovery
   * may call this.
   */
  List<Long> segments();

  /** Returns the size of a segment in bytes. Only recovery may call this. */
  int sizeOf(long segment);

  /**
   * Reads synchronously, with zeros for bad sectors.
   *
   * @throws java.io.UncheckedIOException if the storage fails for too long to wait
   */
  byte[] readNow(long segment, int offset, int length);

  /**
   * Returns the offsets of the segment's bad sectors that reads have met, in ascending order. Only
   * recovery may call this.
   */
  default List<Integer> unreadableSectors(long segment) {
    return List.of();
  }

  /**
   * May start reading a whole segment in the background. The supplier blocks until the data is
   * there. Only recovery may call this.
   */
  default Supplier<byte[]> readAhead(long segment) {
    return () -> readNow(segment, 0, sizeOf(segment));
  }

  /**
   * Durably creates a zero-filled segment, atomically with respect to crashes. The callback
   * receives false if the disk is full.
   */
  void create(long segment, int bytes, Consumer<Boolean> done);

  /** Creates a segment in which the zeros are followed by a trailer, if this disk keeps marks. */
  default void create(long segment, int bytes, byte[] trailer, Consumer<Boolean> done) {
    create(segment, bytes, done);
  }

  /**
   * Writes and syncs. A power loss before {@code synced} runs may leave anything in every unit that
   * the write touches, also in place of bytes that were synced earlier.
   */
  void write(long segment, int offset, byte[] bytes, Runnable synced);

  /**
   * Like {@link #write}, for the first bytes of a buffer. The caller leaves them unchanged until
   * {@code synced} runs, and may then reuse the buffer.
   */
  default void writeFrom(long segment, int offset, byte[] buffer, int length, Runnable synced) {
    write(segment, offset, Arrays.copyOf(buffer, length), synced);
  }

  /** Also syncs a mark and its copy with the write, unless this disk keeps none. */
  default void writeFrom(
      long segment, int offset, byte[] buffer, int length, Mark mark, Runnable synced) {
    writeFrom(segment, offset, buffer, length, synced);
  }

  /**
   * Writes bytes whose first unit also holds synced ones, so that no power loss can harm those. It
   * copies the whole segment, and {@linkplain #awaitsRoom waits} for room to do so.
   */
  default void writeInCopy(
      long segment, int offset, byte[] buffer, int length, Mark mark, Runnable synced) {
    writeFrom(segment, offset, buffer, length, mark, synced);
  }

  /**
   * Returns the copy of the slot's latest mark, which may be padded, empty or garbage. Only
   * recovery may call this.
   */
  default byte[] readMarkCopy(int slot) {
    return new byte[0];
  }

  /** Reads bytes that were synced earlier. It waits for failing storage, however long. */
  void read(long segment, int offset, int length, Consumer<byte[]> done);

  /**
   * Sets the listener that is told of each segment in which another program has destroyed synced
   * bytes. Those are then read as zeros, and the segment can be written as before. A loss in the
   * segment that is being written is told before that write is reported as synced.
   */
  default void onLoss(LongConsumer listener) {}

  /**
   * Returns whether a write is waiting for room. Zeros reserve none on a copy-on-write file system.
   * All of its bytes are written again until a sync succeeds, so the log sees a stalled disk.
   */
  default boolean awaitsRoom() {
    return false;
  }

  /** Returns the mark that this machine's memory keeps for the disk. */
  default BootMark bootMark() {
    return BootMark.forgetful(BootMark.NOWHERE);
  }

  default LogImages images() {
    return LogImages.NONE;
  }

  /** Returns the front log that this disk shares with the others of its server. */
  default Front front() {
    return Front.NONE;
  }

  /** Durably removes a segment from the log. */
  void delete(long segment, Runnable done);
}
