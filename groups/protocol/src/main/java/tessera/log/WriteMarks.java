package tessera.log;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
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
 */
final class WriteMarks {
  private static final int BYTES = Long.BYTES + Integer.BYTES;

  /** A new segment's slots hold this, so that they cannot be mistaken for lost ones. */
  static final long NO_BATCH = -1;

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

  Disk.Mark of(BatchHeader batch) {
    int slot = (int) (batch.serial() % Disk.MARK_SLOTS);
    return new Disk.Mark(slot, offsetOf(slot), encode(batch.serial(), slot));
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
