package tessera.group;

import tessera.runtime.Clock;

/**
 * Gets one replica its next step: in this turn, or when a deadline passes.
 *
 * <p>Nearly all steps are for the traffic of a settled view, which cannot change who is in it. Such
 * traffic only <em>nudges</em> the replica, and the step then leaves membership alone. Anything
 * else <em>wakes</em> it, to look at everything; but if nobody waits for the replica, that step is
 * at the {@link Agenda}'s leisure.
 */
final class Waker {
  /** A replica, as the agenda sees it. */
  interface Sleeper {
    void step();

    /** Whether somebody waits for it. */
    boolean isPressed();
  }

  private final Clock clock;
  private final Agenda agenda;
  private final Sleeper replica;
  private final Clock.Timer timer;
  private boolean isQueued;
  private boolean isQueuedAtLeisure;
  private boolean isDisturbed;
  private boolean isSettled;
  private boolean isSequencer;
  private boolean wasPressed;

  Waker(Clock clock, Agenda agenda, Sleeper replica) {
    this.clock = clock;
    this.agenda = agenda;
    this.replica = replica;
    this.timer = clock.timer(this::wake);
  }

  void wake() {
    wake(isQueued || replica.isPressed());
  }

  private void wake(boolean isPressed) {
    isDisturbed = true;
    if (isQueued || isPressed) {
      nudge();
    } else if (!isQueuedAtLeisure) {
      isQueuedAtLeisure = true;
      agenda.addLeisurely(this);
    }
  }

  void nudge() {
    if (!isQueued) {
      isQueued = true;
      agenda.addPressing(this);
    }
  }

  /** For news that calls for no step in itself, but may be what an unsettled replica waits for. */
  void nudgeUnlessSettled() {
    if (!isSettled) {
      wake();
    }
  }

  void setSettled(boolean isSettled, boolean isSequencer) {
    this.isSettled = isSettled;
    this.isSequencer = isSequencer;
  }

  boolean isSettledFollower() {
    return isSettled && !isSequencer;
  }

  boolean isQueued() {
    return isQueued;
  }

  boolean isPressed() {
    return replica.isPressed();
  }

  /**
   * As {@link #wake}, for news that comes to thousands of replicas at once. It goes by what each
   * said after its last step, since to ask them all would itself take a long turn.
   */
  void wakeWithMany() {
    wake(wasPressed);
  }

  void notePressed(boolean isPressed) {
    wasPressed = isPressed;
  }

  boolean isDisturbed() {
    return isDisturbed;
  }

  /** Whether the replica was woken since the last call, and not merely nudged. */
  boolean takeDisturbance() {
    boolean was = isDisturbed;
    isDisturbed = false;
    return was;
  }

  long nowNanos() {
    return clock.nanos();
  }

  /** Whether the deadline has passed. If not, the replica takes a step when it does. */
  boolean isPast(long deadlineNanos) {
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
