package tessera.client.retry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A congestion window for one session's unordered edits to one board, with the edits that wait for
 * a slot in it.
 *
 * <p>A failure shrinks the window to one edit, which probes the board while the others wait. Each
 * success opens it by one, so it doubles in each round trip. It grows beyond its usual size only
 * while edits are waiting and answers come well within an attempt's timeout. A backlog therefore
 * drains in large batches, which cost a late server the least, and does not time out in its queue.
 *
 * <p>The owner bounds the number of edits, and calls {@link #poll} after every other call.
 *
 * @param <T> an edit
 */
public final class SendWindow<T> {
  public static final int USUAL_SIZE = 8;

  private static final int MAX_SIZE = 1_024;

  /** Half of the time that a server has for one attempt. */
  private static final long QUICK_NANOS = MILLISECONDS.toNanos(1_000);

  private final ArrayDeque<T> waiting = new ArrayDeque<>(2);
  private int size = USUAL_SIZE;
  private int used;

  /** Queues a new edit. */
  public void add(T edit) {
    waiting.addLast(edit);
  }

  /** Queues an edit that gave up its slot, ahead of the new ones. */
  public void addAgain(T edit) {
    waiting.addFirst(edit);
  }

  /** Gives a slot to the next edit and returns that edit, if there are both. */
  public @Nullable T poll() {
    if (used >= size || waiting.isEmpty()) {
      return null;
    }
    used++;
    return waiting.removeFirst();
  }

  /** Frees the slot of an edit that the board confirmed or rejected in the given time. */
  public void onSuccess(long latencyNanos) {
    used--;
    if (size < USUAL_SIZE) {
      size++;
    } else if (latencyNanos > QUICK_NANOS) {
      size = Math.max(USUAL_SIZE, size - 1);
    } else if (!waiting.isEmpty()) {
      size = Math.min(MAX_SIZE, size + 1);
    }
  }

  /** Whether edits are waiting, and answers that take this long will soon stop the growth. */
  public boolean isHeldBackBy(long latencyNanos) {
    return !waiting.isEmpty() && latencyNanos > QUICK_NANOS / 2;
  }

  /**
   * Shrinks the window because an edit must be resent. Returns true if that edit keeps its slot, as
   * the probe. Otherwise it needs {@link #addAgain} after its backoff.
   */
  public boolean onFailure() {
    size = 1;
    if (used == 1) {
      return true;
    }
    used--;
    return false;
  }

  /** Frees the slot of an edit that ended without an answer from the board. */
  public void release() {
    used--;
  }

  public boolean isIdle() {
    return used == 0 && waiting.isEmpty();
  }
}
