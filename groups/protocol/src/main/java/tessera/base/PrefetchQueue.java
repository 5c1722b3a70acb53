package tessera.base;

import static java.util.Objects.requireNonNull;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO queue that loads the objects of its next items into the CPU cache before it hands them
 * out.
 *
 * <p>Thousands of groups take turns, so an item's objects are in main memory, and each names the
 * next. Following them costs a cache miss apiece, one after the other. This queue takes the first
 * hop for many items, then the second, and so on. Those reads are independent, so the processor
 * overlaps them, and a miss costs about a tenth as much. See journal/overlapping-misses.md.
 */
public final class PrefetchQueue<T extends Prefetchable> {
  private static final int CHUNK_ITEMS = 16;

  /**
   * The items that are prefetched together. Chunks are not reused, because storing a reference in
   * an old object costs a memory fence under G1.
   */
  private static final class Chunk {
    final @Nullable Object[] items = new Object[CHUNK_ITEMS];
    @Nullable Chunk next;
    int added;
    int prefetched;
    int removed;
  }

  private final int depths;
  private Chunk head = new Chunk();
  private Chunk tail = head;
  private int size;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int sink;

  /** Creates a queue that asks its items for the depths from 0 to {@code depths - 1}. */
  public PrefetchQueue(int depths) {
    this.depths = depths;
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

  /** Returns the first item, of which there must be one. */
  public T first() {
    Chunk chunk = head;
    if (chunk.prefetched == chunk.removed) {
      prefetch(chunk);
    }
    return itemOf(chunk, chunk.removed);
  }

  /** Removes the first item, of which there must be one. */
  public T remove() {
    T item = first();
    Chunk chunk = head;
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

  private void prefetch(Chunk chunk) {
    int sum = 0;
    for (int depth = 0; depth < depths; depth++) {
      for (int i = chunk.prefetched; i < chunk.added; i++) {
        sum += itemOf(chunk, i).prefetch(depth);
      }
    }
    sink = sum;
    chunk.prefetched = chunk.added;
  }

  @SuppressWarnings("unchecked")
  private T itemOf(Chunk chunk, int index) {
    return (T) requireNonNull(chunk.items[index]);
  }
}
