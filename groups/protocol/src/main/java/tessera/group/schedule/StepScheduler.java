package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import tessera.runtime.Clock;

/**
 * The replicas that are due a step. One verdict on a neighbour disturbs thousands, and somebody
 * waits for only a few of them. Those go first, and the others get a small share of each turn, so
 * that neither an edit nor a heartbeat is held up behind a failover.
 */
public final class StepScheduler {
  // In routine steps.
  private static final int FULL_STEP_WORK = 4;

  /** The work that nobody waits for gets one part in so many, however much there is of the rest. */
  private static final int LEISURE_DIVISOR = 8;

  /** So many at once are the doing of a whole server, and more will follow for a while. */
  private static final int FLOOD_REPLICAS = 64;

  private static final long FLOOD_NANOS = SECONDS.toNanos(2);

  // A replica is in each at most once.
  private final ArrayDeque<StepTrigger> pressing = new ArrayDeque<>();
  private final ArrayDeque<StepTrigger> leisurely = new ArrayDeque<>();
  private final CatchUpLimiter catchUps;
  private final int workPerTurn;
  private final Clock clock;
  private long floodUntilNanos;

  public StepScheduler(CatchUpLimiter catchUps, int workPerTurn, Clock clock) {
    this.clock = clock;
    this.catchUps = catchUps;
    this.workPerTurn = workPerTurn;
  }

  void addPressing(StepTrigger replica) {
    pressing.add(replica);
  }

  void addLeisurely(StepTrigger replica) {
    leisurely.add(replica);
    if (leisurely.size() > FLOOD_REPLICAS) {
      floodUntilNanos = clock.nanos() + FLOOD_NANOS;
    }
  }

  public boolean isFlooded() {
    return clock.nanos() < floodUntilNanos;
  }

  public boolean isEmpty() {
    return pressing.isEmpty() && leisurely.isEmpty() && !catchUps.canWakeNext();
  }

  /** Does a turn's worth. */
  public void run() {
    runPressing();
    for (int work = 0; work <= workPerTurn / LEISURE_DIVISOR; work += FULL_STEP_WORK) {
      if (leisurely.isEmpty()) {
        catchUps.wakeNext();
      }
      if (leisurely.isEmpty()) {
        return;
      }
      leisurely.remove().stepAtLeisure();
    }
  }

  private void runPressing() {
    for (int work = 0; work < workPerTurn && !pressing.isEmpty(); ) {
      StepTrigger next = pressing.remove();
      work += next.isDisturbed() ? FULL_STEP_WORK : 1;
      next.step();
    }
  }
}
