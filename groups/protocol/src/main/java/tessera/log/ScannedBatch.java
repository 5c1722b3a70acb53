package tessera.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Build;

/**
 * A valid batch header that recovery has found, and the content that it could read after it.
 *
 * @param manifest the manifest of the previous batch, or null if it fails its checksum
 * @param frames the batch's frames, or null unless all of them are valid
 */
record ScannedBatch(
    long position,
    BatchHeader header,
    byte @Nullable [] manifest,
    @Nullable List<LogFrame> frames) {

  static ScannedBatch read(byte[] segment, long position, Checksum checksum, Build reader) {
    BatchHeader header = BatchHeader.read(segment, position, reader);
    int manifestStart = LogOffset.offset(position) + BatchHeader.BYTES;
    int framesStart = manifestStart + header.manifestBytes();
    byte[] manifest = Arrays.copyOfRange(segment, manifestStart, framesStart);
    boolean sound =
        checksum.of(position, manifest, 0, manifest.length) == header.manifestChecksum();
    return new ScannedBatch(
        position,
        header,
        sound ? manifest : null,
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
