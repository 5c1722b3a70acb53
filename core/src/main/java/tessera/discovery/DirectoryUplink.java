package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.api.Siblings;
import tessera.api.StallDetector;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.liveness.Liveness;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Backoff;
import tessera.runtime.Clock;

/**
 * Carries edits and barriers up the {@link KeeperTree} to the directory, both this server's own and
 * its children's. One batch is in flight at a time, and all its barriers are merged into one. The
 * directory's members therefore receive at most one batch from each root, however large the fleet
 * is, and a slow directory is sent less.
 *
 * <p>An edit keeps its id all the way, so it is applied once whichever parents it passes. Only the
 * server at which a request began tries it again.
 */
public final class DirectoryUplink {
  private static final int MAX_QUEUED = 4_096;
  private static final int MAX_BATCH = 32;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** The shortest time from the start of one batch to the start of the next. */
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(500);
  private static final long BATCH_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** After this long without a failure, the best uplink is used again. */
  private static final long FAILBACK_NANOS = SECONDS.toNanos(10);

  /** How many parents a request is offered to. */
  private static final int ATTEMPTS = 4;

  private final class Pending {
    final Request request;
    final Consumer<Answer> answer;
    final TimeoutQueue.Deadline deadline;
    int attemptsLeft;
    boolean isInFlight;
    boolean inDoubt;
    boolean done;

    Pending(Request request, long deadlineNanos, int attempts, Consumer<Answer> answer) {
      this.request = request;
      this.answer = answer;
      this.attemptsLeft = attempts;
      this.deadline =
          deadlines.at(
              deadlineNanos,
              () -> finish(RoutingRefusals.noMajority("the directory did not answer in time")));
    }

    void onAnswer(Answer given, boolean mayRetry) {
      isInFlight = false;
      inDoubt |= given instanceof Answer.Unknown;
      if (!done && isFailure(given) && mayRetry && --attemptsLeft > 0) {
        queue.add(this);
      } else {
        finish(given);
      }
    }

    /**
     * "Refused" and "invalid" promise that nothing happened, which an earlier attempt may belie.
     */
    void finish(Answer last) {
      if (done) {
        return;
      }
      done = true;
      deadline.cancel();
      queue.remove(this);
      boolean isUnknown =
          request instanceof Request.Edit
              && (inDoubt || isInFlight)
              && DirectoryClient.seqOf(last) == 0;
      answer.accept(
          isUnknown
              ? new Answer.Unknown("the directory has not told the outcome: ask again")
              : last);
    }
  }

  private final Siblings<DirectoryUplink> lanes;
  private final MirrorSubscriber mirrorSubscriber;
  private final Router router;
  private final Liveness liveness;
  private final TimeoutQueue deadlines;
  private final Clock clock;
  private final Clock.Timer sender;
  private final Backoff backoff;
  private final RandomGenerator random;
  private final Set<Pending> queue = new LinkedHashSet<>();

  /** How many requests of the batch in flight have no answer yet. */
  private int unanswered;

  private boolean hasBatchFailed;
  private long nextBatchNanos;
  private int failures;
  private long failedNanos;

  public DirectoryUplink(
      Siblings<DirectoryUplink> lanes,
      MirrorSubscriber mirrorSubscriber,
      Router router,
      Liveness liveness,
      TimeoutQueue deadlines,
      Clock clock,
      RandomGenerator random) {
    this.mirrorSubscriber = mirrorSubscriber;
    this.lanes = lanes;
    this.router = router;
    this.liveness = liveness;
    this.deadlines = deadlines;
    this.clock = clock;
    this.sender = clock.timer(this::sendBatch);
    this.backoff = new Backoff(INTERVAL_NANOS, MAX_PAUSE_NANOS);
    this.random = random;
  }

  /**
   * Submits one of this server's own requests, and answers exactly once, by the deadline. All lanes
   * share the batches of lane 0.
   */
  void submit(Request request, long deadlineNanos, Consumer<Answer> answer) {
    long timeoutNanos = deadlineNanos - clock.nanos(); // Each lane has its own clock.
    Consumer<Answer> back = lanes.callbackFrom(0, answer);
    lanes.tell(
        0, first -> first.enqueue(request, first.clock.nanos() + timeoutNanos, ATTEMPTS, back));
  }

  /** Passes a child's batch on. The answer also allows the child to send its next batch. */
  public void relay(Request.Batch batch, long deadlineNanos, Consumer<Answer> answer) {
    var answers = new TreeMap<Integer, Answer>();
    for (int i = 0; i < batch.requests().size(); i++) {
      int index = i;
      enqueue(
          batch.requests().get(i),
          deadlineNanos,
          1,
          given -> {
            answers.put(index, given);
            if (answers.size() == batch.requests().size()) {
              answer.accept(new Answer.Batch(List.copyOf(answers.values())));
            }
          });
    }
  }

  private void enqueue(Request request, long deadlineNanos, int attempts, Consumer<Answer> answer) {
    if (queue.size() >= MAX_QUEUED) {
      answer.accept(RoutingRefusals.overloaded("too many requests wait for the directory"));
    } else {
      queue.add(new Pending(stampedHere(request), deadlineNanos, attempts, answer));
      schedule();
    }
  }

