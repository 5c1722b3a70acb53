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
import org.jspecify.annotations.Nullable;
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
import tessera.group.ServerIdentity;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * Submits this server's changes to the directory, and lets callers wait for the mirror to catch up
 * with it.
 */
public final class DirectoryClient {
  /** Beyond this many requests that wait for the mirror, new ones are refused. */
  static final int MAX_CATCH_UPS = 50_000;

  private static final String CLUSTER_MARK = "@";
  private static final long CALL_NANOS = SECONDS.toNanos(5);

  /** For this long after it was found out of reach, the directory is presumed to be so still. */
  private static final long OUTAGE_NANOS = SECONDS.toNanos(5);

  private static final long LOOKUP_IN_OUTAGE_NANOS = MILLISECONDS.toNanos(750);

  /** If the mirror stays behind for this long, it switches to another source. */
  private static final long LAG_NANOS = MILLISECONDS.toNanos(500);

  /**
   * A request that waits until the mirror includes every edit that the directory had when the
   * request arrived.
   */
  private final class CatchUp {
    private final Runnable caughtUp;
    private final Consumer<Answer.Refused> failed;
    private final TimeoutQueue.Deadline deadline;
    private long seq = Long.MAX_VALUE;

    CatchUp(long deadlineNanos, Runnable caughtUp, Consumer<Answer.Refused> failed) {
      this.caughtUp = caughtUp;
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
      finishIfCaughtUp();
    }

    void finishIfCaughtUp() {
      if (mirror.seq() >= seq && !mirror.needsSnapshot() && end()) {
        caughtUp.run();
      }
    }

    private boolean end() {
      deadline.cancel();
      return catchUps.remove(this);
    }
  }

  private final Member self;
  private final ServerIdentity identity;
  private final DirectoryUplink uplink;
  private final DirectoryMirror mirror;
  private final TimeoutQueue deadlines;
  private final Clock clock;
  private final Counter requests;
  private final MirrorSubscriber mirrorSubscriber;
  private final Clock.Timer lagTimer;
  private final Set<CatchUp> catchUps = new LinkedHashSet<>();
  private final TreeSet<Long> openEdits = new TreeSet<>();
  private long lastEdit;
  private boolean barrierUnderWay;

  /** The last barrier's refusal, if it found no majority. */
  private Answer.@Nullable Refused outage;

  private long outageNanos;

  public DirectoryClient(
      Member self,
      ServerIdentity identity,
      MirrorSubscriber mirrorSubscriber,
      DirectoryUplink uplink,
      DirectoryMirror mirror,
      TimeoutQueue deadlines,
      Clock clock,
      Metrics metrics) {
    this.self = self;
    this.identity = identity;
    this.uplink = uplink;
    this.mirror = mirror;
    this.deadlines = deadlines;
    this.clock = clock;
    this.requests =
        metrics.counter("directory_requests_total", "Edits and barriers sent to the directory.");
    this.mirrorSubscriber = mirrorSubscriber;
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
    var edit =
        new Request.Edit(
            self.server().name(),
            Long.toHexString(self.incarnation()) + clusterSuffix(),
            n,
            clock.wallMillis(),
            openEdits.first() - 1,
            List.of(new Request.Part(DirectoryApp.NAME, change.toJson())));
    uplink.submit(
        edit,
        deadlineNanos,
        outcome -> {
          openEdits.remove(n);
          answer.accept(outcome);
        });
  }

  /**
   * Refuses a change that was made under another cluster id. It may have waited in any queue while
   * its servers were adopted, and would bring this directory an era or a deletion of another.
   */
  public @Nullable Answer refusalOf(Request request) {
    return request instanceof Request.Edit edit
            && edit.client().contains(CLUSTER_MARK)
            && !edit.client().endsWith(clusterSuffix())
        ? RoutingRefusals.catchingUp("the change was meant for another directory")
        : null;
  }

  /** It is empty for a server that has yet to learn its cluster, and then matches any. */
  private String clusterSuffix() {
    return identity.cluster() == 0 ? "" : CLUSTER_MARK + Long.toHexString(identity.cluster());
  }

  /** Notes where the directory is said to be, in an era that the mirror has yet to reach. */
  public void onMovedTo(List<ServerId> servers) {
    mirrorSubscriber.onMovedTo(servers);
  }

  /**
   * Runs {@code caughtUp} once the mirror includes every change confirmed before this call, or else
   * calls {@code failed} by the deadline. Only after catching up may a caller conclude that an
   * entry missing from the mirror does not exist.
   */
  public void catchUp(long deadlineNanos, Runnable caughtUp, Consumer<Answer.Refused> failed) {
    if (catchUps.size() >= MAX_CATCH_UPS) {
      failed.accept(RoutingRefusals.overloaded("too many requests wait for the directory"));
      return;
    }
    catchUps.add(new CatchUp(deadlineNanos, caughtUp, failed));
    startBarrier();
  }

  /**
   * Works like {@link #catchUp}, but soon gives up on a directory that was just out of reach, so
   * that the client can try another server.
   */
  void catchUpForLookup(long deadlineNanos, Runnable caughtUp, Consumer<Answer.Refused> failed) {
    Answer.Refused known = clock.nanos() - outageNanos < OUTAGE_NANOS ? outage : null;
    if (known == null) {
      catchUp(deadlineNanos, caughtUp, failed);
    } else {
      long soonNanos = Math.min(deadlineNanos, clock.nanos() + LOOKUP_IN_OUTAGE_NANOS);
      catchUp(soonNanos, caughtUp, unused -> failed.accept(known));
    }
  }

  /**
   * Runs the action once the mirror has reached the {@code seq} of this outcome. It runs at once if
   * the outcome has no {@code seq}, and after a few seconds at the latest.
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

  /**
   * Returns the directory's {@code seq} in a confirmation or rejection, or 0 for any other answer.
   */
  public static long seqOf(Answer outcome) {
    if (outcome instanceof Answer.Confirmed confirmed) {
      return requireNonNull(confirmed.seqs().get(DirectoryApp.NAME));
    }
    return outcome instanceof Answer.Rejected rejected ? rejected.seq() : 0;
  }

  /**
   * Sends one barrier for all waiting requests. Requests that arrive after it was sent must wait
   * for the next.
   */
  private void startBarrier() {
    if (barrierUnderWay) {
      return;
    }
    List<CatchUp> served =
        catchUps.stream().filter(waiting -> waiting.seq == Long.MAX_VALUE).toList();
    if (!served.isEmpty()) {
      barrierUnderWay = true;
      long mirroredSeq = mirror.seq();
      requests.increment();
      uplink.submit(
          new Request.Barrier(DirectoryApp.NAME),
          clock.nanos() + CALL_NANOS,
          answer -> onBarrier(served, mirroredSeq, answer));
    }
  }

  private void onBarrier(List<CatchUp> served, long mirroredSeq, Answer answer) {
    if (answer instanceof Answer.Reached reached && reached.seq() < mirroredSeq) {
      mirror.onDirectoryBehind();
    }
    boolean lacksMajority =
        answer instanceof Answer.Refused refused
            && refused.reason() == Answer.Refused.Reason.NO_MAJORITY;
    outage = lacksMajority ? outOfReach(answer) : null;
    outageNanos = clock.nanos();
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
      new ArrayList<>(catchUps).forEach(CatchUp::finishIfCaughtUp);
    }
  }

  /**
   * Converts a failed call to the directory into a refusal for the client whose request needed it.
   */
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
