package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.runtime.Clock;

class BurstLimiterTest {
  private static final int GROUPS = 6_000;
  private static final int PER_BURST = 128;
  private static final long ONE_SLOT_EACH_NANOS =
      MILLISECONDS.toNanos(200 * (GROUPS / PER_BURST + 2));

  private final Clock clock = new Clock();
  private final BurstLimiter limiter = BurstLimiter.ofViewChanges(clock);
  private final StepScheduler scheduler =
      new StepScheduler(
          new CatchUpLimiter(1, clock),
          new DeliveryPacer(clock),
          1024,
          clock,
          (steps, from, to) -> 0);
  private final List<Replica> replicas = Stream.generate(Replica::new).limit(GROUPS).toList();
  private final TreeMap<Long, Integer> bursts = new TreeMap<>();
  private long workNanos = SECONDS.toNanos(1_000);
  private long longestWaitNanos;

  /** The groups ask again and again, as they do for a flapping joiner. */
  @Test
  void theWaitDoesNotGrowWithTheNumberOfFlapsAndTheBurstsStaySmall() {
    for (int flap = 1; flap <= 30; flap++) {
      replicas.forEach(Replica::ask);
      runUntil(SECONDS.toNanos(3L * flap));
    }
    runUntil(clock.nanos() + ONE_SLOT_EACH_NANOS);

    assertThat(replicas).allMatch(replica -> replica.askedNanos == Clock.NEVER);
    assertThat(longestWaitNanos).isLessThanOrEqualTo(ONE_SLOT_EACH_NANOS);
    assertThat(bursts.values()).allMatch(groups -> groups <= PER_BURST);
  }

  @ParameterizedTest
  @CsvSource({"20, 30", "100, 150", "150, 200", "900, 200"})
  void aBurstThatEndsEarlyIsFollowedAfterHalfItsTime(long workMillis, long apartMillis) {
    workNanos = MILLISECONDS.toNanos(workMillis);

    replicas.forEach(Replica::ask);
    runUntil(ONE_SLOT_EACH_NANOS);

    assertThat(bursts).hasSize(GROUPS / PER_BURST + 1);
    assertThat(bursts.lastKey()).isEqualTo(MILLISECONDS.toNanos(apartMillis) * (bursts.size() - 1));
  }

  private void runUntil(long nanos) {
    while (true) {
      while (!scheduler.isEmpty()) {
        scheduler.run();
      }
      if (clock.nanos() == nanos) {
        return;
      }
      clock.advance(Math.min(nanos, clock.nextDueNanos()), 0);
      clock.runDueTimers();
    }
  }

  private final class Replica extends StepTrigger {
    private final Clock.Timer work = clock.timer(() -> limiter.onDone(this));
    private long askedNanos = Clock.NEVER;

    Replica() {
      super(clock, scheduler);
    }

    void ask() {
      askedNanos = Math.min(askedNanos, clock.nanos());
      wake();
    }

    @Override
    public boolean isHighPriority() {
      return false;
    }

    @Override
    protected void step() {
      if (askedNanos != Clock.NEVER && limiter.takeTurn(this)) {
        longestWaitNanos = Math.max(longestWaitNanos, clock.nanos() - askedNanos);
        askedNanos = Clock.NEVER;
        bursts.merge(clock.nanos(), 1, Integer::sum);
        work.setAfter(workNanos);
      }
    }
  }
}
