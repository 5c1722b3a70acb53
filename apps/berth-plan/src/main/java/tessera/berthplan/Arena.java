package tessera.berthplan;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Blocks of bytes in one array, each known by a <em>slot</em>: a small number that stays the same
 * when the block moves. A block that outgrows its place moves to the top, and when the top is
 * reached all slide down over the holes. So an arena whose contents change, but not their size,
 * allocates nothing and gives the collector nothing to trace.
 */
final class Arena {
  /** No slot. Every slot is smaller, and so fits 16 bits. */
  static final int NONE = 0xFFFF;

  // A block's header: its size with the header, and its slot, which for a hole is NONE.
  private static final int SIZE = 0;
  private static final int SLOT = 4;
  private static final int HEADER_BYTES = 6;

  private byte[] bytes = new byte[0];
  private int top;
  private int liveBytes;

  /** Where each slot's header is. A free slot has the next free one here instead. */
  private int[] offsets = new int[0];

  private int slotCount;
  private int firstFree = NONE;

  /** This array, and every offset into it, is good until a block is added, resized or removed. */
  byte[] bytes() {
    return bytes;
  }

  int offsetOf(int slot) {
    return offsets[slot] + HEADER_BYTES;
  }

  int prefetch() {
    return Prefetch.of(offsets, slotCount) + Prefetch.of(bytes, top);
  }

  /** Those in use, as their blocks lie in memory. */
  int[] slots() {
    IntStream.Builder inUse = IntStream.builder();
    for (int offset = 0; offset < top; offset += sizeAt(offset)) {
      int slot = Bytes.getShort(bytes, offset + SLOT);
      if (slot != NONE) {
        inUse.add(slot);
      }
    }
    return inUse.build().toArray();
  }

  /** Makes room at once for blocks of this total length, to save growing step by step. */
  void reserve(int blocks, int length) {
    makeRoom(blocks * sizeFor(0) + sizeFor(length));
  }

  int add(int length) {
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

  /** The block keeps as much of its contents as fits. */
  void resize(int slot, int length) {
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

  void remove(int slot) {
    int offset = offsets[slot];
    offsets[slot] = firstFree;
    firstFree = slot;
    vacate(offset);
  }

  /** With some slack, so that a block that grows little by little seldom moves. */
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

  /** Leaves at least an eighth to spare, so that a byte added pays for at most eight moved. */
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
    top = to;
  }
}
