package tessera.berthplan;

/**
 * A linear-probing hash table that stores its names and values in one {@link Arena}. Each block
 * holds the name's length, the name and the value, which the caller reads and writes in place.
 *
 * <p>A table extends its arena, and is extended by its users, because each further object on the
 * way to the bytes would cost an edit a cache miss.
 */
class PackedHashTable extends Arena {
  private static final int EMPTY = 0;

  /**
   * Each cell holds the high half of a name's hash, and below it the slot plus one. At most three
   * quarters of the cells are in use.
   */
  private int[] cells = new int[4];

  /** The length of the cells is in their header, which would be a further cache miss. */
  private int mask = cells.length - 1;

  private int size;

  int size() {
    return size;
  }

  Utf8Text nameOf(int slot) {
    int at = offsetOf(slot);
    return new Utf8Text(bytes(), at + 1, bytes()[at]);
  }

  int valueAt(int slot) {
    int at = offsetOf(slot);
    return at + 1 + bytes()[at];
  }

  @Override
  int prefetch() {
    return Prefetch.of(cells, mask) + super.prefetch();
  }

  int prefetchCell(int hash) {
    return cells[wrap(tagOf(hash))] + bytes().length;
  }

  /** Returns the slot that a name with this hash probably has, without reading any name. */
  int guessSlot(int hash) {
    int i = wrap(tagOf(hash));
    while (cells[i] != EMPTY && tagOf(cells[i]) != tagOf(hash)) {
      i = wrap(i + 1);
    }
    return cells[i] == EMPTY ? NONE : slotOf(cells[i]);
  }

  /** Returns the name's slot, or {@link Arena#NONE}. */
  int find(Utf8Text name) {
    return find(name.bytes(), name.from(), name.length());
  }

  int find(byte[] name, int from, int length) {
    int tag = tagOf(Utf8Text.hash(Utf8Text.HASH_SEED, name, from, length));
    for (int i = wrap(tag); cells[i] != EMPTY; i = wrap(i + 1)) {
      if (tagOf(cells[i]) == tag) {
        int at = offsetOf(slotOf(cells[i]));
        if (bytes()[at] == length && Utf8Text.equal(name, from, bytes(), at + 1, length)) {
          return slotOf(cells[i]);
        }
      }
    }
    return NONE;
  }

  void reserve(int names, int nameAndValueBytes) {
    reserveBlocks(names, names + nameAndValueBytes);
  }

  /**
   * Adds a name that is not in the table, and returns its slot. The caller must then write the
   * value.
   */
  int add(Utf8Text name, int valueBytes) {
    int slot = addBlock(1 + name.length() + valueBytes);
    int at = offsetOf(slot);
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
    resizeBlock(slot, valueAt(slot) - offsetOf(slot) + valueBytes);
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
    removeBlock(slot);
  }

  private void grow() {
    int[] old = cells;
    cells = new int[2 * old.length];
    mask = cells.length - 1;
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
    return index & mask;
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
