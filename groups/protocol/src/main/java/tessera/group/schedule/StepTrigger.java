package tessera.group.schedule;

import tessera.runtime.Clock;

/**
 * Schedules the next step of one replica, either as soon as possible or at a deadline.
 *
 * <p>Nearly all steps handle the traffic of a stable view, which cannot change its membership. Such
 * traffic calls {@link #nudge}, and the step then skips the membership logic. Any other event calls
 * {@link #wake}, and the step re-evaluates everything. If no request is waiting for the replica,
 * the {@link StepScheduler} runs that step with low priority.
 */
public final class StepTrigger {
  /** The operations of a replica that the scheduler needs. */
  public interface Steppable {
    void step();

    /** Returns whether the replica has high priority because a request is waiting for it. */
    boolean isHighPriority();
  }

  private final Clock clock;
  private final StepScheduler scheduler;
  private final Steppable replica;
  private final Clock.Timer timer;
  private boolean isQueued;
  private boolean isQueuedAtLowPriority;
  private boolean isDisturbed;
  private boolean isSettled;
  private boolean isSequencer;
  private boolean wasHighPriority;

  public StepTrigger(Clock clock, StepScheduler scheduler, Steppable replica) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.replica = replica;
    this.timer = clock.timer(this::wake);
  }

  public void wake() {
    wake(isQueued || replica.isHighPriority());
  }

  private void wake(boolean isHighPriority) {
    isDisturbed = true;
    if (isQueued || isHighPriority) {
      nudge();
    } else if (!isQueuedAtLowPriority) {
      isQueuedAtLowPriority = true;
      scheduler.addLowPriority(this);
    }
  }

  public void nudge() {
    if (!isQueued) {
      isQueued = true;
      scheduler.addHighPriority(this);
    }
  }

  /**
   * Reports an event that needs no step in a stable view, but that a replica outside one may be
   * waiting for.
   */
  public void nudgeUnlessSettled() {
    if (!isSettled) {
      wake();
    }
  }

  public void setSettled(boolean isSettled, boolean isSequencer) {
    this.isSettled = isSettled;
    this.isSequencer = isSequencer;
  }

  public boolean isSettledFollower() {
    return isSettled && !isSequencer;
  }

  public boolean isQueued() {
    return isQueued;
  }

  public boolean isHighPriority() {
    return replica.isHighPriority();
  }

  /**
   * Works like {@link #wake}, for an event that affects thousands of replicas at once. It uses the
   * priority that the replica reported after its last step, because querying every replica would
   * itself make the turn long.
   */
  public void wakeWithMany() {
    wake(wasHighPriority);
  }

  public void noteHighPriority(boolean isHighPriority) {
    wasHighPriority = isHighPriority;
  }

  public boolean isDisturbed() {
    return isDisturbed;
  }

  /** Returns whether the replica was woken, and not only nudged, since the last call. */
  public boolean takeDisturbance() {
    boolean was = isDisturbed;
    isDisturbed = false;
    return was;
  }

  public long nowNanos() {
    return clock.nanos();
  }

  /** Returns whether the deadline has passed. If not, schedules a step for the deadline. */
  public boolean isPast(long deadlineNanos) {
    if (clock.nanos() >= deadlineNanos) {
      return true;
    }
    timer.setWithin(deadlineNanos - clock.nanos());
    return false;
  }

  /** Returns a timer that nudges the replica, for a deadline that is usually cancelled. */
  public Clock.Timer newNudgeTimer() {
    return clock.timer(this::nudge);
  }

  void step() {
    isQueued = false;
    replica.step();
  }

  /**
   * Runs a low-priority step, unless a nudge has already moved the step to the high-priority queue.
   */
  void stepAtLowPriority() {
    isQueuedAtLowPriority = false;
    if (isDisturbed && !isQueued) {
      replica.step();
    }
  }
}
