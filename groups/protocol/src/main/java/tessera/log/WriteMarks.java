package tessera.log;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import tessera.runtime.Disk;

/**
 * What the marks on the disk say about the end of the log. Each batch is synced together with a
 * mark that holds its serial number, and lies far from it. Recovery therefore knows which batch was
 * begun last, even if it can read nothing of that batch.
 *
 * <p>The marks take turns in two slots, so that a power loss destroys at most one of them.
 *
 * @param begun a batch that was begun, so that all earlier ones were synced, or -1
 * @param bound no batch after this one has been synced
 */
record WriteMarks(long begun, long bound) {
  private static final int BYTES = Long.BYTES + Integer.BYTES;

  static Disk.Mark of(long serial, Checksum checksum) {
    int slot = (int) (serial % Disk.MARK_SLOTS);
    var mark = ByteBuffer.allocate(BYTES).putLong(serial);
    return new Disk.Mark(slot, mark.putInt(checksum.of(slot, mark.array(), 0, Long.BYTES)).array());
  }

  static WriteMarks read(Disk disk, Checksum checksum) {
    long begun = -1;
    int lost = 0;
    for (int slot = 0; slot < Disk.MARK_SLOTS; slot++) {
      OptionalLong serial = decode(disk.readMark(slot), slot, checksum);
      begun = Math.max(begun, serial.orElse(-1));
      lost += serial.isEmpty() ? 1 : 0;
    }
    // A slot that is lost may have held the next mark.
    return new WriteMarks(begun, lost < Disk.MARK_SLOTS ? begun + lost : Long.MAX_VALUE);
  }

  private static OptionalLong decode(byte[] mark, int slot, Checksum checksum) {
    ByteBuffer fields = ByteBuffer.wrap(mark);
    return mark.length >= BYTES
            && fields.getInt(Long.BYTES) == checksum.of(slot, mark, 0, Long.BYTES)
        ? OptionalLong.of(fields.getLong(0))
        : OptionalLong.empty();
  }

  /** Returns whether the batch after this one was synced. */
  boolean proveLossAfter(long serial) {
    return begun > serial + 1;
  }

  /**
   * Returns whether at most one batch follows this one. Marks that are older than the batch, as in
   * a folder that was copied file by file, say nothing.
   */
  boolean ruleOutTwoAfter(long serial) {
    return begun >= serial && bound <= serial + 1;
  }
}
