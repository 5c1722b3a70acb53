package tessera.group;

import java.util.LinkedHashSet;
import java.util.Set;

/** Paces work that can wait, so that 10,000 replicas do not all begin it at once. */
final class Permits {
  private final Set<Waker> waiting = new LinkedHashSet<>();
  private int free;

  Permits(int count) {
    this.free = count;
  }

  /** If there is none to be had, the replica is woken to try again when there is. */
  boolean tryAcquire(Waker replica) {
    if (free == 0) {
      waiting.add(replica);
      return false;
    }
    free--;
    return true;
  }

  void release() {
    free++;
  }

  boolean canWakeNext() {
    return free > 0 && !waiting.isEmpty();
  }

  /** One at a time, since the one that is woken may have lost interest. */
  void wakeNext() {
    if (canWakeNext()) {
      Waker next = waiting.iterator().next();
      waiting.remove(next);
      next.wake();
    }
  }
}
