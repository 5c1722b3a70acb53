package tessera.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Build;
import tessera.runtime.Front;

/**
 * A valid batch header that recovery has found, and the content that it could read after it.
 *
 * @param manifest the manifest of the previous batch, or null if it fails its checksum
 * @param frontWrite the write of the front log that it names, if any, or {@link #LOST_NAME}
 * @param frames the batch's frames, or null unless all of them are valid
 */
record ScannedBatch(
    long position,
    BatchHeader header,
    byte @Nullable [] manifest,
    long frontWrite,
    @Nullable List<LogFrame> frames) {

  /** The batch names a write, but the name is damaged. No write has this serial number. */
  static final long LOST_NAME = Long.MIN_VALUE;

  static ScannedBatch read(byte[] segment, long position, Checksum checksum, Build reader) {
    BatchHeader header = BatchHeader.read(segment, position, reader);
    int manifestStart = LogOffset.offset(position) + BatchHeader.BYTES;
    int framesStart = manifestStart + header.manifestBytes();
    byte[] manifest = Arrays.copyOfRange(segment, manifestStart, framesStart);
    boolean sound =
        checksum.of(position, manifest, 0, manifest.length) == header.manifestChecksum();
    long frontWrite = Front.NO_WRITE;
    if (header.namesFrontWrite()) {
      int nameStart = manifest.length - Long.BYTES;
      frontWrite = sound ? ByteBuffer.wrap(manifest).getLong(nameStart) : LOST_NAME;
      manifest = Arrays.copyOf(manifest, nameStart);
    }
    return new ScannedBatch(
        position,
        header,
        sound ? manifest : null,
        frontWrite,
        readFrames(segment, LogOffset.segment(position), framesStart, header, checksum));
  }

  private static @Nullable List<LogFrame> readFrames(
      byte[] bytes, long segment, int start, BatchHeader header, Checksum checksum) {
    var frames = new ArrayList<LogFrame>();
    int end = start + header.framesBytes();
    int digest = 0;
    for (int offset = start; offset < end; ) {
      var frame = new LogFrame(bytes, offset);
      if (!frame.isSound(checksum, LogOffset.of(segment, offset), Math.min(end, bytes.length))) {
        return null;
      }
      frames.add(frame);
      digest = Checksum.fold(digest, frame.checksum());
      offset += frame.length();
    }
    return digest == header.framesDigest() ? frames : null;
  }

  boolean isWhole() {
    return manifest != null && frames != null;
  }

  long serial() {
    return header.serial();
  }

  long end() {
    return position + header.batchBytes();
  }
}
