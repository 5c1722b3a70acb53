package tessera.archive;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;

/**
 * The entries that are not in a pack yet, of all streams and in the order of their arrival. Each
 * points to the one before it in its stream. So adding one writes memory that is in the processor's
 * cache, however many streams there are, and allocates nothing.
 *
 * <p>While nothing is added, two threads may read it.
 */
final class WriteBuffer {
  /** The address before a stream's first entry. Later entries have higher addresses. */
  static final long START = -1;

  /**
   * Has room for an edit that replaces a whole plan. A larger entry gets a chunk of its own, which
   * is not used again, and lives just long enough to become garbage in the old generation.
   */
  private static final int CHUNK_BYTES = 128 << 10;

  // The fields that precede an entry's content.
  private static final int PREVIOUS = 0;
  private static final int ORDINAL = 8;
  private static final int MILLIS = 16;
  private static final int LENGTH = 24;
  private static final int HEADER_BYTES = 28;

  private final List<ByteBuffer> chunks = new ArrayList<>();

  /** The chunks of the last filling. New ones would be copied by the garbage collector. */
  private final ArrayDeque<ByteBuffer> spare = new ArrayDeque<>();

  private Long2LongHashMap newest = new Long2LongHashMap(START);
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private long closedBytes;

  void add(long stream, long ordinal, long millis, byte[] bytes, int offset, int length) {
    if (chunk.remaining() < HEADER_BYTES + length) {
      addChunk(HEADER_BYTES + length);
    }
    long address = (long) (chunks.size() - 1) << Integer.SIZE | chunk.position();
    chunk.putLong(newest.put(stream, address)).putLong(ordinal).putLong(millis).putInt(length);
    chunk.put(bytes, offset, length);
  }

  private void addChunk(int neededBytes) {
    closedBytes += chunk.capacity();
    chunk =
        neededBytes <= CHUNK_BYTES && !spare.isEmpty()
            ? spare.remove().clear()
            : ByteBuffer.allocate(Math.max(CHUNK_BYTES, neededBytes))
                .order(ByteOrder.nativeOrder());
    chunks.add(chunk);
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  long bytes() {
    return closedBytes + chunk.position();
  }

  /** Returns the streams that have entries here, in ascending order. */
  long[] streams() {
    return newest.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  long newestAddressOf(long stream) {
    return newest.get(stream);
  }

  List<Entry> entriesOf(long stream) {
    return entriesOf(stream, START, 0, Long.MAX_VALUE);
  }

  /**
   * Returns the stream's entries beyond an address whose ordinals are in a range, in ascending
   * order and each once. They are valid until the buffer is cleared.
   */
  List<Entry> entriesOf(long stream, long beyondAddress, long after, long last) {
    var found = new ArrayList<Entry>();
    for (long address = newest.get(stream); address > beyondAddress; ) {
      ByteBuffer in = chunks.get((int) (address >>> Integer.SIZE));
      int at = (int) address;
      long ordinal = in.getLong(at + ORDINAL);
      if (after < ordinal && ordinal <= last) {
        long millis = in.getLong(at + MILLIS);
        found.add(
            new Entry(
                ordinal,
                millis,
                in.array(),
                in.arrayOffset() + at + HEADER_BYTES,
                in.getInt(at + LENGTH)));
      }
      address = in.getLong(at + PREVIOUS);
    }
    // The sort is stable, so the latest copy of an entry comes first.
    found.sort(Comparator.comparingLong(Entry::ordinal));
    int kept = 0;
    for (int i = 0; i < found.size(); i++) {
      if (kept == 0 || found.get(kept - 1).ordinal() != found.get(i).ordinal()) {
        found.set(kept++, found.get(i));
      }
    }
    return found.subList(0, kept);
  }

  /** Empties the buffer, and returns one that has the former entries until this is added to. */
  WriteBuffer clear() {
    var former = new WriteBuffer();
    former.chunks.addAll(chunks);
    former.newest = newest;
    former.closedBytes = bytes();
    spare.clear();
    chunks.stream().filter(used -> used.capacity() == CHUNK_BYTES).forEach(spare::add);
    chunks.clear();
    newest = new Long2LongHashMap(2 * newest.size(), Hashing.DEFAULT_LOAD_FACTOR, START);
    chunk = ByteBuffer.allocate(0);
    closedBytes = 0;
    return former;
  }
}
