package tessera.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Paces one thread of a busy server, as a network card moderates its interrupts. Waking a thread
 * costs the waker about as much as an edit does, and each round of work has its own datagrams and
 * system calls. A thread that naps between rounds is woken by nobody, and finds more to share them.
 */
final class ThreadPacer {
  /** Linux adds this much to every nap. */
  private static final long SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private long latestNanos = System.nanoTime();

  /** Naps for what is left of a period since the last call returned. */
  void await(long periodNanos) {
    long leftNanos = latestNanos + periodNanos - System.nanoTime();
    if (leftNanos > SLACK_NANOS) {
      LockSupport.parkNanos(leftNanos - SLACK_NANOS);
    }
    latestNanos = System.nanoTime();
  }
}
