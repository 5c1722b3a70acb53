package tessera.group.api;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Rate-limits scrubbing: recomputing the state hash of a checkpoint or of a state that is shown,
 * which costs one restore each. A lightly loaded server checks every small state, and a busy one
 * checks a sample.
 */
public final class ScrubLimiter {
  private static final long BYTES_PER_SECOND = 1 << 20;

  /** A larger state is never checked, because that would delay every other group. */
  private static final long BURST_BYTES = 256 << 10;

  private long paidUntilNanos = -nanosFor(BURST_BYTES);

  public boolean affords(int bytes, long nowNanos) {
    long until = Math.max(paidUntilNanos, nowNanos - nanosFor(BURST_BYTES)) + nanosFor(bytes);
    if (until > nowNanos) {
      return false;
    }
    paidUntilNanos = until;
    return true;
  }

  private static long nanosFor(long bytes) {
    return SECONDS.toNanos(bytes) / BYTES_PER_SECOND;
  }
}
