package tessera.runtime;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.runtime.Clock.Timer;

/**
 * An indexed binary heap of timers, ordered by deadline and then by the order in which they were
 * set. Nearly every edit sets and cancels a timer. The keys are therefore kept in arrays, so that a
 * comparison does not read a timer of some other group, which would miss the cache.
 */
final class TimerHeap {
  private static final int INITIAL_CAPACITY = 16;

  private @Nullable Timer[] timers = new Timer[INITIAL_CAPACITY];
  private long[] deadlines = new long[INITIAL_CAPACITY];
  private long[] orders = new long[INITIAL_CAPACITY];
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  Timer first() {
    return requireNonNull(timers[0]);
  }

  long firstDueNanos() {
    return deadlines[0];
  }

  long firstOrder() {
    return orders[0];
  }

  /** An empty heap begins after any other. */
  boolean beginsBefore(TimerHeap other) {
    return !isEmpty() && (other.isEmpty() || precedes(0, other.deadlines[0], other.orders[0]));
  }

  void add(Timer timer, long dueNanos, long order) {
    if (size == timers.length) {
      timers = Arrays.copyOf(timers, 2 * size);
      deadlines = Arrays.copyOf(deadlines, 2 * size);
      orders = Arrays.copyOf(orders, 2 * size);
    }
    fill(size++, timer, dueNanos, order);
  }

  void remove(Timer timer) {
    Timer last = requireNonNull(timers[--size]);
    timers[size] = null;
    if (timer.slot < size) {
      fill(timer.slot, last, deadlines[size], orders[size]);
    }
  }

  /** Moves a vacant slot up or down to where the timer belongs, and puts the timer there. */
  private void fill(int vacant, Timer timer, long dueNanos, long order) {
    while (vacant > 0 && !precedes((vacant - 1) / 2, dueNanos, order)) {
      vacant = move((vacant - 1) / 2, vacant);
    }
    while (2 * vacant + 1 < size) {
      int child = 2 * vacant + 1;
      if (child + 1 < size && precedes(child + 1, deadlines[child], orders[child])) {
        child++;
      }
      if (!precedes(child, dueNanos, order)) {
        break;
      }
      vacant = move(child, vacant);
    }
    put(vacant, timer, dueNanos, order);
  }

  private boolean precedes(int slot, long dueNanos, long order) {
    return deadlines[slot] != dueNanos ? deadlines[slot] < dueNanos : orders[slot] < order;
  }

  /** Returns the slot that the move has vacated. */
  private int move(int from, int to) {
    put(to, requireNonNull(timers[from]), deadlines[from], orders[from]);
    return from;
  }

  private void put(int slot, Timer timer, long dueNanos, long order) {
    timers[slot] = timer;
    deadlines[slot] = dueNanos;
    orders[slot] = order;
    timer.slot = slot;
  }
}
