package tessera.limit;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import tessera.limit.Linux.Call;

/**
 * A log with group commit: one batch fills while the log's thread writes and syncs the one before.
 * The file is written once in full and then reused in a circle, as recycled segments would be.
 */
final class Log {
  private static final int FILE_BYTES = 64 << 20;
  private static final int O_RDWR_CREAT_DIRECT = 0x4042;
  private static final int HEADER_BYTES = Long.BYTES;

  private final int file;
  private final CRC32C checksum = new CRC32C();
  private final Bytes chunk = new Bytes(0).putLong(0);
  private MemorySegment filling = Linux.allocate(FILE_BYTES);
  private MemorySegment writing = Linux.allocate(FILE_BYTES);
  private int filledBytes;
  private long fillingBatch = 1;
  private volatile long syncedBatch;
  private final Thread writer;

  Log(Path path, Runnable onSynced) {
    long name = Arena.global().allocateFrom(path.toString()).address();
    file = Linux.call(Call.OPEN, name, O_RDWR_CREAT_DIRECT, 0644, 0);
    writeAndSync(FILE_BYTES, 0);
    writer = Linux.startThread("log", Linux.ANY_CORE, () -> writeBatches(onSynced));
  }

  void append(byte[] bytes, int at, int length) {
    chunk.put(bytes, at, length);
  }

  /** Hands what was appended to the log's thread, and returns the number of its batch. */
  long commit() {
    checksum.reset();
    checksum.update(chunk.array, HEADER_BYTES, chunk.length - HEADER_BYTES);
    Bytes.setLong(chunk.array, 0, checksum.getValue() << Integer.SIZE | chunk.length);
    long batch;
    synchronized (this) {
      chunk.copyTo(filling, filledBytes, chunk.length);
      filledBytes += chunk.length;
      batch = fillingBatch;
    }
    chunk.length = HEADER_BYTES;
    LockSupport.unpark(writer);
    return batch;
  }

  long syncedBatch() {
    return syncedBatch;
  }

  private void writeBatches(Runnable onSynced) {
    int offset = 0;
    while (true) {
      int length = takeBatch();
      if (length == 0) {
        LockSupport.park();
        continue;
      }
      int padded = Math.ceilDiv(length, Linux.PAGE_BYTES) * Linux.PAGE_BYTES;
      writing.asSlice(length, padded - length).fill((byte) 0);
      if (offset + padded > FILE_BYTES) {
        offset = 0;
      }
      writeAndSync(padded, offset);
      offset += padded;
      syncedBatch++;
      onSynced.run();
    }
  }

  /** Swaps the two buffers unless there is nothing to write, and returns the batch's length. */
  private synchronized int takeBatch() {
    int length = filledBytes;
    if (length > 0) {
      MemorySegment full = filling;
      filling = writing;
      writing = full;
      filledBytes = 0;
      fillingBatch++;
    }
    return length;
  }

  private void writeAndSync(int length, int offset) {
    if (Linux.call(Call.PWRITE, file, writing.address(), length, offset) < length) {
      throw new IllegalStateException("the disk is full");
    }
    Linux.call(Call.FDATASYNC, file, 0, 0, 0);
  }
}
