package tessera.client.retry;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.random.RandomGenerator;

/**
 * Chooses the delays between the attempts of one request.
 *
 * <p>The first two retries are prompt, because the likely cause is a failover. Later delays are a
 * sixth to a third of the time since the first failure. They therefore grow exponentially, and yet
 * prolong an outage by at most a third. Doubling at each attempt would turn a failover of one
 * second into a wait of two.
 *
 * <p>A board that needs a stalling server works only between the stalls, which long delays would
 * miss one after another. So a request's delays stay under half a second for ten seconds, and reach
 * their limit of 3 s only after a minute.
 */
public final class Backoff {
  public static final long MAX_DELAY_MILLIS = 3_000;

  private static final int PROMPT_RETRIES = 2;

  /** While little time has passed, the delay doubles at each failure between these bounds. */
  private static final long FIRST_DELAY_MILLIS = 10;

  private static final long EARLY_DELAY_MILLIS = 100;

  private static final long BRIEF_DELAY_MILLIS = 500;

  /** A longer delay is at most this fraction of the time since the first failure. */
  private static final int LONG_DELAY_DIVISOR = 20;

  private final long briefDelayMillis;
  private int failures;
  private long firstFailureNanos;

  public Backoff() {
    this(BRIEF_DELAY_MILLIS);
  }

  private Backoff(long briefDelayMillis) {
    this.briefDelayMillis = briefDelayMillis;
  }

  /** A connection costs a server far more than a request, so these delays grow without a pause. */
  public static Backoff forConnections() {
    return new Backoff(MAX_DELAY_MILLIS);
  }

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
    long failingMillis = failingMillis(nowNanos);
    long limit =
        Math.min(MAX_DELAY_MILLIS, Math.max(briefDelayMillis, failingMillis / LONG_DELAY_DIVISOR));
    long half = Math.min(limit, Math.max(early, failingMillis / 3)) / 2;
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
