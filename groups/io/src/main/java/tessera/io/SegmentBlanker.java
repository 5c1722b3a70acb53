package tessera.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Gives a new segment its room on the disk, where it reads as zeros. Writing the zeros spares each
 * later sync a change of metadata, but makes the disk take every byte twice. So while batches are
 * large, the room is only reserved. See journal/unfilled-segments.md.
 */
final class SegmentBlanker {
  /** The zeros are synced in small steps, so that they never hold up a batch for long. */
  static final int CHUNK_BYTES = 256 << 10;

  /** Writing this many zeros costs the disk about as much as one change of metadata. */
  private static final int LARGE_BATCH_BYTES = 24 << 10;

  private static final int AVERAGED_BATCHES = 256;

  private final ByteBuffer zeros = ByteBuffer.allocateDirect(CHUNK_BYTES);

  /** Only the writer's thread changes it. */
  private volatile int usualBatchBytes;

  ByteBuffer chunkOfZeros(int maxBytes) {
    return zeros.slice(0, Math.min(CHUNK_BYTES, maxBytes));
  }

  void onBatch(int bytes) {
    int before = usualBatchBytes;
    usualBatchBytes = before + (bytes - before) / AVERAGED_BATCHES;
  }

  /** Extends the empty file, which is at that path. The caller must sync it afterwards. */
  void extend(FileChannel file, Path path, int bytes) throws IOException {
    if (usualBatchBytes >= LARGE_BATCH_BYTES
        && Libc.load()
        && Libc.fallocate(path, bytes)
        && file.size() == bytes) {
      return;
    }
    for (int offset = 0; offset < bytes; offset += CHUNK_BYTES) {
      SegmentFiles.writeFully(file, chunkOfZeros(bytes - offset), offset);
      file.force(false);
    }
  }
}
