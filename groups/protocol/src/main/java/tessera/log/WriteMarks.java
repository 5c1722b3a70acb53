package tessera.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import tessera.base.Formats;
import tessera.runtime.Disk;

/**
 * Writes and reads the marks that tell where the log ends. Each batch is synced together with a
 * mark that holds its serial number. Recovery therefore knows which batch was begun last, even if
 * it can read nothing of that batch.
 *
 * <p>The marks lie in a trailer after the segment's batches. They take turns in two sectors, so
 * that a power loss destroys at most one of them. Their copy outside the segments is synced with
 * each batch too, and reveals a file that was blanked or replaced together with its trailer. A
 * segment of format 10 or earlier has no trailer, and its marks are in the copy alone.
 *
 * <p>From format 13 on, the rest of a mark's sector holds its batch's end and manifest, if they
 * fit.
 */
final class WriteMarks {
  private static final int BYTES = Long.BYTES + Integer.BYTES;

  /** A new segment's slots hold this, so that they cannot be mistaken for lost ones. */
  static final long NO_BATCH = -1;

  /** The checksum, the manifest's length and the batch's end, which follow the serial number. */
  private static final int LISTING_BYTES = 2 * Integer.BYTES + Long.BYTES;

  /** What a mark says of its batch, as the next batch would. */
  record Listed(long end, byte[] manifest) {
    long start() {
      return LogOffset.of(LogOffset.segment(end), BatchManifest.read(manifest).batchOffset());
    }
  }

  private final Disk disk;
  private final Checksum checksum;
  private final int segmentBytes;

  WriteMarks(Disk disk, long salt, int segmentBytes) {
    this.disk = disk;
    this.checksum = new Checksum(salt);
    this.segmentBytes = segmentBytes;
  }

  /** Returns whether the segment has the size that it was made with, in any format. */
  static boolean hasFullSize(Disk disk, long segment, int segmentBytes) {
    int size = disk.sizeOf(segment);
    return size == segmentBytes || size == offsetOf(disk, segmentBytes, Disk.MARK_SLOTS);
  }

  byte[] newTrailer() {
    var trailer = ByteBuffer.allocate(offsetOf(Disk.MARK_SLOTS) - segmentBytes);
    for (int slot = 0; slot < Disk.MARK_SLOTS; slot++) {
      trailer.put(offsetOf(slot) - segmentBytes, encode(NO_BATCH, slot));
    }
    return trailer.array();
  }

  Disk.Mark of(BatchBuilder.Batch batch) {
    int slot = slotOf(batch.header().serial());
    byte[] mark = encode(batch.header().serial(), slot);
    int size = BYTES + LISTING_BYTES + batch.manifest().length;
    if (batch.header().format() >= Formats.LISTED_MARKS && size <= disk.sectorBytes()) {
      var out = ByteBuffer.allocate(size).put(mark).putInt(0).putInt(batch.manifest().length);
      mark = out.putLong(batch.end()).put(batch.manifest()).array();
      out.putInt(BYTES, checksumOfListing(batch.header().serial(), mark, size));
    }
    return new Disk.Mark(slot, offsetOf(slot), mark);
  }

  private static int slotOf(long serial) {
    return (int) (serial % Disk.MARK_SLOTS);
  }

  private int checksumOfListing(long serial, byte[] mark, int size) {
    int from = BYTES + Integer.BYTES;
    return checksum.of(serial, mark, from, size - from);
  }

  /** Returns what the marks of the batches with this serial number list, where they can be read. */
  List<Listed> listingsOf(long serial, List<Long> segments) {
    int slot = slotOf(serial);
    return Stream.concat(
            segments.stream()
                .filter(segment -> disk.sizeOf(segment) >= offsetOf(Disk.MARK_SLOTS))
                .map(segment -> disk.readNow(segment, offsetOf(slot), disk.sectorBytes())),
            Stream.of(disk.readMarkCopy(slot)))
        .flatMap(mark -> listingIn(mark, serial).stream())
        .toList();
  }

  private Optional<Listed> listingIn(byte[] mark, long serial) {
    int start = BYTES + LISTING_BYTES;
    var fields = ByteBuffer.wrap(mark);
    int length = mark.length < start ? 0 : fields.getInt(BYTES + Integer.BYTES);
    if (length <= 0
        || length > mark.length - start
        || fields.getInt(BYTES) != checksumOfListing(serial, mark, start + length)) {
      return Optional.empty();
    }
    long end = fields.getLong(start - Long.BYTES);
    return Optional.of(new Listed(end, Arrays.copyOfRange(mark, start, start + length)));
  }

  /** Returns the serial number in the copy of a slot, unless that is lost. */
  OptionalLong readCopy(int slot) {
    return decode(disk.readMarkCopy(slot), slot);
  }

  /** Returns the serial number in a segment's slot, unless that is lost. */
  OptionalLong read(long segment, int slot) {
    if (disk.sizeOf(segment) == segmentBytes) {
      return readCopy(slot);
    }
    return disk.sizeOf(segment) < offsetOf(Disk.MARK_SLOTS)
        ? OptionalLong.empty()
        : decode(disk.readNow(segment, offsetOf(slot), BYTES), slot);
  }

  private int offsetOf(int slot) {
    return offsetOf(disk, segmentBytes, slot);
  }

  private static int offsetOf(Disk disk, int segmentBytes, int slot) {
    int sectorBytes = disk.sectorBytes();
    return segmentBytes + Math.floorMod(-segmentBytes, sectorBytes) + slot * sectorBytes;
  }

  private byte[] encode(long serial, int slot) {
    var mark = ByteBuffer.allocate(BYTES).putLong(serial);
    return mark.putInt(checksum.of(slot, mark.array(), 0, Long.BYTES)).array();
  }

  private OptionalLong decode(byte[] mark, int slot) {
    ByteBuffer fields = ByteBuffer.wrap(mark);
    return mark.length >= BYTES
            && fields.getInt(Long.BYTES) == checksum.of(slot, mark, 0, Long.BYTES)
        ? OptionalLong.of(fields.getLong(0))
        : OptionalLong.empty();
  }
}
