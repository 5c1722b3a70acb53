package tessera.client.retry;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.random.RandomGenerator;

/**
 * Chooses the delays between the attempts of one request.
 *
 * <p>The first two retries are prompt, because the likely cause is a failover. Later delays are a
 * sixth to a third of the time since the first failure, up to 3 s. They therefore grow
 * exponentially, and yet prolong an outage by at most a third. Doubling at each attempt would turn
 * a failover of one second into a wait of two.
 */
public final class Backoff {
  public static final long MAX_DELAY_MILLIS = 3_000;

  private static final int PROMPT_RETRIES = 2;

  /** While little time has passed, the delay doubles at each failure between these bounds. */
  private static final long FIRST_DELAY_MILLIS = 10;

  private static final long EARLY_DELAY_MILLIS = 100;

  private int failures;
  private long firstFailureNanos;

  /**
   * Counts a failure and returns the delay before the next attempt, which may be zero.
   *
   * @param retryAfterMillis the least delay that the server asked for, or zero
   */
  public long onFailure(long nowNanos, long retryAfterMillis, RandomGenerator random) {
    if (failures++ == 0) {
      firstFailureNanos = nowNanos;
    }
    if (isPrompt() && retryAfterMillis == 0) {
      return 0;
    }
    long early = Math.min(EARLY_DELAY_MILLIS, FIRST_DELAY_MILLIS << Math.min(failures - 1, 4));
    long half = Math.min(MAX_DELAY_MILLIS, Math.max(early, failingMillis(nowNanos) / 3)) / 2;
    return Math.max(retryAfterMillis, half) + 1 + random.nextLong(half);
  }

  /** Whether the next attempt is one of the first two retries. */
  public boolean isPrompt() {
    return failures <= PROMPT_RETRIES;
  }

  public int failures() {
    return failures;
  }

  /** The time since the first failure. */
  public long failingMillis(long nowNanos) {
    return failures == 0 ? 0 : NANOSECONDS.toMillis(nowNanos - firstFailureNanos);
  }

  public void reset() {
    failures = 0;
  }
}
