package tessera.runtime;

import java.util.random.RandomGenerator;

/** A pause that doubles with each failure, up to a limit. */
public final class Backoff {
  private final long firstNanos;
  private final long maxNanos;
  private long nanos;

  public Backoff(long firstNanos, long maxNanos) {
    this.firstNanos = firstNanos;
    this.maxNanos = maxNanos;
    this.nanos = firstNanos;
  }

  public long nanos() {
    return nanos;
  }

  /** Returns the pause, and doubles it for the next time. */
  public long next() {
    long pauseNanos = nanos;
    nanos = Math.min(2 * nanos, maxNanos);
    return pauseNanos;
  }

  /** Works like {@link #next}, less up to a half, so that many servers do not retry in step. */
  public long nextWithJitter(RandomGenerator random) {
    long pauseNanos = next();
    return random.nextLong(pauseNanos / 2, pauseNanos);
  }

  public void reset() {
    nanos = firstNanos;
  }

  /** Resets the pause after a success, and doubles it after a failure. */
  public void onAttempt(boolean hasSucceeded) {
    if (hasSucceeded) {
      reset();
    } else {
      next();
    }
  }
}
