package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.ServerRequestHandler;
import tessera.runtime.Clock;

/** Has a keeper serve what this server can't, for want of the whole directory. */
public final class DirectoryForwarder {
  /** Each is monitored while it is asked, so a refusal is taken to only so many others. */
  private static final int SECOND_OPINIONS = 6;

  private final MirrorSubscriber mirrorSubscriber;
  private final Router router;
  private final Clock clock;
  private final Counter referred;

  public DirectoryForwarder(
      MirrorSubscriber mirrorSubscriber, Router router, Clock clock, Metrics metrics) {
    this.mirrorSubscriber = mirrorSubscriber;
    this.router = router;
    this.clock = clock;
    this.referred = metrics.counter("referrals_total", "Requests and questions taken to a keeper.");
  }

  /**
   * Answers once, by the deadline. The keeper that feeds this server is asked first, since it is
   * known to be alive without a round trip to find out.
   */
  public void refer(Request request, long deadlineNanos, Consumer<Answer> answer) {
    referred.increment();
    List<ServerId> feeder = mirrorSubscriber.feeders();
    ask(
        feeder,
        request,
        deadlineNanos,
        first -> {
          if (first instanceof Answer.Refused && hasTimeUntil(deadlineNanos)) {
            List<ServerId> others =
                mirrorSubscriber.keepers().stream()
                    .filter(keeper -> !feeder.contains(keeper))
                    .limit(SECOND_OPINIONS)
                    .toList();
            ask(others, request, deadlineNanos, answer);
          } else {
            answer.accept(first);
          }
        });
  }

  /** Asks that this server's excerpt show these groups. If it does not soon, ask again. */
  public void follow(ServerId self, List<Integer> groups, long deadlineNanos) {
    ask(mirrorSubscriber.feeders(), new Command.Follow(self, groups), deadlineNanos, unused -> {});
  }

  /** A deadline may be met a little early, and a request that has met it must not start again. */
  private boolean hasTimeUntil(long deadlineNanos) {
    return deadlineNanos - clock.nanos() > MILLISECONDS.toNanos(50);
  }

  private void ask(
      List<ServerId> keepers, Request request, long deadlineNanos, Consumer<Answer> answer) {
    // The keeper must give up, and say why, before this server gives up on it.
    long timeoutMillis = NANOSECONDS.toMillis(Math.max(0, deadlineNanos - clock.nanos())) * 7 / 8;
    router.submit(
        new Route("the directory's copy", ServerRequestHandler.GROUP, new Roster(keepers)),
        new Request.Referral(request, timeoutMillis),
        deadlineNanos,
        reply -> answer.accept(reply.answer()));
  }
}
