package tessera.log;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Prefetch;

/**
 * Maps the indexes of one ledger's consecutive records to their frame locations. Records with
 * higher indexes are later in the log, unless some after the checkpoint have been moved.
 *
 * <p>The locations are kept in small chunks. A single array would be copied whenever it grew, first
 * by this class and then by the garbage collector.
 */
final class RecordIndex {
  private static final int CHUNK = 32;
  private static final long[] NONE = {};

  /** The location of each record's first frame. Record {@code i} is in slot {@code i % CHUNK}. */
  private final List<long[]> chunks = new ArrayList<>();

  private long[] lastChunk = NONE;

  /** All frame locations of the rare records that have several frames. */
  private @Nullable TreeMap<Long, long[]> split;

  private long first;
  private int size;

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
    return places != null ? places : new long[] {firstPlaceOf(index)};
  }

  int prefetch(int depth) {
    return switch (depth) {
      case 0 -> size + Prefetch.field(split);
      case 1 -> size == 0 ? 0 : (int) lastChunk[slotOf(first + size)];
      default -> 0;
    };
  }

  void put(long index, long[] places) {
    endAt(index - 1);
    if (size == 0) {
      first = index;
    }
    if (size == 0 || slotOf(index) == 0) {
      lastChunk = new long[CHUNK];
      chunks.add(lastChunk);
    }
    lastChunk[slotOf(index)] = places[0];
    size++;
    if (places.length > 1) {
      putSplit(index, places);
    }
  }

  private void putSplit(long index, long[] places) {
    if (split == null) {
      split = new TreeMap<>();
    }
    split.put(index, places);
  }

  /** Gives a record other frames. */
  void move(long index, long[] places) {
    chunks.get(chunkOf(index))[slotOf(index)] = places[0];
    if (places.length > 1) {
      putSplit(index, places);
    } else if (split != null) {
      split.remove(index);
    }
  }

  /** Drops records from the first on, until those that are left are in the order of the log. */
  void dropUnordered() {
    long kept = last();
    while (kept > first && FrameLocation.isBefore(firstPlaceOf(kept - 1), firstPlaceOf(kept))) {
      kept--;
    }
    startAt(kept);
  }

  /** Drops the records after this index, or all records if this index is not among them. */
  void endAt(long index) {
    if (!has(index)) {
      clear();
    } else if (index < last()) {
      size = (int) (index - first + 1);
      lastChunk = chunks.get(chunkOf(index));
      chunks.subList(chunkOf(index) + 1, chunks.size()).clear();
      if (split != null) {
        split.tailMap(index, false).clear();
      }
    }
  }

  /**
   * Drops the records up to an index that start before the segment. None starts before {@code
   * oldest}.
   */
  void dropBefore(long segment, long oldest, long lastIndex) {
    long kept = first;
    while (has(kept)
        && kept <= lastIndex
        && LogOffset.segment(FrameLocation.position(firstPlaceOf(kept), oldest)) < segment) {
      kept++;
    }
    startAt(kept);
  }

  /** Drops the records before this index, or all records if this index is not among them. */
  void startAt(long kept) {
    if (!has(kept)) {
      clear();
    } else if (kept > first) {
      chunks.subList(0, chunkOf(kept)).clear();
      size -= (int) (kept - first);
      first = kept;
      if (split != null) {
        split.headMap(first).clear();
      }
    }
  }

  void clear() {
    chunks.clear();
    lastChunk = NONE;
    split = null;
    size = 0;
  }

  private long firstPlaceOf(long index) {
    return chunks.get(chunkOf(index))[slotOf(index)];
  }

  private int chunkOf(long index) {
    return (int) (index / CHUNK - first / CHUNK);
  }

  private static int slotOf(long index) {
    return (int) (index % CHUNK);
  }
}
