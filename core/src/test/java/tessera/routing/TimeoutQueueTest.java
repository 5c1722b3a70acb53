package tessera.routing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tessera.runtime.Clock;

class TimeoutQueueTest {
  private final Clock clock = new Clock();
  private final TimeoutQueue deadlines = new TimeoutQueue(clock);

  @Test
  void eachRunsOnceNeverLateAndAtMostASixteenthEarlyUnlessCancelled() {
    var random = new SplittableRandom(1);
    var ran = new ArrayList<Integer>();
    var expected = new ArrayList<Integer>();
    for (int i = 0; i < 5_000; i++) {
      int number = i;
      long delayNanos = random.nextLong(1L << random.nextInt(10, 33));
      long dueNanos = clock.nanos() + delayNanos;
      var deadline =
          deadlines.after(
              delayNanos,
              () -> {
                assertThat(clock.nanos()).isBetween(dueNanos - delayNanos / 16, dueNanos);
                ran.add(number);
              });
      if (random.nextBoolean()) {
        deadline.cancel();
      } else {
        expected.add(number);
      }
      runUntil(clock.nanos() + random.nextLong(100_000));
    }
    runUntil(SECONDS.toNanos(10));

    assertThat(ran.stream().sorted().toList()).isEqualTo(expected);
    assertThat(clock.nextDueNanos()).isEqualTo(Clock.NEVER);
  }

  @Test
  void anActionMayCancelAnotherInItsSlot() {
    var ran = new ArrayList<String>();
    var second = new ArrayList<TimeoutQueue.Deadline>();
    deadlines.after(1000, () -> second.get(0).cancel());
    second.add(deadlines.after(1000, () -> ran.add("second")));
    deadlines.after(1000, () -> ran.add("third"));

    runUntil(1000);

    assertThat(ran).containsExactly("third");
  }

  private void runUntil(long nanos) {
    while (clock.nextDueNanos() <= nanos) {
      clock.advance(clock.nextDueNanos(), 0);
      clock.runDueTimers();
    }
    clock.advance(nanos, 0);
  }
}
