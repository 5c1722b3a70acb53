package tessera.berthplan;

import java.util.Arrays;

/**
 * A compacting allocator for blocks of bytes in one array. Each block is identified by a
 * <em>slot</em>, a small number that stays the same when the block moves. A block that outgrows its
 * place moves to the top of the used space, and when the array is full the blocks are compacted. An
 * arena whose total size stays the same therefore allocates nothing, and gives the garbage
 * collector nothing to trace.
 */
abstract class Arena {
  /** The value that means "no slot". Every slot is smaller, and so fits in 16 bits. */
  static final int NONE = 0xFFFF;

  // A block's header holds its size, including the header, and its slot, which is NONE for a hole.
  private static final int SIZE = 0;
  private static final int SLOT = 4;
  private static final int HEADER_BYTES = 6;

  private byte[] bytes = new byte[0];

  /** The array's own length is in its header, which would be a further cache miss. */
  private int capacity;

  private int top;
  private int liveBytes;

  /**
   * The offset of each slot's header. For a free slot, the entry holds the next free slot instead.
   */
  private int[] offsets = new int[0];

  private int slotCount;
  private int firstFree = NONE;

  /**
   * Returns the backing array. It and all offsets into it are valid until a block is added, resized
   * or removed.
   */
  byte[] bytes() {
    return bytes;
  }

  int capacity() {
    return capacity;
  }

  int offsetOf(int slot) {
    return offsets[slot] + HEADER_BYTES;
  }

  /** Returns where the slot's block is, or for {@link #NONE} where the next block will be. */
  int placeOf(int slot) {
    return slot == NONE ? top : offsets[slot];
  }

  int prefetch() {
    return Prefetch.of(offsets, slotCount) + Prefetch.of(bytes, top);
  }

  /** Returns the slots in use, in memory order. */
  int[] slots() {
    int[] inUse = new int[slotCount];
    int count = 0;
    for (int offset = 0; offset < top; offset += sizeAt(offset)) {
      int slot = Bytes.getShort(bytes, offset + SLOT);
      if (slot != NONE) {
        inUse[count++] = slot;
      }
    }
    return Arrays.copyOf(inUse, count);
  }

  /** Reserves room for blocks of this total length, to avoid growing repeatedly. */
  void reserveBlocks(int blocks, int length) {
    makeRoom(blocks * sizeFor(0) + sizeFor(length));
  }

  int addBlock(int length) {
    int slot = firstFree;
    if (slot == NONE) {
      slot = slotCount++;
      if (slot == offsets.length) {
        offsets = Arrays.copyOf(offsets, slot + slot / 4 + 8);
      }
    } else {
      firstFree = offsets[slot];
    }
    int size = sizeFor(length);
    makeRoom(size);
    placeOnTop(slot, size);
    return slot;
  }

  /** Resizes a block, keeping as much of its contents as fits. */
  void resizeBlock(int slot, int length) {
    int size = sizeAt(offsets[slot]);
    int wanted = sizeFor(length);
    if (HEADER_BYTES + length <= size && size <= 2 * wanted) {
      return;
    }
    makeRoom(wanted);
    int old = offsets[slot];
    System.arraycopy(bytes, old, bytes, top, Math.min(size, wanted));
    placeOnTop(slot, wanted);
    vacate(old);
  }

  void removeBlock(int slot) {
    int offset = offsets[slot];
    offsets[slot] = firstFree;
    firstFree = slot;
    vacate(offset);
  }

  /** Returns a block's size, with some slack so that a block that grows gradually seldom moves. */
  private static int sizeFor(int length) {
    return HEADER_BYTES + length + length / 32 + 4;
  }

  private int sizeAt(int offset) {
    return Bytes.getInt(bytes, offset + SIZE);
  }

  private void placeOnTop(int slot, int size) {
    Bytes.putInt(bytes, top + SIZE, size);
    Bytes.putShort(bytes, top + SLOT, slot);
    offsets[slot] = top;
    top += size;
    liveBytes += size;
  }

  private void vacate(int offset) {
    Bytes.putShort(bytes, offset + SLOT, NONE);
    liveBytes -= sizeAt(offset);
    if (liveBytes < bytes.length / 4) {
      compactInto(new byte[2 * liveBytes]);
    }
  }

  /**
   * Makes room for a block and leaves at least an eighth spare, so that compaction moves at most
   * eight bytes per byte added.
   */
  private void makeRoom(int size) {
    if (top + size > bytes.length) {
      int needed = liveBytes + size;
      compactInto(needed + needed / 8 <= bytes.length ? bytes : new byte[needed + needed / 4]);
    }
  }

  private void compactInto(byte[] target) {
    int to = 0;
    for (int from = 0; from < top; ) {
      int size = sizeAt(from);
      int slot = Bytes.getShort(bytes, from + SLOT);
      if (slot != NONE) {
        System.arraycopy(bytes, from, target, to, size);
        offsets[slot] = to;
        to += size;
      }
      from += size;
    }
    bytes = target;
    capacity = target.length;
    top = to;
  }
}
