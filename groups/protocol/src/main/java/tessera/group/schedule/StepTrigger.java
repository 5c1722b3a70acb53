package tessera.group.schedule;

import tessera.runtime.Clock;

/**
 * Schedules the next step of one replica, either as soon as possible or at a deadline.
 *
 * <p>Nearly all steps handle the traffic of a stable view, which cannot change its membership. Such
 * traffic calls {@link #nudge}, and the step then skips the membership logic. Any other event calls
 * {@link #wake}, and the step re-evaluates everything. If no request is waiting for the replica,
 * the {@link StepScheduler} runs that step with low priority.
 *
 * <p>The replica extends this class, because every message needs both, and a second object would
 * cost a cache miss. Its components know it only by this type.
 */
public abstract class StepTrigger {
  private final Clock clock;
  private final StepScheduler scheduler;
  private final Clock.Timer timer;
  private boolean isQueued;
  private boolean isQueuedAtLowPriority;
  private boolean isDisturbed;
  private boolean isSettled;
  private boolean isSequencer;
  private boolean wasHighPriority;

  protected StepTrigger(Clock clock, StepScheduler scheduler) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.timer = clock.timer(this::wake);
  }

  protected abstract void step();

  /** Returns whether the replica has high priority because a request is waiting for it. */
  public abstract boolean isHighPriority();

  public final void wake() {
    wake(isQueued || isHighPriority());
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

  public final void nudge() {
    if (!isQueued) {
      isQueued = true;
      scheduler.addHighPriority(this);
    }
  }

  /**
   * Reports an event that needs no step in a stable view, but that a replica outside one may be
   * waiting for.
   */
  public final void nudgeUnlessSettled() {
    if (!isSettled) {
      wake();
    }
  }

  public final void setSettled(boolean isSettled, boolean isSequencer) {
    this.isSettled = isSettled;
    this.isSequencer = isSequencer;
  }

  public final boolean isSettledFollower() {
    return isSettled && !isSequencer;
  }

  public final boolean isQueued() {
    return isQueued;
  }

  /**
   * Works like {@link #wake}, for an event that affects thousands of replicas at once. It uses the
   * priority that the replica reported after its last step, because querying every replica would
   * itself make the turn long.
   */
  public final void wakeWithMany() {
    wake(wasHighPriority);
  }

  /** Whether nobody here would notice that the replica has yet to learn of one failure. */
  protected boolean mayDoze() {
    return false;
  }

  /** Works like {@link #wakeWithMany}, but an idle replica takes its step only when it is used. */
  public final void wakeUnlessIdle() {
    if (!wasHighPriority && mayDoze()) {
      isDisturbed = true;
    } else {
      wakeWithMany();
    }
  }

  public final void noteHighPriority(boolean isHighPriority) {
    wasHighPriority = isHighPriority;
  }

  public final boolean isDisturbed() {
    return isDisturbed;
  }

  /** Returns whether the replica was woken, and not only nudged, since the last call. */
  public final boolean takeDisturbance() {
    boolean was = isDisturbed;
    isDisturbed = false;
    return was;
  }

  public final long wallMillis() {
    return clock.wallMillis();
  }

  public final long nowNanos() {
    return clock.nanos();
  }

  /** Returns whether the deadline has passed. If not, schedules a step for the deadline. */
  public final boolean isPast(long deadlineNanos) {
    if (clock.nanos() >= deadlineNanos) {
      return true;
    }
    timer.setWithin(deadlineNanos - clock.nanos());
    return false;
  }

  /** Returns a timer that nudges the replica, for a deadline that is usually cancelled. */
  public final Clock.Timer newNudgeTimer() {
    return clock.timer(this::nudge);
  }

  /** Works like {@link #newNudgeTimer}, for a deadline that needs a full step. */
  public final Clock.Timer newWakeTimer() {
    return clock.timer(this::wake);
  }

  void stepAtHighPriority() {
    isQueued = false;
    step();
  }

  /**
   * Runs a low-priority step, unless a nudge has already moved the step to the high-priority queue.
   */
  void stepAtLowPriority() {
    isQueuedAtLowPriority = false;
    if (isDisturbed && !isQueued) {
      step();
    }
  }
}
