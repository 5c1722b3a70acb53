package tessera.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Limits a rate without a timer. It starts full, and stores the time at which it is empty. */
public final class TokenBucket {
  private final double nanosEach;
  private final long burstNanos;
  private long emptyNanos;

  /** Makes a bucket that gains so many tokens a second, and holds at most {@code burst}. */
  public TokenBucket(long perSecond, long burst) {
    this.nanosEach = (double) SECONDS.toNanos(1) / perSecond;
    this.burstNanos = (long) (burst * nanosEach);
    this.emptyNanos = -burstNanos;
  }

  /** Takes the tokens if it has them all. */
  public boolean tryTake(long tokens, long nowNanos) {
    boolean hasAll = emptyAfter(tokens, nowNanos) <= nowNanos;
    if (hasAll) {
      take(tokens, nowNanos);
    }
    return hasAll;
  }

  /** Takes the tokens if it has any, so that even more than a burst can be had now and then. */
  public boolean tryOverdraw(long tokens, long nowNanos) {
    boolean hasAny = debtNanos(nowNanos) < 0;
    if (hasAny) {
      take(tokens, nowNanos);
    }
    return hasAny;
  }

  public void take(long tokens, long nowNanos) {
    emptyNanos = emptyAfter(tokens, nowNanos);
  }

  /**
   * Returns how long it takes to repay what was overdrawn. It is negative while there are tokens.
   */
  public long debtNanos(long nowNanos) {
    return emptyNanos - nowNanos;
  }

  private long emptyAfter(long tokens, long nowNanos) {
    return Math.max(emptyNanos, nowNanos - burstNanos) + (long) (tokens * nanosEach);
  }
}
