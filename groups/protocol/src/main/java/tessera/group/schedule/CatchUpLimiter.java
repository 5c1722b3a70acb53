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
 *
 * <p>A small transfer lasts one round trip, which takes hundreds of milliseconds if the donor is
 * saturated. With a fixed limit, a server would then return slowest when it is needed most. So the
 * limit grows until the transfers that are under way fill a window of bytes. A server that has no
 * time for the answers starts fewer anyway, since each start is a low-priority step.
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

  private static final int MAX_PERMITS = 64;

  private static final long WINDOW_BYTES = 1 << 20;

  private final int count;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Set<StepTrigger> waiting = new LinkedHashSet<>();
  private int permits;
  private int taken;
  private long averageBytes;
  private long nextNanos;
  private long gatheredNanos;

  /** The limit never falls below {@code count}. */
  public CatchUpLimiter(int count, Clock clock) {
    this.count = count;
    this.permits = count;
    this.clock = clock;
    this.timer = clock.timer(this::wakeNext);
  }

  /** Takes a permit. If none is available, the replica is woken to retry when one is. */
  public boolean tryAcquire(StepTrigger replica) {
    if (!isPermitAvailable()) {
      waiting.add(replica);
      return false;
    }
    if (++taken == permits) {
      gatheredNanos = clock.nanos() + GATHER_NANOS;
    }
    nextNanos =
        Math.max(nextNanos, clock.nanos() - SLACK_NANOS)
            + SECONDS.toNanos(averageBytes) / BYTES_PER_SECOND;
    return true;
  }

  public void release(long fetchedBytes) {
    averageBytes += (fetchedBytes - averageBytes) / AVERAGED;
    long fitting = Math.min(MAX_PERMITS, WINDOW_BYTES / Math.max(1, averageBytes));
    permits =
        (int) Math.max(count, waiting.isEmpty() ? permits / 2 : Math.min(permits + 1, fitting));
    if (--taken == 0) {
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
    if (taken < permits && clock.nanos() < dueNanos) {
      timer.setWithin(dueNanos - clock.nanos());
      return false;
    }
    return taken < permits;
  }
}
