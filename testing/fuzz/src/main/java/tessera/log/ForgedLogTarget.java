package tessera.log;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import tessera.fuzz.Target;

/**
 * Fuzzes recovery from arbitrary bytes with correct checksums, as a bug in a writer would leave
 * them. The log must either open and be readable, or be reported as unreadable.
 *
 * <p>A checksum of zero is not corrected, so that recovery also sees damaged batches.
 */
public final class ForgedLogTarget implements Target {
  private static final int MAX_SEGMENTS = 4;

  // Where a batch's header keeps what is needed here.
  private static final int CHECKSUM = 4;
  private static final int CHECKED = 8;
  private static final int MANIFEST_BYTES = 48;
  private static final int MANIFEST_CHECKSUM = 52;
  private static final int FRAMES_BYTES = 56;
  private static final int FRAMES_DIGEST = 60;

  private final Checksum checksum = new Checksum(MemoryDisk.SALT);
  private final List<byte[]> seeds = new ArrayList<>();
  private final int magic;
  private final int version;

  public ForgedLogTarget() {
    var disk = new MemoryDisk();
    for (Consumer<Log> change : DamagedLogTarget.changes()) {
      disk.open(change);
      var image = new ByteArrayOutputStream();
      disk.files.values().stream()
          .filter(file -> !Arrays.equals(file, new byte[file.length])) // It is not a spare.
          .forEach(image::writeBytes);
      seeds.add(image.toByteArray());
    }
    magic = ByteBuffer.wrap(seeds.get(0)).getInt();
    version = ByteBuffer.wrap(seeds.get(0)).getInt(CHECKED);
  }

  @Override
  public List<byte[]> seeds() {
    return seeds;
  }

  @Override
  public boolean feed(byte[] input) {
    var disk = new MemoryDisk();
    int size = MemoryDisk.SEGMENT_BYTES;
    for (int segment = 0; segment < MAX_SEGMENTS && segment * size < input.length; segment++) {
      byte[] file = Arrays.copyOfRange(input, segment * size, (segment + 1) * size);
      for (int offset = 0; offset + BatchHeader.BYTES <= size; offset++) {
        if (file[offset] == (byte) (magic >>> 24)
            && ByteBuffer.wrap(file).getInt(offset) == magic) {
          signBatch(file, segment, offset);
        }
      }
      disk.files.put((long) segment, file);
    }
    var found = new ArrayList<byte[]>();
    try {
      disk.open(
          log -> {
            for (int number : log.ledgers(Log.Namespace.GROUP)) {
              Ledger ledger = log.ledger(Log.Namespace.GROUP, number);
              ledger.replay(found::add, found::add);
              if (ledger.state() != null) {
                found.add(ledger.state());
              }
            }
          });
    } catch (UnreadableLogException e) {
      return false;
    }
    return !found.isEmpty();
  }

  private void signBatch(byte[] file, long segment, int start) {
    var bytes = ByteBuffer.wrap(file);
    long position = LogOffset.of(segment, start);
    // Otherwise, after a change of format, the version check would reject every saved finding.
    bytes.putInt(start + CHECKED, version);
    int manifestStart = start + BatchHeader.BYTES;
    int manifestBytes = bytes.getInt(start + MANIFEST_BYTES);
    if (manifestBytes >= 0 && manifestBytes <= file.length - manifestStart) {
      sign(file, start + MANIFEST_CHECKSUM, position, manifestStart, manifestBytes);
      int offset = manifestStart + manifestBytes;
      long end = Math.min(file.length, (long) offset + bytes.getInt(start + FRAMES_BYTES));
      int digest = 0;
      while (offset + LogFrame.HEADER_BYTES <= end) {
        var frame = new LogFrame(file, offset);
        int length = frame.length();
        if (length < LogFrame.HEADER_BYTES || length > end - offset) {
          break;
        }
        sign(file, offset, LogOffset.of(segment, offset), offset + CHECKSUM, length - CHECKSUM);
        digest = Checksum.fold(digest, frame.checksum());
        offset += length;
      }
      bytes.putInt(start + FRAMES_DIGEST, digest);
    }
    sign(file, start + CHECKSUM, position, start + CHECKED, BatchHeader.BYTES - CHECKED);
  }

  private void sign(byte[] file, int at, long position, int from, int length) {
    var bytes = ByteBuffer.wrap(file);
    if (bytes.getInt(at) != 0) {
      bytes.putInt(at, checksum.of(position, file, from, length));
    }
  }
}
