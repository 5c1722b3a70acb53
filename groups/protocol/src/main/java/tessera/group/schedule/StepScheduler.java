package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import tessera.runtime.Clock;

/**
 * The run queue of the replicas that need a step. One failure-detector verdict affects thousands of
 * replicas, but requests are waiting for only a few of them. Those run first, and the others get a
 * small share of each turn, so that a failover delays neither edits nor heartbeats.
 */
public final class StepScheduler {
  // The cost of a step that reviews membership, measured in ordinary steps.
  private static final int FULL_STEP_WORK = 4;

  /** Low-priority work gets a turn's budget divided by this, regardless of other work. */
  private static final int LOW_PRIORITY_DIVISOR = 8;

  /**
   * This many queued replicas indicate an event that affects a whole server, so more will follow
   * for a while.
   */
  private static final int FLOOD_REPLICAS = 64;

  private static final long FLOOD_NANOS = SECONDS.toNanos(2);

  // A replica is in each queue at most once.
  private final ArrayDeque<StepTrigger> highPriority = new ArrayDeque<>();
  private final ArrayDeque<StepTrigger> lowPriority = new ArrayDeque<>();
  private final CatchUpLimiter catchUps;
  private final int workPerTurn;
  private final Clock clock;
  private long floodUntilNanos;

  public StepScheduler(CatchUpLimiter catchUps, int workPerTurn, Clock clock) {
    this.clock = clock;
    this.catchUps = catchUps;
    this.workPerTurn = workPerTurn;
  }

  void addHighPriority(StepTrigger replica) {
    highPriority.add(replica);
  }

  void addLowPriority(StepTrigger replica) {
    lowPriority.add(replica);
    if (lowPriority.size() > FLOOD_REPLICAS) {
      floodUntilNanos = clock.nanos() + FLOOD_NANOS;
    }
  }

  public boolean isFlooded() {
    return clock.nanos() < floodUntilNanos;
  }

  public boolean isEmpty() {
    return highPriority.isEmpty() && lowPriority.isEmpty() && !catchUps.canWakeNext();
  }

  /** Runs as many steps as the budget of one turn allows. */
  public void run() {
    runHighPriority();
    for (int work = 0; work <= workPerTurn / LOW_PRIORITY_DIVISOR; work += FULL_STEP_WORK) {
      if (lowPriority.isEmpty()) {
        catchUps.wakeNext();
      }
      if (lowPriority.isEmpty()) {
        return;
      }
      lowPriority.remove().stepAtLowPriority();
    }
  }

  private void runHighPriority() {
    for (int work = 0; work < workPerTurn && !highPriority.isEmpty(); ) {
      StepTrigger next = highPriority.remove();
      work += next.isDisturbed() ? FULL_STEP_WORK : 1;
      next.step();
    }
  }
}
