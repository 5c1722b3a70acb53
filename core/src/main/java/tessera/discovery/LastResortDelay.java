package tessera.discovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.random.RandomGenerator;

/**
 * Decides when a leaf whose keepers fail may turn to the seeds and the directory's members instead.
 *
 * <p>Keepers that all fail for a few seconds are usually starting, or behind a path that is slow to
 * open. That happens to the whole fleet at once, so a leaf keeps trying them. Only lasting failures
 * suggest that they are gone.
 */
final class LastResortDelay {
  private static final long MIN_DELAY_NANOS = SECONDS.toNanos(8);

  /**
   * Failures that are this far apart are unrelated. A failed keeper is retried in half the time.
   */
  private static final long FORGET_NANOS = SECONDS.toNanos(20);

  private final RandomGenerator random;
  private long overNanos;
  private long forgottenNanos;

  LastResortDelay(RandomGenerator random) {
    this.random = random;
  }

  void onFailure(long nowNanos) {
    if (nowNanos >= forgottenNanos) {
      overNanos = nowNanos + random.nextLong(MIN_DELAY_NANOS, 2 * MIN_DELAY_NANOS);
    }
    forgottenNanos = nowNanos + FORGET_NANOS;
  }

  boolean isOver(long nowNanos) {
    return overNanos <= nowNanos && nowNanos < forgottenNanos;
  }
}
