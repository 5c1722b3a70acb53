package tessera.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tessera.base.Formats;

/**
 * The start of a batch, which is one write: this header, the {@link BatchManifest} of the batch
 * before, and {@link LogFrame}s. Every version of the format keeps the size of the header and its
 * first four fields: magic, checksum, version and salt.
 *
 * @param salt the log's secret random number. A client may put anything in a payload, but cannot
 *     imitate a header without it
 * @param serial one more than that of the batch before
 * @param syncedThrough the end of the batch before, which was synced before this one was written
 * @param floor the oldest segment that is needed once this batch is synced
 * @param framesDigest of the frames' checksums, so that two torn writes can't make up a whole one
 */
record BatchHeader(
    long salt,
    int segmentBytes,
    long serial,
    long syncedThrough,
    long floor,
    int manifestBytes,
    int manifestChecksum,
    int framesBytes,
    int framesDigest) {

  static final int BYTES = 64;

  private static final int MAGIC = 0xb7e55e7a;
  private static final int CHECKSUM = 4;
  private static final int CHECKED = 8;
  private static final int SALT = 12;

  int batchBytes() {
    return BYTES + manifestBytes + framesBytes;
  }

  void write(byte[] batch, long position) {
    ByteBuffer.wrap(batch)
        .putInt(MAGIC)
        .putInt(0)
        .putInt(Formats.DISK_WRITTEN)
        .putLong(salt)
        .putInt(segmentBytes)
        .putLong(serial)
        .putLong(syncedThrough)
        .putLong(floor)
        .putInt(manifestBytes)
        .putInt(manifestChecksum)
        .putInt(framesBytes)
        .putInt(framesDigest)
        .putInt(CHECKSUM, new Checksum(salt).of(position, batch, CHECKED, BYTES - CHECKED));
  }

  /** The salt of the header that some log wrote at this position, or null if there is none. */
  static @Nullable Long saltAt(byte[] bytes, int offset, long position) {
    if (bytes.length - offset < BYTES || bytes[offset] != (byte) (MAGIC >>> 24)) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(bytes, offset, BYTES).slice();
    long salt = header.getLong(SALT);
    boolean sound =
        header.getInt(0) == MAGIC
            && header.getInt(CHECKSUM)
                == new Checksum(salt).of(position, bytes, offset + CHECKED, BYTES - CHECKED);
    return sound ? salt : null;
  }

  /** Reads a header that {@link #saltAt} has found. */
  static BatchHeader read(byte[] bytes, long position) {
    int offset = LogOffset.offset(position);
    ByteBuffer header = ByteBuffer.wrap(bytes, offset + CHECKED, BYTES - CHECKED);
    Formats.requireReadable("the log", header.getInt());
    var found =
        new BatchHeader(
            header.getLong(),
            header.getInt(),
            header.getLong(),
            header.getLong(),
            header.getLong(),
            header.getInt(),
            header.getInt(),
            header.getInt(),
            header.getInt());
    if (!found.isPossibleAt(position)) {
      throw UnreadableLogException.impossible("a batch's header");
    }
    return found;
  }

  private boolean isPossibleAt(long position) {
    return segmentBytes >= LogSettings.MIN_SEGMENT_BYTES
        && segmentBytes <= FrameLocation.MAX_SEGMENT_BYTES
        && serial >= 0
        && (syncedThrough == LogOffset.NONE || LogOffset.offset(syncedThrough) >= 0)
        && syncedThrough <= position
        && manifestBytes >= 0
        && framesBytes >= 0
        && (long) LogOffset.offset(position) + BYTES + manifestBytes + framesBytes <= segmentBytes;
  }
}
