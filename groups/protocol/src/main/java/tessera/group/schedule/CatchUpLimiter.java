package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.Set;
import tessera.runtime.Clock;

/**
 * Rate-limits catch-ups, so that 10,000 replicas do not all start a state transfer at once.
 *
 * <p>The limit on concurrent catch-ups bounds their memory. Their starts are also spaced evenly, in
 * proportion to the size of recent transfers. A donor builds each snapshot on its event loop, and
 * its own groups can tolerate the delay of one snapshot but not of a dozen.
 */
public final class CatchUpLimiter {
  private static final long BYTES_PER_SECOND = 32 << 20;

  /** The typical transfer size is a moving average over about this many transfers. */
  private static final int AVERAGED = 16;

  /** The slack that keeps the granularity of event-loop turns from lowering the rate. */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(1);

  /**
   * Once all permits are taken, the next catch-ups wait up to this long for all permits to be
   * released, so that they start together and share datagrams.
   */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(20);

  private final int count;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Set<StepTrigger> waiting = new LinkedHashSet<>();
  private int free;
  private long averageBytes;
  private long nextNanos;
  private long gatheredNanos;

  public CatchUpLimiter(int count, Clock clock) {
    this.count = count;
    this.free = count;
    this.clock = clock;
    this.timer = clock.timer(this::wakeNext);
  }

  /** Takes a permit. If none is available, the replica is woken to retry when one is. */
  public boolean tryAcquire(StepTrigger replica) {
    if (!isPermitAvailable()) {
      waiting.add(replica);
      return false;
    }
    if (--free == 0) {
      gatheredNanos = clock.nanos() + GATHER_NANOS;
    }
    nextNanos =
        Math.max(nextNanos, clock.nanos() - SLACK_NANOS)
            + SECONDS.toNanos(averageBytes) / BYTES_PER_SECOND;
    return true;
  }

  public void release(long fetchedBytes) {
    averageBytes += (fetchedBytes - averageBytes) / AVERAGED;
    if (++free == count) {
      gatheredNanos = 0;
    }
  }

  boolean canWakeNext() {
    return !waiting.isEmpty() && isPermitAvailable();
  }

  /** Wakes one replica at a time, because the woken replica may no longer need a permit. */
  void wakeNext() {
    if (canWakeNext()) {
      StepTrigger next = waiting.iterator().next();
      waiting.remove(next);
      next.wake();
    }
  }

  /**
   * Returns whether a permit is available now. If one is free but not yet due, sets a timer for it.
   */
  private boolean isPermitAvailable() {
    long dueNanos = Math.max(nextNanos, gatheredNanos);
    if (free > 0 && clock.nanos() < dueNanos) {
      timer.setWithin(dueNanos - clock.nanos());
      return false;
    }
    return free > 0;
  }
}
