package tessera.base;

import static java.util.Objects.requireNonNull;

import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO queue that loads the objects of its next items into the CPU cache before it hands them
 * out. See {@link Prefetch}.
 */
public final class PrefetchQueue<T> {
  /**
   * Reads the objects of a range of items, and returns a sum, so that the compiler keeps the reads.
   */
  public interface Prefetcher<T> {
    int prefetch(T[] items, int from, int to);
  }

  private static final int CHUNK_ITEMS = 16;

  /**
   * The items that are prefetched together. Chunks are not reused, because storing a reference in
   * an old object costs a memory fence under G1.
   */
  private final class Chunk {
    final T[] items = newArray.apply(CHUNK_ITEMS);
    @Nullable Chunk next;
    int added;
    int prefetched;
    int removed;
  }

  private final IntFunction<T[]> newArray;
  private final Prefetcher<T> prefetcher;
  private Chunk head;
  private Chunk tail;
  private int size;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int sink;

  public PrefetchQueue(IntFunction<T[]> newArray, Prefetcher<T> prefetcher) {
    this.newArray = newArray;
    this.prefetcher = prefetcher;
    this.head = new Chunk();
    this.tail = head;
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public void add(T item) {
    Chunk chunk = tail;
    chunk.items[chunk.added++] = item;
    size++;
    if (chunk.added == CHUNK_ITEMS) {
      tail = new Chunk();
      chunk.next = tail;
    }
  }

  /** Removes the first item, of which there must be one. */
  @SuppressWarnings("NullAway") // Only the places of the items are ever read.
  public T remove() {
    Chunk chunk = head;
    if (chunk.prefetched == chunk.removed) {
      sink = prefetcher.prefetch(chunk.items, chunk.removed, chunk.added);
      chunk.prefetched = chunk.added;
    }
    T item = requireNonNull(chunk.items[chunk.removed]);
    chunk.items[chunk.removed++] = null;
    size--;
    if (chunk.removed == CHUNK_ITEMS) {
      head = requireNonNull(chunk.next);
      chunk.next = null; // A dead chunk in the old generation would keep all later ones alive.
    }
    return item;
  }

  public void removeIf(Predicate<T> test) {
    for (int left = size; left > 0; left--) {
      T item = remove();
      if (!test.test(item)) {
        add(item);
      }
    }
  }
}
