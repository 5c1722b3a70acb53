package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.runtime.Clock;

/** Runs the scheduler in an event loop in which each step takes time. */
final class StepSchedulerTest {
  private final Clock clock = new Clock();
  private final StepScheduler scheduler =
      new StepScheduler(new CatchUpLimiter(1, clock), 1024, clock);
  private int steps;

  @Test
  void expensiveLowPriorityStepsKeepTurnsShort() {
    assertThat(stepsPerTurn(0, MILLISECONDS.toNanos(2))).allMatch(count -> count <= 6);
  }

  @Test
  void cheapLowPriorityStepsSoonGetTheirFullShare() {
    assertThat(stepsPerTurn(0, MICROSECONDS.toNanos(50))).contains(33).hasSizeLessThan(50);
  }

  @Test
  void aServerWithNoTimeLeftOverStillMakesProgress() {
    assertThat(stepsPerTurn(MILLISECONDS.toNanos(50), 0)).containsOnly(2);
  }

  private List<Integer> stepsPerTurn(long otherWorkNanos, long stepNanos) {
    for (int i = 0; i < 1_000; i++) {
      new IdleReplica().wake();
    }
    var counts = new ArrayList<Integer>();
    while (!scheduler.isEmpty()) {
      steps = 0;
      scheduler.run();
      counts.add(steps);
      clock.advance(clock.nanos() + otherWorkNanos + steps * stepNanos, 0);
    }
    return counts;
  }

  private final class IdleReplica extends StepTrigger {
    IdleReplica() {
      super(clock, scheduler);
    }

    @Override
    public void step() {
      steps++;
    }

    @Override
    public boolean isHighPriority() {
      return false;
    }
  }
}
