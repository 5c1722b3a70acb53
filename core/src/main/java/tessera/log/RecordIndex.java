package tessera.log;

import java.util.Arrays;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The places of one ledger's consecutive records. Later records lie later in the log. */
final class RecordIndex {
  private static final long[] NONE = {};

  /** The place of each record's first frame, from {@code head} on. */
  private long[] firstPlaces = NONE;

  /** All the places of the rare record that has several. */
  private @Nullable TreeMap<Long, long[]> split;

  private int head;
  private int size;
  private long first;

  boolean isEmpty() {
    return size == 0;
  }

  long first() {
    return first;
  }

  long last() {
    return first + size - 1;
  }

  boolean has(long index) {
    return index >= first && index <= last();
  }

  long[] placesOf(long index) {
    long[] places = split == null ? null : split.get(index);
    return places != null ? places : new long[] {firstPlaces[head + (int) (index - first)]};
  }

  void put(long index, long[] places) {
    endAt(index - 1);
    if (size == 0) {
      first = index;
    }
    if (head + size == firstPlaces.length) {
      resize();
    }
    firstPlaces[head + size++] = places[0];
    if (places.length > 1) {
      if (split == null) {
        split = new TreeMap<>();
      }
      split.put(index, places);
    }
  }

  /** Drops the records after this index, or all of them if they don't lead up to it. */
  void endAt(long index) {
    if (!has(index)) {
      clear();
    } else if (index < last()) {
      size = (int) (index - first + 1);
      if (split != null) {
        split.tailMap(index, false).clear();
      }
    }
  }

  /** Drops the records that start in the log's oldest segment. */
  void dropOldest(long segment) {
    while (size > 0 && Position.segment(Place.position(firstPlaces[head], segment)) == segment) {
      head++;
      first++;
      size--;
    }
    if (size == 0) {
      clear();
    } else if (head > size) {
      resize();
    }
    if (split != null) {
      split.headMap(first).clear();
    }
  }

  void clear() {
    firstPlaces = NONE;
    split = null;
    head = 0;
    size = 0;
  }

  private void resize() {
    firstPlaces = Arrays.copyOfRange(firstPlaces, head, head + size + size / 4 + 4);
    head = 0;
  }
}
