package tessera.group;

import java.util.Collection;
import tessera.runtime.Clock;

/**
 * Gets one replica its next step: in this turn, or when a deadline passes.
 *
 * <p>Nearly all steps are for the traffic of a settled view, which cannot change who is in it. Such
 * traffic only <em>nudges</em> the replica, and the step then leaves membership alone. Anything
 * else <em>wakes</em> it, to look at everything.
 */
final class Waker {
  private final Clock clock;
  private final Collection<Waker> awake;
  private final Runnable step;
  private final Clock.Timer timer;
  private boolean isQueued;
  private boolean isDisturbed;
  private boolean isSettled;

  Waker(Clock clock, Collection<Waker> awake, Runnable step) {
    this.clock = clock;
    this.awake = awake;
    this.step = step;
    this.timer = clock.timer(this::wake);
  }

  void wake() {
    isDisturbed = true;
    nudge();
  }

  void nudge() {
    if (!isQueued) {
      isQueued = true;
      awake.add(this);
    }
  }

  /** For news that calls for no step in itself, but may be what an unsettled replica waits for. */
  void nudgeUnlessSettled() {
    if (!isSettled) {
      nudge();
    }
  }

  void setSettled(boolean isSettled) {
    this.isSettled = isSettled;
  }

  boolean isQueued() {
    return isQueued;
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
    step.run();
  }
}
