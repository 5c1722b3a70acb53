package tessera.group.schedule;

import tessera.runtime.Clock;

/**
 * Gets one replica its next step: in this turn, or when a deadline passes.
 *
 * <p>Nearly all steps are for the traffic of a settled view, which cannot change who is in it. Such
 * traffic only <em>nudges</em> the replica, and the step then leaves membership alone. Anything
 * else <em>wakes</em> it, to look at everything; but if nobody waits for the replica, that step is
 * at the {@link StepScheduler}'s leisure.
 */
public final class StepTrigger {
  /** A replica, as the agenda sees it. */
  public interface Steppable {
    void step();

    /** Whether somebody waits for it. */
    boolean isPressed();
  }

  private final Clock clock;
  private final StepScheduler scheduler;
  private final Steppable replica;
  private final Clock.Timer timer;
  private boolean isQueued;
  private boolean isQueuedAtLeisure;
  private boolean isDisturbed;
  private boolean isSettled;
  private boolean isSequencer;
  private boolean wasPressed;

  public StepTrigger(Clock clock, StepScheduler scheduler, Steppable replica) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.replica = replica;
    this.timer = clock.timer(this::wake);
  }

  public void wake() {
    wake(isQueued || replica.isPressed());
  }

  private void wake(boolean isPressed) {
    isDisturbed = true;
    if (isQueued || isPressed) {
      nudge();
    } else if (!isQueuedAtLeisure) {
      isQueuedAtLeisure = true;
      scheduler.addLeisurely(this);
    }
  }

  public void nudge() {
    if (!isQueued) {
      isQueued = true;
      scheduler.addPressing(this);
    }
  }

  /** For news that calls for no step in itself, but may be what an unsettled replica waits for. */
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

  public boolean isPressed() {
    return replica.isPressed();
  }

  /**
   * As {@link #wake}, for news that comes to thousands of replicas at once. It goes by what each
   * said after its last step, since to ask them all would itself take a long turn.
   */
  public void wakeWithMany() {
    wake(wasPressed);
  }

  public void notePressed(boolean isPressed) {
    wasPressed = isPressed;
  }

  public boolean isDisturbed() {
    return isDisturbed;
  }

  /** Whether the replica was woken since the last call, and not merely nudged. */
  public boolean takeDisturbance() {
    boolean was = isDisturbed;
    isDisturbed = false;
    return was;
  }

  public long nowNanos() {
    return clock.nanos();
  }

  /** Whether the deadline has passed. If not, the replica takes a step when it does. */
  public boolean isPast(long deadlineNanos) {
    if (clock.nanos() >= deadlineNanos) {
      return true;
    }
    timer.setWithin(deadlineNanos - clock.nanos());
    return false;
  }

  void step() {
    isQueued = false;
    replica.step();
  }

  /** Does nothing if a nudge has brought the step forward. */
  void stepAtLeisure() {
    isQueuedAtLeisure = false;
    if (isDisturbed && !isQueued) {
      replica.step();
    }
  }
}
