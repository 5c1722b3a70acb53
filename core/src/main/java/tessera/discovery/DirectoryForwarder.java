package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.api.Siblings;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.ServerRequestHandler;
import tessera.runtime.Clock;

/**
 * Forwards to a keeper the requests that need the whole directory, when this server has only an
 * excerpt. A lane asks its lane 0, which either is a keeper or knows best how to reach one.
 */
public final class DirectoryForwarder {
  /**
   * How many other keepers are tried after a refusal. None is tried after "overloaded", since that
   * would multiply the load.
   */
  private static final int MAX_FALLBACK_KEEPERS = 6;

  /**
   * After this long, no further keeper is asked to locate a board. On a partition's minority side
   * each would search for the directory in vain, while the client should move to the other side.
   */
  private static final long LOOKUP_NANOS = MILLISECONDS.toNanos(900);

  private final Siblings<DirectoryForwarder> lanes;
  private final MirrorSubscriber mirrorSubscriber;
  private final DirectoryMirror mirror;
  private final Router router;
  private final Clock clock;
  private final Counter referred;

  public DirectoryForwarder(
      Siblings<DirectoryForwarder> lanes,
      MirrorSubscriber mirrorSubscriber,
      DirectoryMirror mirror,
      Router router,
      Clock clock,
      Metrics metrics) {
    this.mirrorSubscriber = mirrorSubscriber;
    this.lanes = lanes;
    this.mirror = mirror;
    this.router = router;
    this.clock = clock;
    this.referred = metrics.counter("referrals_total", "Requests and questions taken to a keeper.");
  }

  /**
   * Forwards a request, and answers as {@link Router#submit} does. It first tries the keeper that
   * supplies this server's excerpt, which is known to be alive without an extra round trip.
   */
  public void refer(Request request, long deadlineNanos, Consumer<Answer> answer) {
    referred.increment();
    long fallbackEndNanos =
        request instanceof Command.Locate
            ? Math.min(deadlineNanos, clock.nanos() + LOOKUP_NANOS)
            : deadlineNanos;
    List<ServerId> feeder = mirrorSubscriber.feeders();
    ask(
        feeder,
        request,
        deadlineNanos,
        first -> {
          if (first instanceof Answer.Refused refused
              && refused.reason() != Answer.Refused.Reason.OVERLOADED
              && hasTimeUntil(fallbackEndNanos)) {
            Consumer<Answer> timely =
                request instanceof Command.Locate
                    ? orElse(refused, fallbackEndNanos, answer)
                    : answer;
            askOthers(feeder, refused, request, fallbackEndNanos, timely);
          } else {
            answer.accept(first);
          }
        });
  }

  /** The router awaits a lookup beyond its deadline, but a refusal is already at hand. */
  private Consumer<Answer> orElse(Answer refusal, long deadlineNanos, Consumer<Answer> answer) {
    Clock.Timer timeout = clock.timer(() -> answer.accept(refusal));
    timeout.setAfter(deadlineNanos - clock.nanos());
    return given -> {
      if (timeout.isSet()) {
        timeout.cancel();
        answer.accept(given);
      }
    };
  }

  private void askOthers(
      List<ServerId> feeder,
      Answer refusal,
      Request request,
      long deadlineNanos,
      Consumer<Answer> answer) {
    if (lanes.own() > 0) {
      long timeoutNanos = deadlineNanos - clock.nanos(); // Each lane has its own clock.
      Consumer<Answer> back = lanes.callbackFrom(0, answer);
      lanes.tell(0, first -> first.referForLane(request, refusal, timeoutNanos, back));
      return;
    }
    List<ServerId> others =
        mirrorSubscriber.keepers().stream()
            .filter(keeper -> !feeder.contains(keeper))
            .limit(MAX_FALLBACK_KEEPERS)
            .toList();
    ask(others, request, deadlineNanos, answer);
  }

  /** A keeper's own refusal stands, as it does for its other clients. */
  private void referForLane(
      Request request, Answer refusal, long timeoutNanos, Consumer<Answer> answer) {
    if (mirror.isWhole()) {
      answer.accept(refusal);
    } else {
      refer(request, clock.nanos() + timeoutNanos, answer);
    }
  }

  /**
   * Asks the keeper to add these groups to this server's excerpt. The caller retries if they do not
   * appear.
   */
  public void follow(ServerId self, List<Integer> groups, long deadlineNanos) {
    ask(mirrorSubscriber.feeders(), new Command.Follow(self, groups), deadlineNanos, unused -> {});
  }

  /** A deadline may fire slightly early, and a request that has timed out must not start again. */
  private boolean hasTimeUntil(long deadlineNanos) {
    return deadlineNanos - clock.nanos() > MILLISECONDS.toNanos(50);
  }

  /** Tries only these keepers. */
  public void ask(
      List<ServerId> keepers, Request request, long deadlineNanos, Consumer<Answer> answer) {
    // The keeper must time out first, so that it can report the reason.
    long timeoutMillis = NANOSECONDS.toMillis(Math.max(0, deadlineNanos - clock.nanos())) * 7 / 8;
    router.submit(
        new Route("the directory's copy", ServerRequestHandler.GROUP, new Roster(keepers)),
        new Request.Referral(request, timeoutMillis),
        deadlineNanos,
        reply -> answer.accept(reply.answer()));
  }
}
