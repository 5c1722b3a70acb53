package tessera.routing;

import java.util.Arrays;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.runtime.Clock;

/**
 * Timeouts that are cheap to set and to cancel, because nearly all of them are cancelled.
 *
 * <p>A deadline is rounded down to a slot, and each slot is a circular linked list. Requests that
 * arrive together share a slot, so setting a timeout takes one comparison and one list insertion.
 * All slots share one timer.
 */
public final class TimeoutQueue {
  /**
   * The widest slot, about 17 ms. A short timeout gets a narrower slot, of at most a sixteenth of
   * its length.
   */
  private static final long MAX_SLOT_NANOS = 1 << 24;

  private static final int RECENT_BITS = 4;
  private static final long FIBONACCI_HASH = 0x9e3779b97f4a7c15L;

  /**
   * A scheduled action, which is also a node in its slot's list. A request may extend this class,
   * so that its timeout needs no object of its own.
   */
  public abstract static class Deadline {
    private Deadline previous = this;
    private Deadline next = this;

    protected abstract void onDue();

    /**
     * Unlinks the deadline at once, so that an answered request can be collected in the young
     * generation.
     */
    public final void cancel() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }
  }

  private static final class Action extends Deadline {
    private final Runnable action;

    Action(Runnable action) {
      this.action = action;
    }

    @Override
    protected void onDue() {
      action.run();
    }
  }

  private final Clock clock;
  private final Clock.Timer timer;

  /** The sentinel node of each slot's list. */
  private final TreeMap<Long, Deadline> slots = new TreeMap<>();

  // The slots that were used last. Edits and the steps of moves take turns, with different
  // timeouts.
  private final long[] recentNanos = new long[1 << RECENT_BITS];
  private final @Nullable Deadline[] recentSlots = new Deadline[1 << RECENT_BITS];

  public TimeoutQueue(Clock clock) {
    this.clock = clock;
    this.timer = clock.timer(this::expire);
  }

  public long nanos() {
    return clock.nanos();
  }

  public Deadline after(long delayNanos, Runnable action) {
    return at(clock.nanos() + delayNanos, action);
  }

  /** Runs the action at {@code dueNanos} or a little before, and never within this call. */
  public Deadline at(long dueNanos, Runnable action) {
    var deadline = new Action(action);
    schedule(deadline, dueNanos);
    return deadline;
  }

  /** Works like {@link #at}, for a deadline that is not scheduled now. */
  public void schedule(Deadline deadline, long dueNanos) {
    long width =
        Math.min(MAX_SLOT_NANOS, Long.highestOneBit(Math.max(1, (dueNanos - clock.nanos()) / 16)));
    Deadline head = slotAt(dueNanos & -width);
    deadline.previous = head.previous;
    deadline.next = head;
    head.previous.next = deadline;
    head.previous = deadline;
  }

  private Deadline slotAt(long slotNanos) {
    int index = (int) ((slotNanos * FIBONACCI_HASH) >>> (Long.SIZE - RECENT_BITS));
    Deadline slot = recentSlots[index];
    if (slot == null || recentNanos[index] != slotNanos) {
      slot = slots.computeIfAbsent(slotNanos, unused -> new Action(() -> {}));
      recentSlots[index] = slot;
      recentNanos[index] = slotNanos;
      timer.setWithin(slotNanos - clock.nanos());
    }
    return slot;
  }

  private void expire() {
    while (!slots.isEmpty() && slots.firstKey() <= clock.nanos()) {
      Deadline head = slots.pollFirstEntry().getValue();
      Arrays.fill(recentSlots, null);
      while (head.next != head) {
        Deadline due = head.next;
        due.cancel();
        due.onDue();
      }
    }
    if (!slots.isEmpty()) {
      timer.setWithin(slots.firstKey() - clock.nanos());
    }
  }
}