  /**
   * Notes when an edit reached this server. The root stamps it anew, so the directory cannot tell
   * its age, and each server on the way must drop an edit that it has held through a long stall.
   */
  private Request stampedHere(Request request) {
    return request instanceof Request.Edit edit
        ? new Request.Edit(
            edit.subject(),
            edit.client(),
            edit.n(),
            clock.wallMillis(),
            edit.settled(),
            edit.parts(),
            /* follows= */ 0,
            /* retries= */ List.of(),
            /* isStampedHere= */ true,
            /* isUndated= */ false,
            /* sentIn= */ null)
        : request;
  }

  private void schedule() {
    if (unanswered == 0 && !queue.isEmpty()) {
      sender.setAfter(Math.max(0, nextBatchNanos - clock.nanos()));
    }
  }

  private void sendBatch() {
    Map<Request, List<Pending>> batch = takeBatch();
    sender.cancel(); // The caller of a dropped edit may have submitted another.
    if (batch.isEmpty()) {
      return;
    }
    unanswered = batch.size();
    hasBatchFailed = false;
    nextBatchNanos = clock.nanos() + INTERVAL_NANOS;
    failures = clock.nanos() - failedNanos > FAILBACK_NANOS ? 0 : failures;
    List<Route> uplinks = mirrorSubscriber.uplinks();
    Route uplink = uplinks.get(Math.floorMod(failures, uplinks.size()));
    if (uplink.group().equals(DirectoryApp.GROUP)) {
      batch.forEach((request, waiting) -> sendToDirectory(uplink, request, waiting));
    } else {
      sendToParent(uplink, batch);
    }
  }

  /** Takes the oldest requests from the queue. Barriers are equal, so they share one entry. */
  private Map<Request, List<Pending>> takeBatch() {
    var batch = new LinkedHashMap<Request, List<Pending>>();
    int bytes = 0;
    while (!queue.isEmpty() && batch.size() < MAX_BATCH && bytes < MAX_BATCH_BYTES) {
      Pending next = queue.iterator().next();
      queue.remove(next);
      if (StallDetector.hasWaitedTooLong(next.request, clock.wallMillis())) {
        next.finish(RoutingRefusals.catchingUp("this server was stalled"));
        continue;
      }
      next.isInFlight = true;
      batch.computeIfAbsent(next.request, unused -> new ArrayList<>(1)).add(next);
      bytes += next.request instanceof Request.Edit edit ? sizeOf(edit) : 0;
    }
    return batch;
  }

  private static int sizeOf(Request.Edit edit) {
    return edit.parts().stream().mapToInt(part -> part.opsJson().length).sum();
  }

  private void sendToDirectory(Route route, Request request, List<Pending> waiting) {
    router.submit(
        route,
        request instanceof Request.Edit edit ? stamped(edit, route) : request,
        clock.nanos() + BATCH_TIMEOUT_NANOS,
        reply -> onAnswer(waiting, reply.answer(), reply.answer() instanceof Answer.Unknown));
  }

  /**
   * Stamps an edit with the latest wall-clock time among this server and the directory's members.
   * Otherwise a server with a slow clock could not register, because its edits would have expired.
   */
  private Request.Edit stamped(Request.Edit edit, Route route) {
    long millis = clock.wallMillis();
    for (ServerId member : route.roster().servers()) {
      millis = Math.max(millis, liveness.wallMillis(member).orElse(0));
    }
    return new Request.Edit(
        edit.subject(), edit.client(), edit.n(), millis, edit.settled(), edit.parts());
  }

  private void sendToParent(Route parent, Map<Request, List<Pending>> batch) {
    List<List<Pending>> waiting = List.copyOf(batch.values());
    // The parent must time out first, so that it can tell which requests it never sent.
    long timeoutMillis = NANOSECONDS.toMillis(BATCH_TIMEOUT_NANOS) * 7 / 8;
    router.submit(
        parent,
        new Request.Referral(new Request.Batch(List.copyOf(batch.keySet())), timeoutMillis),
        clock.nanos() + BATCH_TIMEOUT_NANOS,
        reply -> {
          for (int i = 0; i < waiting.size(); i++) {
            onAnswer(waiting.get(i), answerAt(i, reply.answer()), true);
          }
        });
  }

  private static Answer answerAt(int index, Answer whole) {
    if (whole instanceof Answer.Batch batch && index < batch.answers().size()) {
      return batch.answers().get(index);
    }
    return isFailure(whole) ? whole : new Answer.Unknown("the parent's answer is incomplete");
  }

  private void onAnswer(List<Pending> waiting, Answer answer, boolean mayRetry) {
    hasBatchFailed |= isFailure(answer);
    waiting.forEach(pending -> pending.onAnswer(answer, mayRetry));
    if (--unanswered > 0) {
      return;
    }
    if (hasBatchFailed) {
      failures++;
      failedNanos = clock.nanos();
      nextBatchNanos = Math.max(nextBatchNanos, clock.nanos() + backoff.nextWithJitter(random));
    } else {
      backoff.reset();
    }
    schedule();
  }

  private static boolean isFailure(Answer answer) {
    return answer instanceof Answer.Refused || answer instanceof Answer.Unknown;
  }
}
