package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import tessera.base.PrefetchQueue;
import tessera.runtime.Clock;

/**
 * The run queue of the replicas that need a step. One failure-detector verdict affects thousands of
 * replicas, but requests are waiting for only a few of them. Those run first, and the others get a
 * small share of each turn, so that a failover delays neither edits nor heartbeats.
 *
 * <p>That share is the time that is left over: it shrinks while turns are long, whether because the
 * server is busy or because its code is not compiled yet. Every member takes each step of an idle
 * group's view change through this queue, and a catch-up starts only when the queue is empty, so a
 * returning server rejoins its groups as fast as the slowest participant can afford.
 */
public final class StepScheduler {
  // The cost of a step that reviews membership, measured in ordinary steps.
  private static final int FULL_STEP_WORK = 4;

  /** Low-priority work gets at most a turn's budget divided by this. */
  private static final int LOW_PRIORITY_DIVISOR = 8;

  /** A turn that takes longer than this halves the next turn's low-priority steps. */
  private static final long TARGET_TURN_NANOS = MILLISECONDS.toNanos(10);

  private static final int MIN_LOW_PRIORITY_STEPS = 2;

  /**
   * This many queued replicas indicate an event that affects a whole server, so more will follow
   * for a while.
   */
  private static final int FLOOD_REPLICAS = 64;

  private static final long FLOOD_NANOS = SECONDS.toNanos(2);

  /** A flood that queues on a slower peer arrives here as a trickle, with gaps below this. */
  private static final long TRICKLE_NANOS = MILLISECONDS.toNanos(200);

  // A replica is in each queue at most once.
  private final PrefetchQueue<StepTrigger> highPriority;
  private final ArrayDeque<StepTrigger> lowPriority = new ArrayDeque<>();
  private final CatchUpLimiter catchUps;
  private final DeliveryPacer pacer;
  private final int workPerTurn;
  private final Clock clock;
  private long floodUntilNanos;
  private long floodAdvancedNanos = -TRICKLE_NANOS;
  private int lowPrioritySteps = MIN_LOW_PRIORITY_STEPS;

  /** When the last run began, if it left low-priority work for the next turn. */
  private long unfinishedNanos = Clock.NEVER;

  public StepScheduler(
      CatchUpLimiter catchUps,
      DeliveryPacer pacer,
      int workPerTurn,
      Clock clock,
      PrefetchQueue.Prefetcher<StepTrigger> prefetcher) {
    this.highPriority = new PrefetchQueue<>(StepTrigger[]::new, prefetcher);
    this.clock = clock;
    this.pacer = pacer;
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

  /** Records that a replica has taken a step of a view change. */
  public void onAdvanced() {
    if (isFlooded() || clock.nanos() < floodAdvancedNanos + TRICKLE_NANOS) {
      floodAdvancedNanos = clock.nanos();
    }
  }

  /**
   * Returns when a view change last advanced in a flood of them, so that others may be queueing.
   */
  public long floodAdvancedNanos() {
    return floodAdvancedNanos;
  }

  public boolean isEmpty() {
    return highPriority.isEmpty() && lowPriority.isEmpty() && !catchUps.canWakeNext();
  }

  /** Runs as many steps as the budget of one turn allows. */
  public void run() {
    if (unfinishedNanos != Clock.NEVER) {
      // The event loop does not sleep while work is queued, so this is the length of that turn.
      adaptTo(clock.nanos() - unfinishedNanos);
    }
    pacer.beginTurn();
    runHighPriority();
    runLowPriority();
    unfinishedNanos = lowPriority.isEmpty() ? Clock.NEVER : clock.nanos();
  }

  private void adaptTo(long turnNanos) {
    int wanted = turnNanos > TARGET_TURN_NANOS ? lowPrioritySteps / 2 : lowPrioritySteps + 1;
    int most = workPerTurn / LOW_PRIORITY_DIVISOR / FULL_STEP_WORK + 1;
    lowPrioritySteps = Math.min(Math.max(wanted, MIN_LOW_PRIORITY_STEPS), most);
  }

  private void runLowPriority() {
    for (int step = 0; step < lowPrioritySteps; step++) {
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
    for (int work = 0; work < workPerTurn && !highPriority.isEmpty() && !pacer.isTurnSpent(); ) {
      StepTrigger next = highPriority.remove();
      work += next.isDisturbed() ? FULL_STEP_WORK : 1;
      next.stepAtHighPriority();
    }
  }
}
