package tessera.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tessera.base.Build;
import tessera.base.Formats;

/**
 * The header of a batch. A batch is one disk write, and consists of this header, the {@link
 * BatchManifest} of the previous batch, and {@link LogFrame}s. Every version of the format keeps
 * the size of the header and its first four fields: magic, checksum, version and salt.
 *
 * @param format the writer's active format, and so the latest that any record so far may have
 * @param salt the log's secret random number. A client may put anything in a payload, but cannot
 *     forge a header without the salt
 * @param serial the serial number of the previous batch plus one
 * @param syncedThrough the end of the previous batch, which was synced before this one was written
 * @param floor the oldest segment that is needed once this batch is synced
 * @param framesDigest a digest of the frames' checksums, so that the pieces of two torn writes
 *     cannot pass as one complete batch
 * @param namesFrontWrite whether the manifest ends with the serial number of a write of the {@link
 *     FrontLog}. It is stored as the highest bit of the manifest's length
 */
record BatchHeader(
    int format,
    long salt,
    int segmentBytes,
    long serial,
    long syncedThrough,
    long floor,
    int manifestBytes,
    int manifestChecksum,
    int framesBytes,
    int framesDigest,
    boolean namesFrontWrite) {

  static final int BYTES = 64;

  private static final int MAGIC = 0xb7e55e7a;
  private static final int CHECKSUM = 4;
  private static final int CHECKED = 8;
  private static final int SALT = 12;
  private static final int MANIFEST_BYTES = 48;
  private static final int NAMES_FRONT_WRITE = Integer.MIN_VALUE;

  int batchBytes() {
    return BYTES + manifestBytes + framesBytes;
  }

  void write(byte[] batch, long position) {
    ByteBuffer.wrap(batch)
        .putInt(MAGIC)
        .putInt(0)
        .putInt(format)
        .putLong(salt)
        .putInt(segmentBytes)
        .putLong(serial)
        .putLong(syncedThrough)
        .putLong(floor)
        .putInt(manifestBytes | (namesFrontWrite ? NAMES_FRONT_WRITE : 0))
        .putInt(manifestChecksum)
        .putInt(framesBytes)
        .putInt(framesDigest)
        .putInt(CHECKSUM, new Checksum(salt).of(position, batch, CHECKED, BYTES - CHECKED));
  }

  /**
   * Returns the salt of the header that any log wrote at this position, or null if there is none.
   */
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
  static BatchHeader read(byte[] bytes, long position, Build reader) {
    int offset = LogOffset.offset(position);
    ByteBuffer header = ByteBuffer.wrap(bytes, offset + CHECKED, BYTES - CHECKED);
    int format = header.getInt();
    reader.requireReadable("the log", format);
    int flag =
        format >= Formats.FRONT_LOG
            ? header.getInt(offset + MANIFEST_BYTES) & NAMES_FRONT_WRITE
            : 0;
    var found =
        new BatchHeader(
            format,
            header.getLong(),
            header.getInt(),
            header.getLong(),
            header.getLong(),
            header.getLong(),
            header.getInt() ^ flag,
            header.getInt(),
            header.getInt(),
            header.getInt(),
            flag != 0);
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
        && manifestBytes >= (namesFrontWrite ? Long.BYTES : 0)
        && framesBytes >= 0
        && (long) LogOffset.offset(position) + BYTES + manifestBytes + framesBytes <= segmentBytes;
  }
}
