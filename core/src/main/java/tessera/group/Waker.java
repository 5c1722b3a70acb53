package tessera.group;

import java.util.Collection;
import tessera.runtime.Clock;

/** Gets one replica its next step: in this turn, or when a deadline passes. */
final class Waker {
  private final Clock clock;
  private final Collection<Waker> awake;
  private final Runnable step;
  private final Clock.Timer timer;
  private boolean isAwake;

  Waker(Clock clock, Collection<Waker> awake, Runnable step) {
    this.clock = clock;
    this.awake = awake;
    this.step = step;
    this.timer = clock.timer(this::wake);
  }

  void wake() {
    if (!isAwake) {
      isAwake = true;
      awake.add(this);
    }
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
    isAwake = false;
    step.run();
  }
}
