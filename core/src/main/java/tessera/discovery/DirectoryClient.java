package tessera.discovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.base.Counter;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.group.api.Roster;
import tessera.liveness.Liveness;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/** This server as a client of the directory: it edits it, and catches up with it. */
public final class DirectoryClient {
  /** Beyond this many requests that wait for the mirror, new ones are refused. */
  static final int MAX_CATCH_UPS = 50_000;

  private static final long CALL_NANOS = SECONDS.toNanos(5);

  /** A mirror that stays behind for this long is given another source. */
  private static final long LAG_NANOS = MILLISECONDS.toNanos(500);

  /** A request that waits for the mirror to show all that the directory did when it arrived. */
  private final class CatchUp {
    private final Runnable level;
    private final Consumer<Answer.Refused> failed;
    private final TimeoutQueue.Deadline deadline;
    private long seq = Long.MAX_VALUE;

    CatchUp(long deadlineNanos, Runnable level, Consumer<Answer.Refused> failed) {
      this.level = level;
      this.failed = failed;
      this.deadline =
          deadlines.at(
              deadlineNanos,
              () -> fail(RoutingRefusals.catchingUp("the directory did not answer in time")));
    }

    void fail(Answer.Refused refused) {
      if (end()) {
        failed.accept(refused);
      }
    }

    void await(long wanted) {
      seq = wanted;
      if (mirror.seq() < wanted) {
        lagTimer.setWithin(LAG_NANOS);
      }
      finishIfLevel();
    }

    void finishIfLevel() {
      if (mirror.seq() >= seq && !mirror.needsSnapshot() && end()) {
        level.run();
      }
    }

    private boolean end() {
      deadline.cancel();
      return catchUps.remove(this);
    }
  }

  private final Member self;
  private final MirrorSubscriber mirrorSubscriber;
  private final Router router;
  private final DirectoryMirror mirror;
  private final Liveness liveness;
  private final TimeoutQueue deadlines;
  private final Clock clock;
  private final Counter requests;
  private final Clock.Timer lagTimer;
  private final Set<CatchUp> catchUps = new LinkedHashSet<>();
  private final TreeSet<Long> openEdits = new TreeSet<>();
  private long lastEdit;
  private boolean barrierUnderWay;

  public DirectoryClient(
      Member self,
      MirrorSubscriber mirrorSubscriber,
      Router router,
      DirectoryMirror mirror,
      Liveness liveness,
      TimeoutQueue deadlines,
      Clock clock,
      Metrics metrics) {
    this.self = self;
    this.mirrorSubscriber = mirrorSubscriber;
    this.router = router;
    this.mirror = mirror;
    this.liveness = liveness;
    this.deadlines = deadlines;
    this.clock = clock;
    this.requests =
        metrics.counter("directory_requests_total", "Edits and barriers sent to the directory.");
    this.lagTimer = clock.timer(mirrorSubscriber::onLagging);
    mirror.addListener(
        new DirectoryMirror.Listener() {
          @Override
          public void onAdvanced(Event event) {
            lagTimer.cancel();
            finishCatchUps();
          }
        });
  }

  public void submit(DirectoryChange change, Consumer<Answer> answer) {
    submit(change, clock.nanos() + CALL_NANOS, answer);
  }

  public void submit(DirectoryChange change, long deadlineNanos, Consumer<Answer> answer) {
    requests.increment();
    long n = ++lastEdit;
    openEdits.add(n);
    Route route = mirrorSubscriber.route();
    var edit =
        new Request.Edit(
            self.server().name(),
            Long.toHexString(self.incarnation()),
            n,
            latestWallMillis(route.roster()),
            openEdits.first() - 1,
            List.of(new Request.Part(route.board(), change.toJson())));
    router.submit(
        route,
        edit,
        deadlineNanos,
        reply -> {
          openEdits.remove(n);
          answer.accept(reply.answer());
        });
  }

  /** A server whose clock is slow must still be able to register, and not be told "expired". */
  private long latestWallMillis(Roster roster) {
    long millis = clock.wallMillis();
    for (ServerId seed : roster.servers()) {
      millis = Math.max(millis, liveness.wallMillis(seed).orElse(0));
    }
    return millis;
  }

  /**
   * Runs {@code level} once the mirror shows every change confirmed before this call, or else
   * {@code failed}, by the deadline. Only then does what the mirror lacks not exist.
   */
  public void catchUp(long deadlineNanos, Runnable level, Consumer<Answer.Refused> failed) {
    if (catchUps.size() >= MAX_CATCH_UPS) {
      failed.accept(RoutingRefusals.overloaded("too many requests wait for the directory"));
      return;
    }
    catchUps.add(new CatchUp(deadlineNanos, level, failed));
    startBarrier();
  }

  /**
   * Runs the action once the mirror shows what the directory did when it gave this outcome; at once
   * if there is no such moment, and after a few seconds in any case.
   */
  public void afterMirroring(Answer outcome, Runnable action) {
    if (catchUps.size() >= MAX_CATCH_UPS) {
      action.run();
      return;
    }
    var waiting = new CatchUp(clock.nanos() + CALL_NANOS, action, unused -> action.run());
    catchUps.add(waiting);
    waiting.await(seqOf(outcome));
  }

  /** How far the directory had come when it gave an outcome; 0 for any other answer. */
  public static long seqOf(Answer outcome) {
    if (outcome instanceof Answer.Confirmed confirmed) {
      return requireNonNull(confirmed.seqs().get(DirectoryApp.NAME));
    }
    return outcome instanceof Answer.Rejected rejected ? rejected.seq() : 0;
  }

  /** One barrier serves all who came before it was sent, and nobody who came after. */
  private void startBarrier() {
    if (barrierUnderWay) {
      return;
    }
    List<CatchUp> served =
        catchUps.stream().filter(waiting -> waiting.seq == Long.MAX_VALUE).toList();
    if (!served.isEmpty()) {
      barrierUnderWay = true;
      requests.increment();
      Route route = mirrorSubscriber.route();
      router.submit(
          route,
          new Request.Barrier(route.board()),
          clock.nanos() + CALL_NANOS,
          reply -> onBarrier(served, reply.answer()));
    }
  }

  private void onBarrier(List<CatchUp> served, Answer answer) {
    for (CatchUp waiting : served) {
      if (answer instanceof Answer.Reached reached) {
        waiting.await(reached.seq());
      } else {
        waiting.fail(outOfReach(answer));
      }
    }
    barrierUnderWay = false;
    startBarrier();
  }

  private void finishCatchUps() {
    if (!catchUps.isEmpty()) {
      new ArrayList<>(catchUps).forEach(CatchUp::finishIfLevel);
    }
  }

  /** Puts a failed call to the directory in words for the client on whose behalf it was made. */
  public Answer.Refused outOfReach(Answer answer) {
    if (mirror.directory().cluster() == 0) {
      return RoutingRefusals.catchingUp(
          self.server()
              + " has not heard from the directory: is the cluster founded (tessera init), and are most seeds up?");
    }
    return answer instanceof Answer.Refused refused
        ? new Answer.Refused(
            refused.reason(),
            "the directory cannot be used: " + refused.message(),
            refused.retryAfterMillis())
        : RoutingRefusals.noMajority("the directory cannot be used at the moment");
  }
}
