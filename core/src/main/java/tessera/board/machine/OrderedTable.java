package tessera.board.machine;

import static java.util.Objects.requireNonNull;

import java.util.AbstractCollection;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of values that contain their keys, in the order of their insertion. The values are
 * in one array, and the <em>cells</em> of another give their positions.
 *
 * <p>A board's tables are never in the CPU cache. In a {@code LinkedHashMap}, a look-up follows a
 * chain of nodes and keys, each of which is a cache miss. Here it reads one cell to learn that a
 * key is absent, and an insertion allocates nothing. A key's hash must be well mixed.
 */
abstract class OrderedTable<K extends Comparable<K>, V> extends AbstractCollection<V> {
  static final int ABSENT = -1;

  private static final int MIN_CAPACITY = 4;
  private static final int MAX_PROBES = 64;
  private static final int[] NO_CELLS = {};
  private static final Object[] NO_VALUES = {};

  /**
   * There are twice as many cells as positions. A cell that is in use has a position plus one in
   * its low bits, and the hash's other bits above them. It stays in use until the next rebuild.
   */
  private int[] cells = NO_CELLS;

  private @Nullable Object[] values = NO_VALUES;

  /** The positions for which no cell was near, as when a client chooses names that collide. */
  private @Nullable TreeMap<K, Integer> crowded;

  /**
   * A bit for each hash that the cells have, which spares most look-ups in a small table a miss.
   */
  private long filter;

  private int mask;
  private int first;
  private int end;
  private int size;

  abstract K keyOf(V value);

  boolean hasKey(V value, K key) {
    return keyOf(value).equals(key);
  }

  int hashOf(K key) {
    return key.hashCode();
  }

  int hashOfKeyIn(V value) {
    return hashOf(keyOf(value));
  }

  /** Is called when the values have got new positions. */
  void onRebuilt() {}

  @Override
  public final int size() {
    return size;
  }

  @Override
  public final boolean isEmpty() {
    return size == 0;
  }

  final @Nullable V get(K key) {
    int position = positionOf(key);
    return position == ABSENT ? null : at(position);
  }

  /** Returns a position that is valid until a value is inserted or deleted, or {@link #ABSENT}. */
  final int positionOf(K key) {
    return size == 0 ? ABSENT : positionOf(key, hashOf(key));
  }

  final int positionOf(K key, int hash) {
    return (filter & bitOf(hash)) == 0 ? ABSENT : search(key, hash);
  }

  private static long bitOf(int hash) {
    return 1L << hash;
  }

  /** Reads the cell at which a look-up begins. */
  final int prefetchCell(int hash) {
    return (filter & bitOf(hash)) == 0 ? 0 : cells[hash & mask] + values.length;
  }

  /** Returns the position that a key with this hash probably has, without reading any value. */
  final int guessPosition(int hash) {
    for (int probe = 0; probe < MAX_PROBES && size > 0; probe++) {
      int cell = cells[(hash + probe) & mask];
      if (cell == 0 || ((cell ^ hash) & ~mask) == 0) {
        return (cell & mask) - 1;
      }
    }
    return ABSENT;
  }

  private int search(K key, int hash) {
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      int cell = cells[(hash + probe) & mask];
      if (cell == 0) {
        return ABSENT;
      } else if (((cell ^ hash) & ~mask) == 0) {
        V value = at((cell & mask) - 1);
        if (value != null && hasKey(value, key)) {
          return (cell & mask) - 1;
        }
      }
    }
    Integer position = crowded == null ? null : crowded.get(key);
    return position == null || at(position) == null ? ABSENT : position;
  }

  /** Returns a power of two that is above all positions until the next rebuild. */
  final int capacity() {
    return values.length;
  }

  @SuppressWarnings("unchecked")
  final @Nullable V at(int position) {
    return (V) values[position];
  }

  /** Replaces a value by one with the same key. */
  final void set(int position, V value) {
    values[position] = value;
  }

  /** Adds a value whose key is absent, and returns its position. */
  final int insert(V value) {
    if (end == values.length) {
      rebuild();
    }
    values[end] = value;
    index(value, end);
    size++;
    return end++;
  }

  /** Removes a key that is present. */
  final void delete(K key) {
    deleteAt(positionOf(key));
  }

  final void deleteAt(int position) {
    values[position] = null;
    size--;
    first = nextFrom(first);
    if (values.length > 8 * Math.max(size, MIN_CAPACITY)) {
      rebuild();
    }
  }

  private void index(V value, int position) {
    int hash = hashOfKeyIn(value);
    filter |= bitOf(hash);
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      if (cells[(hash + probe) & mask] == 0) {
        cells[(hash + probe) & mask] = (hash & ~mask) | (position + 1);
        return;
      }
    }
    crowded = crowded == null ? new TreeMap<>() : crowded;
    crowded.put(keyOf(value), position);
  }

  /** Closes the gaps, and leaves room for half as many values again. */
  private void rebuild() {
    int kept = 0;
    for (int position = first; position < end; position = nextFrom(position + 1)) {
      Object value = values[position];
      values[position] = null;
      values[kept++] = value;
    }
    int capacity = Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(size + size / 2));
    if (capacity == values.length) {
      Arrays.fill(cells, 0);
    } else {
      values = Arrays.copyOf(values, capacity);
      cells = new int[2 * capacity];
      mask = cells.length - 1;
    }
    crowded = null;
    filter = 0;
    first = 0;
    for (end = 0; end < size; end++) {
      index(requireNonNull(at(end)), end);
    }
    onRebuilt();
  }

  private int nextFrom(int position) {
    while (position < end && values[position] == null) {
      position++;
    }
    return position;
  }

  @Override
  public final Spliterator<V> spliterator() {
    return Spliterators.spliterator(this, Spliterator.ORDERED);
  }

  /** No value may be inserted or deleted while the iterator is in use. */
  @Override
  public final Iterator<V> iterator() {
    return new Iterator<>() {
      private int position = first;

      @Override
      public boolean hasNext() {
        return position < end;
      }

      @Override
      public V next() {
        V value = requireNonNull(at(position));
        position = nextFrom(position + 1);
        return value;
      }
    };
  }
}
