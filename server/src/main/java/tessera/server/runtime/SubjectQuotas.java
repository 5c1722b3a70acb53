package tessera.server.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import tessera.api.Service;

/**
 * Tracks how much of a queue each token's subject holds. It is thread-safe, except that two racing
 * threads may both get the last place, which is harmless.
 */
final class SubjectQuotas {
  /** A subject that holds no more than this never counts as dominating the queue. */
  private static final int NOTICEABLE = 64;

  /** Has entries only for subjects that hold something, so it is no larger than the queue. */
  private final ConcurrentMap<String, Integer> heldBySubject = new ConcurrentHashMap<>();

  private final AtomicInteger held = new AtomicInteger();

  /**
   * Lets each subject hold as much as is still free (Choudhury and Hahne's dynamic thresholds,
   * 1998). One greedy subject thus takes half and leaves half, many get equal shares, and a modest
   * one finds room. In a FIFO queue, equal shares mean equal rates.
   *
   * <p>Only what is already held counts, so that an edit of any weight can get through.
   */
  boolean mayTakeMore(String subject, int room) {
    return heldBy(subject) < room - held.get();
  }

  boolean holdsNearlyAll(String subject) {
    return heldBy(subject) > Math.max(NOTICEABLE, held.get() * 3 / 4);
  }

  /** Adds a call to the queue, if that has room, and counts it until it is run. */
  boolean offer(
      String subject, int weight, Consumer<Service> call, Queue<Consumer<Service>> queue) {
    add(subject, weight);
    boolean isTaken =
        queue.offer(
            service -> {
              add(subject, -weight);
              call.accept(service);
            });
    if (!isTaken) {
      add(subject, -weight);
    }
    return isTaken;
  }

  private int heldBy(String subject) {
    return heldBySubject.getOrDefault(subject, 0);
  }

  private void add(String subject, int weight) {
    heldBySubject.merge(subject, weight, (own, more) -> own + more == 0 ? null : own + more);
    held.addAndGet(weight);
  }
}
