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
 * <p>That share is a fixed slice of time. A busy server's turns are long, so the slice is a small
 * part of them, but never so small that the work outlasts the failure. A catch-up starts only when
 * the queue is empty, so a returning server finishes what it has begun before it asks for more.
 */
public final class StepScheduler {
  // The cost of a step that reviews membership, measured in ordinary steps.
  private static final int FULL_STEP_WORK = 4;

  private static final long LOW_PRIORITY_NANOS = MILLISECONDS.toNanos(4);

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
    pacer.beginTurn();
    runHighPriority();
    runLowPriority();
  }

  private void runLowPriority() {
    if (!hasLowPriorityStep()) {
      return;
    }
    long endNanos = clock.stopwatchNanos() + LOW_PRIORITY_NANOS;
    int work = 0;
    do {
      lowPriority.remove().stepAtLowPriority();
      work += FULL_STEP_WORK;
    } while (work < workPerTurn && clock.stopwatchNanos() < endNanos && hasLowPriorityStep());
  }

  private boolean hasLowPriorityStep() {
    if (lowPriority.isEmpty()) {
      catchUps.wakeNext();
    }
    return !lowPriority.isEmpty();
  }

  private void runHighPriority() {
    for (int work = 0; work < workPerTurn && !highPriority.isEmpty() && !pacer.isTurnSpent(); ) {
      StepTrigger next = highPriority.remove();
      work += next.isDisturbed() ? FULL_STEP_WORK : 1;
      next.stepAtHighPriority();
    }
  }
}
