package tessera.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Paces one thread of a busy server, as a network card moderates its interrupts. Waking a thread
 * costs the waker about as much as an edit does, and each round of work has its own datagrams and
 * system calls. A thread that naps between rounds is woken by nobody, and finds more to share them.
 */
final class Beat {
  private static final long PERIOD_NANOS =
      TimeUnit.MICROSECONDS.toNanos(Long.getLong("x.beat", 300));

  /** The kernel would stretch a shorter nap to this, and it costs as much as a long one. */
  private static final long MIN_NAP_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private long latestNanos = System.nanoTime();

  /** Naps for what is left of a period since the last call returned. */
  void await() {
    long leftNanos = latestNanos + PERIOD_NANOS - System.nanoTime();
    if (leftNanos > MIN_NAP_NANOS) {
      LockSupport.parkNanos(leftNanos - MIN_NAP_NANOS);
    }
    latestNanos = System.nanoTime();
  }
}
