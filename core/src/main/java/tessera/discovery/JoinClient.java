package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.routing.Router;
import tessera.runtime.Backoff;
import tessera.runtime.Clock;

/** Asks one seed at a time where this server may fill its empty mirror ({@link JoinAdmission}). */
final class JoinClient {
  private static final Logger LOG = LoggerFactory.getLogger(JoinClient.class);
  private static final long MIN_WAIT_NANOS = SECONDS.toNanos(1);
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(8);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

  /**
   * The wait for an answer if the previous one came within {@link #POLL_NANOS}. Silence then means
   * a dead seed rather than a busy one, and the failure detector would take as long to suspect it.
   */
  private static final long FAILOVER_NANOS = MILLISECONDS.toNanos(375);

  private final ServerId self;
  private final SeedList seeds;
  private final Router router;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Backoff backoff;
  private final RandomGenerator random;
  private final BiConsumer<ServerId, Answer> admitted;
  private Runnable withdraw = () -> {};
  private int turn;
  private boolean isAsking;
  private boolean wasAnswerPrompt;

  JoinClient(
      ServerId self,
      SeedList seeds,
      Router router,
      Clock clock,
      RandomGenerator random,
      BiConsumer<ServerId, Answer> admitted) {
    this.self = self;
    this.seeds = seeds;
    this.router = router;
    this.admitted = admitted;
    this.clock = clock;
    this.timer = clock.timer(this::askNext);
    this.backoff = new Backoff(MIN_WAIT_NANOS, MAX_WAIT_NANOS);
    this.random = random;
    this.turn = random.nextInt(1 << 16);
  }

  /** Starts asking, unless that is under way, and goes on until a seed admits this server. */
  void start() {
    if (!isAsking) {
      isAsking = true;
      askNext();
    }
  }

  private void askNext() {
    withdraw.run();
    List<ServerId> met = seeds.met();
    if (met.isEmpty()) {
      timer.setAfter(POLL_NANOS);
      return;
    }
    timer.setAfter(wasAnswerPrompt ? FAILOVER_NANOS : backoff.nextWithJitter(random));
    wasAnswerPrompt = false;
    long askedNanos = clock.nanos();
    ServerId seed = met.get(Math.floorMod(turn++, met.size()));
    withdraw =
        router.ask(
            seed,
            new Request.Referral(
                new Command.Join(
                    self, seeds.ownAddress(), seeds.ownZone(), seeds.toBeVouchedBy(seed)),
                NANOSECONDS.toMillis(MAX_WAIT_NANOS)),
            answer -> onAnswer(seed, answer, clock.nanos() - askedNanos));
  }

  private void onAnswer(ServerId seed, Answer answer, long tookNanos) {
    if (answer instanceof Report.Sites || answer instanceof Answer.Reached) {
      timer.cancel();
      isAsking = false;
      admitted.accept(seed, answer);
    } else if (answer instanceof Answer.Invalid invalid) {
      LOG.warn("The seed {} does not admit this server: {}", seed, invalid.message());
    } else if (answer instanceof Answer.Refused refused
        && refused.reason() == Answer.Refused.Reason.OVERLOADED) {
      backoff.reset();
      wasAnswerPrompt = tookNanos < POLL_NANOS;
      timer.setAfter(Math.max(POLL_NANOS, MILLISECONDS.toNanos(refused.retryAfterMillis())));
    }
  }
}
