package tessera.sim.world;

import java.util.PriorityQueue;

/**
 * The simulated clock and the queue of scheduled events. Events that are due at the same time run
 * in the order in which they were scheduled.
 */
public final class EventQueue {
  public static final long MICROS = 1_000;
  public static final long MILLIS = 1_000 * MICROS;
  public static final long SECONDS = 1_000 * MILLIS;

  private record Due(long nanos, long order, Runnable action) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Due> queue = new PriorityQueue<>();
  private long nanos;
  private long scheduled;

  public long nanos() {
    return nanos;
  }

  /** When the next action is due, or {@link Long#MAX_VALUE} if there is none. */
  public long nextNanos() {
    return queue.isEmpty() ? Long.MAX_VALUE : queue.element().nanos;
  }

  public void after(long delayNanos, Runnable action) {
    queue.add(new Due(nanos + delayNanos, scheduled++, action));
  }

  /** Runs the next action if it is due by the limit; else moves to the limit and returns false. */
  public boolean step(long limitNanos) {
    if (queue.isEmpty() || queue.element().nanos > limitNanos) {
      nanos = Math.max(nanos, limitNanos);
      return false;
    }
    Due due = queue.remove();
    nanos = due.nanos;
    due.action.run();
    return true;
  }
}
