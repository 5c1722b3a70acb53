package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.runtime.Clock;

final class CatchUpLimiterTest {
  private static final int REPLICAS = 1_000;

  private final Clock clock = new Clock();
  private final CatchUpLimiter limiter = new CatchUpLimiter(64, clock);
  private final StepScheduler scheduler =
      new StepScheduler(limiter, new DeliveryPacer(clock), 1024, clock, (steps, from, to) -> 0);
  private final List<Long> begunNanos = new ArrayList<>();

  @Test
  void catchUpsThatFetchMuchBeginApart() {
    catchUpAll(32 << 10);

    assertThat(begunNanos).hasSize(REPLICAS);
    assertThat(clock.nanos()).isBetween(MILLISECONDS.toNanos(900), MILLISECONDS.toNanos(1_100));
    for (int i = 100; i < REPLICAS; i++) {
      assertThat(begunNanos.get(i)).isGreaterThan(begunNanos.get(i - 1));
    }
  }

  @Test
  void thoseThatFetchNothingDoNotWait() {
    catchUpAll(0);

    assertThat(begunNanos).hasSize(REPLICAS).containsOnly(0L);
  }

  @Test
  void lateAnswersDoNotSlowSmallCatchUps() {
    assertThat(catchUpsInTenSeconds(1_000, 300)).isBetween(1_700, 64 * 34);
    assertThat(catchUpsInTenSeconds(64 << 10, 300)).isBetween(450, 18 * 34);
    assertThat(catchUpsInTenSeconds(1 << 20, 300)).isBetween(60, 71);
  }

  @Test
  void promptAnswersDoNotHoldCatchUpsToTheLeastLimit() {
    assertThat(catchUpsInTenSeconds(1_000, 10)).isGreaterThan(50_000);
  }

  /** Two permits are the least. */
  private int catchUpsInTenSeconds(long bytes, int eachMillis) {
    var small = new CatchUpLimiter(2, clock);
    var replica = new CatchUp(bytes);
    var endNanos = new ArrayDeque<Long>();
    int begun = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      clock.advance(clock.nanos() + MILLISECONDS.toNanos(1), 0);
      for (; !endNanos.isEmpty() && endNanos.element() <= clock.nanos(); endNanos.remove()) {
        small.release(bytes);
      }
      for (; small.tryAcquire(replica); begun++) {
        endNanos.add(clock.nanos() + MILLISECONDS.toNanos(eachMillis));
      }
    }
    return begun;
  }

  /** Each takes no time, so that only the permits' own timer moves things on. */
  private void catchUpAll(long bytes) {
    for (int i = 0; i < REPLICAS; i++) {
      new CatchUp(bytes).wake();
    }
    while (true) {
      while (!scheduler.isEmpty()) {
        scheduler.run();
      }
      if (clock.nextDueNanos() == Clock.NEVER) {
        return;
      }
      clock.advance(clock.nextDueNanos(), 0);
      clock.runDueTimers();
    }
  }

  private final class CatchUp extends StepTrigger {
    private final long bytes;

    CatchUp(long bytes) {
      super(clock, scheduler);
      this.bytes = bytes;
    }

    @Override
    public boolean isHighPriority() {
      return false;
    }

    @Override
    public void step() {
      if (limiter.tryAcquire(this)) {
        begunNanos.add(clock.nanos());
        limiter.release(bytes);
      }
    }
  }
}
