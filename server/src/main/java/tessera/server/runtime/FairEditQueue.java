package tessera.server.runtime;

import java.util.Queue;
import java.util.function.Consumer;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;
import tessera.api.Service;

/**
 * The queue of edits that await admission. It is FIFO, with one exception: while it is long, the
 * edits of a subject that supplies nearly all of it wait <em>aside</em> in a second queue, and
 * others overtake them. This refuses nothing, so it can begin at once, a second before a flood can
 * be distinguished from a burst.
 */
final class FairEditQueue {
  static final int MAX_CALLS_EACH = 1 << 15;

  private static final int LONG = 256;

  /** When both queues have calls, the second queue gets one in this many. */
  private static final int ASIDE_EVERY = 4;

  private final Queue<Consumer<Service>> ahead = new MpscArrayQueue<>(MAX_CALLS_EACH);
  private final Queue<Consumer<Service>> aside = new MpscArrayQueue<>(MAX_CALLS_EACH);

  /**
   * Counts only the calls that arrived while the queue was long, so that a short queue costs no
   * counting.
   */
  private final SubjectQuotas quotas = new SubjectQuotas();

  private volatile boolean isLong;
  private int polls;

  /** From any thread. */
  boolean offer(String subject, Consumer<Service> call) {
    if (!isLong) {
      return ahead.offer(call);
    }
    return quotas.offer(subject, 1, call, quotas.holdsNearlyAll(subject) ? aside : ahead);
  }

  /**
   * Queues a call in the main queue, for a caller that enforces quotas itself. Any thread may call
   * this.
   */
  boolean offerAhead(String subject, int weight, Consumer<Service> call, SubjectQuotas counted) {
    return counted.offer(subject, weight, call, ahead);
  }

  /**
   * Removes the next call. Once nothing more is put aside, the second queue holds the oldest calls,
   * which should go first.
   */
  @Nullable Consumer<Service> poll(boolean asideFirst) {
    if (aside.isEmpty()) {
      return ahead.poll();
    }
    return asideFirst || ++polls % ASIDE_EVERY == 0 || ahead.isEmpty()
        ? aside.poll()
        : ahead.poll();
  }

  int size() {
    return ahead.size() + aside.size();
  }

  /** Updates whether the queue counts as long, and returns its size. */
  int onTurn() {
    int size = size();
    if (isLong != (size >= LONG)) {
      isLong = size >= LONG;
    }
    return size;
  }
}
