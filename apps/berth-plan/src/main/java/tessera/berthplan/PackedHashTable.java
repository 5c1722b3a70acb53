package tessera.berthplan;

import static tessera.berthplan.Arena.NONE;

/**
 * A linear-probing hash table that stores its names and values in one {@link Arena}. Each block
 * holds the name's length, the name and the value, which the caller reads and writes in place.
 */
final class PackedHashTable {
  private static final int EMPTY = 0;

  private final Arena arena = new Arena();

  /**
   * Each cell holds the high half of a name's hash, and below it the slot plus one. At most three
   * quarters of the cells are in use.
   */
  private int[] cells = new int[4];

  private int size;

  int size() {
    return size;
  }

  /**
   * Returns the backing array. It and all offsets into it are valid until a value is added, resized
   * or removed.
   */
  byte[] bytes() {
    return arena.bytes();
  }

  Utf8Text nameOf(int slot) {
    int at = arena.offsetOf(slot);
    return new Utf8Text(bytes(), at + 1, bytes()[at]);
  }

  int valueAt(int slot) {
    int at = arena.offsetOf(slot);
    return at + 1 + bytes()[at];
  }

  int prefetch() {
    return Prefetch.of(cells, cells.length) + arena.prefetch();
  }

  /** Returns the name's slot, or {@link Arena#NONE}. */
  int find(Utf8Text name) {
    int tag = tagOf(name.hashCode());
    for (int i = wrap(tag); cells[i] != EMPTY; i = wrap(i + 1)) {
      if (tagOf(cells[i]) == tag && hasName(slotOf(cells[i]), name)) {
        return slotOf(cells[i]);
      }
    }
    return NONE;
  }

  private boolean hasName(int slot, Utf8Text name) {
    int at = arena.offsetOf(slot);
    return bytes()[at] == name.length() && name.isAt(bytes(), at + 1);
  }

  int[] slots() {
    return arena.slots();
  }

  void reserve(int names, int nameAndValueBytes) {
    arena.reserve(names, names + nameAndValueBytes);
  }

  /**
   * Adds a name that is not in the table, and returns its slot. The caller must then write the
   * value.
   */
  int add(Utf8Text name, int valueBytes) {
    int slot = arena.add(1 + name.length() + valueBytes);
    int at = arena.offsetOf(slot);
    bytes()[at] = (byte) name.length();
    name.copyTo(bytes(), at + 1);
    if (4 * ++size > 3 * cells.length) {
      grow();
    }
    insert(cellOf(name, slot));
    return slot;
  }

  /** Resizes a value, keeping as much of its contents as fits. */
  void resize(int slot, int valueBytes) {
    arena.resize(slot, valueAt(slot) - arena.offsetOf(slot) + valueBytes);
  }

  /**
   * Removes an entry by shifting later cells back (Knuth's Algorithm R), so there are no
   * tombstones.
   */
  void remove(int slot) {
    int cell = cellOf(nameOf(slot), slot);
    int gap = wrap(tagOf(cell));
    while (cells[gap] != cell) {
      gap = wrap(gap + 1);
    }
    for (int i = wrap(gap + 1); cells[i] != EMPTY; i = wrap(i + 1)) {
      if (wrap(i - tagOf(cells[i])) >= wrap(i - gap)) {
        cells[gap] = cells[i];
        gap = i;
      }
    }
    cells[gap] = EMPTY;
    size--;
    arena.remove(slot);
  }

  private void grow() {
    int[] old = cells;
    cells = new int[2 * old.length];
    for (int cell : old) {
      if (cell != EMPTY) {
        insert(cell);
      }
    }
  }

  private void insert(int cell) {
    int i = wrap(tagOf(cell));
    while (cells[i] != EMPTY) {
      i = wrap(i + 1);
    }
    cells[i] = cell;
  }

  private int wrap(int index) {
    return index & (cells.length - 1);
  }

  private static int cellOf(Utf8Text name, int slot) {
    return (tagOf(name.hashCode()) << 16) | (slot + 1);
  }

  private static int tagOf(int cellOrHash) {
    return cellOrHash >>> 16;
  }

  private static int slotOf(int cell) {
    return (cell & 0xFFFF) - 1;
  }
}
