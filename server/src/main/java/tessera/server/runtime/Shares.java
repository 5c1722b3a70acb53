package tessera.server.runtime;

import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides a short queue among tokens' subjects: each may hold as much as is still free (Choudhury
 * and Hahne's dynamic thresholds, 1998). One greedy subject thus takes half and leaves half, many
 * get equal parts, and a modest one finds room. The queue is served in order, so equal parts of it
 * are equal rates.
 *
 * <p>Safe to use from any thread. Two that race may both get the last place, which does no harm.
 */
final class Shares {
  /** Only of those that hold something, so it is no larger than the queue. */
  private final ConcurrentMap<String, Integer> heldBySubject = new ConcurrentHashMap<>();

  private final AtomicInteger held = new AtomicInteger();

  /** Asks only about what is already held, so that an edit of any weight can get through. */
  boolean tryTake(String subject, int weight, int room) {
    if (heldBySubject.getOrDefault(subject, 0) >= room - held.get()) {
      return false;
    }
    heldBySubject.merge(subject, weight, Integer::sum);
    held.addAndGet(weight);
    return true;
  }

  void release(String subject, int weight) {
    heldBySubject.computeIfPresent(subject, (unused, own) -> own == weight ? null : own - weight);
    held.addAndGet(-weight);
  }
}
