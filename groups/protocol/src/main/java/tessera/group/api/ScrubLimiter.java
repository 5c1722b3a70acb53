package tessera.group.api;

import tessera.runtime.TokenBucket;

/**
 * Rate-limits scrubbing: recomputing the state hash of a checkpoint or of a state that is shown,
 * which costs one restore each. A lightly loaded server checks every small state, and a busy one
 * checks a sample.
 */
public final class ScrubLimiter {
  private static final long BYTES_PER_SECOND = 1 << 20;

  /** A larger state is never checked, because that would delay every other group. */
  private static final long BURST_BYTES = 256 << 10;

  private final TokenBucket bucket;

  public ScrubLimiter() {
    this(BYTES_PER_SECOND);
  }

  private ScrubLimiter(long bytesPerSecond) {
    this.bucket = new TokenBucket(bytesPerSecond, BURST_BYTES);
  }

  /** Returns a limiter for checkpoints that are not yet due, whose main cost is their scrubbing. */
  public static ScrubLimiter ofEarlyCheckpoints() {
    return new ScrubLimiter(BYTES_PER_SECOND / 4);
  }

  public boolean affords(long bytes, long nowNanos) {
    return bucket.tryTake(bytes, nowNanos);
  }
}
