package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.Set;
import tessera.runtime.Clock;

/**
 * Paces catch-ups, so that 10,000 replicas do not all begin theirs at once.
 *
 * <p>Their number bounds the memory that they take. They also begin evenly, the further apart the
 * more they have lately fetched: a donor makes each snapshot between two turns of its own boards,
 * which can wait for one but not for a dozen.
 */
public final class CatchUpLimiter {
  private static final long BYTES_A_SECOND = 32 << 20;

  /** The usual size is a moving average over about this many. */
  private static final int AVERAGED = 16;

  /** So that the turns' own beat does not slow the pace. */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(1);

  /**
   * Once all are out, the next wait so long for the rest to come back, and then share datagrams.
   */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(20);

  private final int count;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Set<StepTrigger> waiting = new LinkedHashSet<>();
  private int free;
  private long usualBytes;
  private long nextNanos;
  private long gatheredNanos;

  public CatchUpLimiter(int count, Clock clock) {
    this.count = count;
    this.free = count;
    this.clock = clock;
    this.timer = clock.timer(this::wakeNext);
  }

  /** If there is none to be had, the replica is woken to try again when there is. */
  public boolean tryAcquire(StepTrigger replica) {
    if (!isOnOffer()) {
      waiting.add(replica);
      return false;
    }
    if (--free == 0) {
      gatheredNanos = clock.nanos() + GATHER_NANOS;
    }
    nextNanos =
        Math.max(nextNanos, clock.nanos() - SLACK_NANOS)
            + SECONDS.toNanos(usualBytes) / BYTES_A_SECOND;
    return true;
  }

  public void release(long fetchedBytes) {
    usualBytes += (fetchedBytes - usualBytes) / AVERAGED;
    if (++free == count) {
      gatheredNanos = 0;
    }
  }

  boolean canWakeNext() {
    return !waiting.isEmpty() && isOnOffer();
  }

  /** One at a time, since the one that is woken may have lost interest. */
  void wakeNext() {
    if (canWakeNext()) {
      StepTrigger next = waiting.iterator().next();
      waiting.remove(next);
      next.wake();
    }
  }

  /** If it is only too early, there will be a turn when it no longer is. */
  private boolean isOnOffer() {
    long dueNanos = Math.max(nextNanos, gatheredNanos);
    if (free > 0 && clock.nanos() < dueNanos) {
      timer.setWithin(dueNanos - clock.nanos());
      return false;
    }
    return free > 0;
  }
}
