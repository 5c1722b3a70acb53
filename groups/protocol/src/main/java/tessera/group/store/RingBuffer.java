package tessera.group.store;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;

import org.jspecify.annotations.Nullable;
import tessera.base.Prefetch;

/**
 * A growable circular buffer of consecutively numbered items. Items are added at the end, and
 * removed at either end.
 *
 * <p>Its users extend it instead of holding it. They are read for every message, and a quiet
 * group's objects are never in the CPU cache, so each further object would cost a cache miss.
 */
public abstract class RingBuffer<T> {
  private static final int LEAST_CAPACITY = 4;

  private @Nullable Object[] items = new Object[LEAST_CAPACITY];
  private long first;
  private int size;

  protected RingBuffer(long first) {
    this.first = first;
  }

  protected final long first() {
    return first;
  }

  /**
   * Returns the number of the last item, which is {@link #first} minus one if the buffer is empty.
   */
  public final long last() {
    return first + size - 1;
  }

  protected final int size() {
    return size;
  }

  /** Reads the place of an item, whether or not the buffer holds one of that number. */
  final int prefetchSlot(long number) {
    return Prefetch.field(items[slot(number)]);
  }

  boolean has(long number) {
    return number >= first && number <= last();
  }

  @SuppressWarnings("unchecked")
  T get(long number) {
    invariant(has(number), "only what a ring holds is asked of it");
    return (T) requireNonNull(items[slot(number)]);
  }

  /** Replaces an item and returns the previous one. */
  T set(long number, T item) {
    T replaced = get(number);
    items[slot(number)] = item;
    return replaced;
  }

  protected final void addLast(T item) {
    if (size == items.length) {
      resize(2 * size);
    }
    items[slot(first + size++)] = item;
  }

  protected final T removeFirst() {
    T item = get(first);
    items[slot(first++)] = null;
    if (--size == 0 && items.length > 16 * LEAST_CAPACITY) {
      resize(LEAST_CAPACITY);
    }
    return item;
  }

  T removeLast() {
    T item = get(last());
    items[slot(last())] = null;
    size--;
    return item;
  }

  /** Sets the number of the next item. The buffer must be empty. */
  void startAt(long number) {
    invariant(size == 0, "only an empty ring is renumbered");
    first = number;
  }

  private int slot(long number) {
    return (int) number & (items.length - 1);
  }

  private void resize(int capacity) {
    @Nullable Object[] resized = new Object[capacity];
    for (long number = first; number <= last(); number++) {
      resized[(int) number & (capacity - 1)] = items[slot(number)];
    }
    items = resized;
  }
}
