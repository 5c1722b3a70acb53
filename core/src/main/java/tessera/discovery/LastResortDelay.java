package tessera.discovery;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.random.RandomGenerator;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.routing.Router;
import tessera.runtime.Clock;

/**
 * Decides when a leaf whose keepers fail may turn to the seeds and the directory's members instead.
 *
 * <p>Keepers that all fail for a few seconds are usually starting, or behind a path that is slow to
 * open. That happens to the whole fleet at once, so a leaf keeps trying them. Only lasting failures
 * suggest that they are gone. A leaf that has tried them all also asks one seed, once, whether it
 * may skip the delay. A seed grants that so seldom that it helps a few leaves, but not a fleet.
 */
final class LastResortDelay {
  private static final long MIN_DELAY_NANOS = SECONDS.toNanos(8);

  /**
   * Failures that are this far apart are unrelated. A failed keeper is retried in half the time.
   */
  private static final long FORGET_NANOS = SECONDS.toNanos(20);

  /** How long a leaf leaves its keepers alone once a seed has let it. */
  private static final long BYPASS_NANOS = SECONDS.toNanos(10);

  private final SeedList seeds;
  private final Router router;
  private final Clock clock;
  private final RandomGenerator random;
  private final Runnable onChange;
  private final Clock.Timer resumer;
  private Runnable withdraw = () -> {};
  private boolean hasAsked;
  private boolean isBypassing;
  private long overNanos;
  private long forgottenNanos;

  LastResortDelay(
      SeedList seeds, Router router, Clock clock, RandomGenerator random, Runnable onChange) {
    this.seeds = seeds;
    this.router = router;
    this.clock = clock;
    this.random = random;
    this.onChange = onChange;
    this.resumer = clock.timer(() -> setBypassing(false));
  }

  void onFailure(long nowNanos) {
    if (nowNanos >= forgottenNanos) {
      hasAsked = false;
      overNanos = nowNanos + random.nextLong(MIN_DELAY_NANOS, 2 * MIN_DELAY_NANOS);
    }
    forgottenNanos = nowNanos + FORGET_NANOS;
  }

  void onAllKeepersFailed() {
    List<ServerId> met = seeds.met();
    if (!hasAsked && !met.isEmpty()) {
      hasAsked = true;
      withdraw.run();
      withdraw =
          router.ask(
              met.get(random.nextInt(met.size())),
              new Request.Referral(new Command.Bypass(), NANOSECONDS.toMillis(MIN_DELAY_NANOS)),
              this::onAnswer);
    }
  }

  boolean isBypassing() {
    return isBypassing;
  }

  private void onAnswer(Answer answer) {
    if (answer instanceof Answer.Reached) {
      overNanos = clock.nanos();
      resumer.setAfter(BYPASS_NANOS);
      setBypassing(true);
    }
  }

  private void setBypassing(boolean isBypassing) {
    this.isBypassing = isBypassing;
    onChange.run();
  }

  boolean isOver(long nowNanos) {
    return overNanos <= nowNanos && nowNanos < forgottenNanos;
  }
}
