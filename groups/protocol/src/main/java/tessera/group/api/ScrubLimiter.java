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

  private final long bytesPerSecond;
  private long paidUntilNanos;

  public ScrubLimiter() {
    this(BYTES_PER_SECOND);
  }

  private ScrubLimiter(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
    this.paidUntilNanos = -nanosFor(BURST_BYTES);
  }

  /** Returns a limiter for checkpoints that are not yet due, whose main cost is their scrubbing. */
  public static ScrubLimiter ofEarlyCheckpoints() {
    return new ScrubLimiter(BYTES_PER_SECOND / 4);
  }

  public boolean affords(long bytes, long nowNanos) {
    long until = Math.max(paidUntilNanos, nowNanos - nanosFor(BURST_BYTES)) + nanosFor(bytes);
    if (until > nowNanos) {
      return false;
    }
    paidUntilNanos = until;
    return true;
  }

  private long nanosFor(long bytes) {
    return SECONDS.toNanos(bytes) / bytesPerSecond;
  }
}
