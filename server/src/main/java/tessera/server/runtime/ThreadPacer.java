package tessera.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Paces one thread of a busy server, much like interrupt moderation in a network card. Waking a
 * thread costs the waker about as much as an edit does, and each round of work has its own
 * datagrams and system calls. A thread that sleeps for a fixed interval between rounds needs no
 * waking, and amortises those costs over a larger batch.
 */
final class ThreadPacer {
  /** Linux's timer slack adds this much to every sleep. */
  private static final long SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private long latestNanos = System.nanoTime();

  private long leftNanos(long periodNanos) {
    return latestNanos + periodNanos - System.nanoTime();
  }

  /** Sleeps for the rest of the period that began when the last call returned. */
  void await(long periodNanos) {
    long leftNanos = leftNanos(periodNanos);
    if (leftNanos > SLACK_NANOS) {
      LockSupport.parkNanos(leftNanos - SLACK_NANOS);
    }
    latestNanos = System.nanoTime();
  }
}
