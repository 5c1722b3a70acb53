package tessera.limit;

import java.util.Arrays;

/** The records of edits that are not yet applied, in slots of one array, chained by replica. */
final class PendingEdits {
  static final int NONE = -1;

  /** This is more than all planners can have in flight. */
  static final int SLOTS = 1 << 17;

  private static final int SLOT_BYTES = 320;

  final byte[] bytes = new byte[SLOTS * SLOT_BYTES];

  /** The sequencer remembers where to send each edit's answer. */
  final int[] connections = new int[SLOTS];

  final long[] references = new long[SLOTS];

  private final int[] nextSlots = new int[SLOTS];
  private int freeSlot;

  PendingEdits() {
    Arrays.setAll(nextSlots, slot -> slot + 1);
  }

  static int offsetOf(int slot) {
    return slot * SLOT_BYTES;
  }

  /** Copies the record, and returns its slot. */
  int add(Replica replica, byte[] record, int at, int length) {
    if (length > SLOT_BYTES - Long.BYTES || freeSlot == SLOTS) {
      throw new IllegalStateException("there is no slot for an edit");
    }
    int slot = freeSlot;
    freeSlot = nextSlots[slot];
    nextSlots[slot] = NONE;
    System.arraycopy(record, at, bytes, offsetOf(slot), length);
    if (replica.oldestSlot == NONE) {
      replica.oldestSlot = slot;
    } else {
      nextSlots[replica.newestSlot] = slot;
    }
    replica.newestSlot = slot;
    return slot;
  }

  void removeOldest(Replica replica) {
    int slot = replica.oldestSlot;
    replica.oldestSlot = nextSlots[slot];
    nextSlots[slot] = freeSlot;
    freeSlot = slot;
  }
}
