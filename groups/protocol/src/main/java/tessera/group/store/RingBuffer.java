package tessera.group.store;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;

import org.jspecify.annotations.Nullable;

/**
 * A growable circular buffer of consecutively numbered items. Items are added at the end, and
 * removed at either end.
 *
 * <p>Its users extend it instead of holding it. They are read for every message, and a quiet
 * group's objects are never in the CPU cache, so each further object would cost a cache miss. For
 * the same reason the last item is in a field, so that a buffer with a single item does not touch
 * its array.
 */
public abstract class RingBuffer<T> {
  private static final int LEAST_CAPACITY = 4;
  private static final int MAX_IDLE_CAPACITY = 64;
  private static final Object[] NO_ITEMS = {};

  private @Nullable T lastItem;
  private @Nullable Object[] earlierItems = NO_ITEMS;
  private int capacity;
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

  boolean has(long number) {
    return number >= first && number <= last();
  }

  @SuppressWarnings("unchecked")
  T get(long number) {
    invariant(has(number), "only what a ring holds is asked of it");
    return requireNonNull(number == last() ? lastItem : (T) earlierItems[slot(number)]);
  }

  /** Replaces an item and returns the previous one. */
  T set(long number, @Nullable T item) {
    T replaced = get(number);
    if (number == last()) {
      lastItem = item;
    } else {
      earlierItems[slot(number)] = item;
    }
    return replaced;
  }

  protected final void addLast(T item) {
    if (size > capacity) {
      grow();
    }
    if (size > 0) {
      earlierItems[slot(last())] = lastItem;
    }
    size++;
    lastItem = item;
  }

  protected final T removeFirst() {
    T item = set(first, null);
    first++;
    if (--size == 0 && capacity > MAX_IDLE_CAPACITY) {
      earlierItems = NO_ITEMS;
      capacity = 0;
    }
    return item;
  }

  T removeLast() {
    T item = get(last());
    lastItem = size > 1 ? set(last() - 1, null) : null;
    size--;
    return item;
  }

  /** Sets the number of the next item. The buffer must be empty. */
  void startAt(long number) {
    invariant(size == 0, "only an empty ring is renumbered");
    first = number;
  }

  private int slot(long number) {
    return (int) number & (capacity - 1);
  }

  private void grow() {
    @Nullable Object[] grown = new Object[Math.max(LEAST_CAPACITY, 2 * capacity)];
    for (long number = first; number < last(); number++) {
      grown[(int) number & (grown.length - 1)] = earlierItems[slot(number)];
    }
    earlierItems = grown;
    capacity = grown.length;
  }
}
