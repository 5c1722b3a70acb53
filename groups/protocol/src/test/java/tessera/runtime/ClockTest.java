package tessera.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClockTest {
  private record Setting(int timer, long dueNanos) {}

  private final Clock clock = new Clock();
  private final List<Integer> fired = new ArrayList<>();

  @Test
  void timersFireByDeadlineAndThenInTheOrderSetHoweverTheyAreResetOrCancelled() {
    var random = new SplittableRandom(1);
    List<Clock.Timer> timers =
        IntStream.range(0, 200).mapToObj(i -> clock.timer(() -> fired.add(i))).toList();
    var expected = new ArrayList<Setting>();

    for (long nanos = 0; nanos < 2_000; nanos++) {
      for (int changes = 0; changes < 20; changes++) {
        int timer = random.nextInt(timers.size());
        expected.removeIf(setting -> setting.timer() == timer);
        if (random.nextInt(3) == 0) {
          timers.get(timer).cancel();
        } else {
          long delayNanos = random.nextLong(1, 20);
          timers.get(timer).setAfter(delayNanos);
          expected.add(new Setting(timer, nanos + delayNanos));
        }
      }
      expected.sort(Comparator.comparingLong(Setting::dueNanos));
      assertThat(clock.nextDueNanos()).isEqualTo(expected.get(0).dueNanos());

      fired.clear();
      clock.advance(nanos + 1, 0);
      clock.runDueTimers();

      List<Setting> due = expected.stream().filter(s -> s.dueNanos() <= clock.nanos()).toList();
      assertThat(fired).isEqualTo(due.stream().map(Setting::timer).toList());
      expected.removeAll(due);
    }
  }

  @Test
  void aTimerThatIsSetByAnotherWaitsForTheNextCall() {
    Clock.Timer second = clock.timer(() -> fired.add(2));
    clock.timer(() -> second.setAfter(0)).setAfter(0);

    clock.runDueTimers();
    assertThat(fired).isEmpty();

    clock.runDueTimers();
    assertThat(fired).containsExactly(2);
  }
}
