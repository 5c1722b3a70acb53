package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tessera.runtime.Clock;

/** Runs the scheduler in an event loop in which each step takes time. */
final class StepSchedulerTest {
  private final Clock clock = new Clock();
  private final DeliveryPacer pacer = new DeliveryPacer(clock);
  private final StepScheduler scheduler =
      new StepScheduler(new CatchUpLimiter(1, clock), pacer, 1024, clock, (steps, from, to) -> 0);
  private final AtomicLong stopwatch = new AtomicLong();
  private int steps;
  private long stepNanos;

  StepSchedulerTest() {
    clock.setStopwatch(stopwatch::get);
  }

  @Test
  void expensiveLowPriorityStepsKeepTurnsShort() {
    assertThat(stepsPerTurn(0, MILLISECONDS.toNanos(2))).containsOnly(2);
    assertThat(stepsPerTurn(0, MILLISECONDS.toNanos(50))).containsOnly(1);
  }

  @Test
  void lowPriorityStepsGetTheirSliceHoweverLongTheTurnsAre() {
    assertThat(stepsPerTurn(0, MICROSECONDS.toNanos(40))).containsOnly(100);
    assertThat(stepsPerTurn(MILLISECONDS.toNanos(50), MICROSECONDS.toNanos(40))).containsOnly(100);
  }

  @Test
  void aTurnEndsEvenIfItsStepsTakeNoTime() {
    assertThat(stepsPerTurn(0, 0)).containsExactly(256, 256, 256, 232);
  }

  @Test
  void deliveriesThatEachStayWithinTheirSliceDoNotAddUpToALongTurn() {
    for (int i = 0; i < 100; i++) {
      new IdleReplica() {
        @Override
        public void step() {
          super.step();
          long start = pacer.beginSlice();
          stopwatch.addAndGet(MILLISECONDS.toNanos(40));
          assertThat(pacer.overrunSince(start)).isZero();
        }
      }.nudge();
    }

    scheduler.run();
    assertThat(steps).isEqualTo(2);
    scheduler.run();
    assertThat(steps).isEqualTo(4);
  }

  private List<Integer> stepsPerTurn(long otherWorkNanos, long stepNanos) {
    this.stepNanos = stepNanos;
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

  private class IdleReplica extends StepTrigger {
    IdleReplica() {
      super(clock, scheduler);
    }

    @Override
    public void step() {
      steps++;
      stopwatch.addAndGet(stepNanos);
    }

    @Override
    public boolean isHighPriority() {
      return false;
    }
  }
}
