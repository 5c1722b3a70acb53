package tessera.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.HistoryGaps;
import tessera.api.MultiBoardStep;
import tessera.api.PastRequest;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.StallDetector;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.Obstacle;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.runtime.Clock;

/**
 * Drives each request to an answer. It tries the local replica first, and then other members.
 *
 * <p>Failover belongs to this class: it replaces a member that stops answering. Retrying a board
 * that refuses belongs to the client, which backs off. Another member's refusal for load therefore
 * ends the request, and so does a second refusal of any kind from the other members.
 */
final class RequestForwarder {
  /** Beyond this many open requests, new ones are refused as overloaded. */
  static final int MAX_OPEN = 100_000;

  private static final int MAX_PEER_REFUSALS = 2;

  /** How long after its deadline an answer that {@link #isUsefulLate} is still awaited. */
  private static final long GRACE_NANOS = SECONDS.toNanos(10);

  private final ServerId self;
  private final LocalReplicaHandler replicas;
  private final OutstandingCalls calls;
  private final MonitoredServers monitoredServers;
  private final Zones zones;
  private final ClientSpreader spreader;
  private final CoordinatorRotation coordinators;
  private final ReadsFirst readsFirst;
  private final Clock clock;
  private final TimeoutQueue deadlines;
  private final Counter open;
  private final Counter timedOut;

  /**
   * The last reported sequencer of each group whose sequencer is not the preferred one. There is at
   * most one entry per board.
   */
  private final Map<GroupId, ServerId> movedSequencers = new HashMap<>();

  RequestForwarder(
      ServerId self,
      LocalReplicaHandler replicas,
      OutstandingCalls calls,
      MonitoredServers monitoredServers,
      Zones zones,
      Clock clock,
      TimeoutQueue deadlines,
      Metrics metrics) {
    this.self = self;
    this.replicas = replicas;
    this.calls = calls;
    this.monitoredServers = monitoredServers;
    this.zones = zones;
    this.spreader = new ClientSpreader(self, monitoredServers, zones);
    this.coordinators = new CoordinatorRotation(deadlines);
    this.readsFirst = new ReadsFirst(deadlines);
    this.clock = clock;
    this.deadlines = deadlines;
    this.open = metrics.counter("requests_open", "Requests that await their answer");
    this.timedOut = metrics.counter("requests_timed_out_total", "Requests that met their deadline");
  }

  void submit(
      Route route,
      @Nullable LocalRoute local,
      Request request,
      long deadlineNanos,
      FailureHandler failures,
      Consumer<Reply> reply) {
    open.increment();
    var forwarded = new ForwardedRequest(route, local, request, deadlineNanos, failures, reply);
    if (open.value() > MAX_OPEN) {
      forwarded.fail(RoutingRefusals.overloaded(self + " has too many requests open"));
    } else if (request instanceof Request.HistoryCopy copy && copy.isPacked()) {
      forwarded.onDone = readsFirst.onPage(route);
      readsFirst.afterReads(route.group(), forwarded::start);
    } else {
      if (request instanceof Request.History) {
        forwarded.onDone = readsFirst.onRead(route.group());
      }
      forwarded.start();
    }
  }

  int likelySequencerRank(Route route) {
    ServerId moved = movedSequencers.get(route.group());
    return moved == null ? 0 : Math.max(0, route.roster().rankOf(moved));
  }

  /**
   * Returns whether the attempt that is under way at the deadline may still finish. Its server is
   * late, or else the failure detector would have ended the attempt. That server does the work in
   * any case, and would be sent the same request again if its answer were dropped.
   */
  private static boolean isUsefulLate(Request request) {
    return request instanceof MultiBoardStep
        || (request instanceof Request.Referral referral
            && referral.request() instanceof Command.Locate);
  }

  /**
   * One request, with one attempt in progress at a time. Retrying an edit elsewhere is safe,
   * because a board applies it only once. The subtle part is which answer may be given when all
   * attempts fail.
   *
   * <p>It is also its own timeout, and the receiver of the local replica's answer. The usual
   * request therefore needs no other object.
   */
  private final class ForwardedRequest extends TimeoutQueue.Deadline
      implements Runnable, Consumer<Answer> {
    private final Route route;
    private final @Nullable LocalRoute local;
    private final FailureHandler failures;
    private final Request request;
    private final Consumer<Reply> reply;
    private final long deadlineNanos;
    private final @Nullable ServerId coordinator;
    private @Nullable RosterIterator candidates;
    private OutstandingCalls.@Nullable Call call;
    private @Nullable Runnable onDone;
    private boolean isLocalUntried;
    private boolean withLocalReplica;
    private boolean isPastDeadline;
    private boolean done;
    private int peerRefusals;
    private int goneAnswers;

    /** Whether the current call is a {@link #probe}, which cannot put the outcome in doubt. */
    private boolean isProbing;

    /** Whether an attempt that has ended may yet take effect. */
    private boolean inDoubt;

    /** The most informative failure so far. */
    private @Nullable Answer failure;

    ForwardedRequest(
        Route route,
        @Nullable LocalRoute local,
        Request request,
        long deadlineNanos,
        FailureHandler failures,
        Consumer<Reply> reply) {
      this.route = route;
      this.local = local;
      this.failures = failures;
      this.request = request;
      this.reply = reply;
      this.deadlineNanos = deadlineNanos;
      this.coordinator = coordinators.coordinatorFor(request);
    }

    void start() {
      deadlines.schedule(this, deadlineNanos);
      // A server whose own disk has stalled skips its local replica and asks the others.
      isLocalUntried =
          (local != null || route.roster().rankOf(self) >= 0 || isForFrozenReplica())
              && !monitoredServers.isDown(self);
      if (coordinator != null && !coordinator.equals(self)) {
        int rank = Math.max(0, route.roster().rankOf(coordinator));
        candidates = new RosterIterator(route.roster(), rank, self, monitoredServers);
        run();
      } else if (isLocalUntried && !(needsOrdering() && isShedding()) && !isForOtherSequencer()) {
        serveLocally();
      } else {
        run();
      }
    }

    /** A release waits to share another message's log entry, and a follower sends few of those. */
    private boolean isForOtherSequencer() {
      return request instanceof MultiBoardStep.Release
          && local != null
          && !local.replica().group().isSequencer();
    }

    /** A frozen replica is on no roster, but may have the only copy of confirmed edits. */
    private boolean isForFrozenReplica() {
      boolean mayBeStale =
          request instanceof Request.EraCheck
              || (request instanceof Request.Read read && read.atLeast().isPresent());
      if (!mayBeStale) {
        return false;
      }
      Group group = localGroup();
      return group != null && group.isFrozen();
    }

    /**
     * Returns whether the request must pass through the group's total order. A slow replica may be
     * seconds behind, and answers such a request only once it has caught up.
     */
    private boolean needsOrdering() {
      return request instanceof Request.Edit || request instanceof MultiBoardStep;
    }

    private boolean isShedding() {
      return monitoredServers.isSlow(self) && !spreader.usesSlowMembers(localGroup());
    }

    private boolean hasWaitedTooLong() {
      return StallDetector.hasWaitedTooLong(request, clock.wallMillis());
    }

    private void serveLocally() {
      if (hasWaitedTooLong()) {
        fail(StallDetector.REFUSAL);
        return;
      }
      isLocalUntried = false;
      withLocalReplica = true;
      if (local != null) {
        replicas.serve(local, request, this);
      } else {
        replicas.serve(route.group(), request, given -> accept(given.answer()));
      }
    }

    /** Takes the local replica's answer. */
    @Override
    public void accept(Answer answer) {
      onAnswer(self, answer, null);
    }

    private @Nullable Group localGroup() {
      return local != null ? local.replica().group() : replicas.group(route.group());
    }

    /** Makes the next attempt, waits until one can be made, or gives up. */
    @Override
    public void run() {
      if (done) {
        return;
      }
      if (isPastDeadline) {
        onDue();
        return;
      }
      if (candidates == null) {
        int donor = request instanceof Request.History ? readsFirst.rankOfDonor(route) : -1;
        int rank = donor >= 0 ? donor : zones.nearestTo(likelySequencerRank(route), route.roster());
        candidates = new RosterIterator(route.roster(), rank, self, monitoredServers);
        if (zones.isAnyFar()) {
          candidates.keepOrder();
        }
      }
      ServerId peer = isLocalUntried ? candidates.nextNotSlow() : candidates.next();
      boolean needsProbe = request instanceof Request.Edit && !seesMajority();
      while (peer != null
          && request instanceof Request.Edit
          && !replicas.mayTakeEdits(route.group(), peer)) {
        peer = isLocalUntried ? candidates.nextNotSlow() : candidates.next();
      }
      if (peer != null && needsProbe) {
        probe(peer);
      } else if (peer != null) {
        forwardTo(peer);
      } else if (isLocalUntried) {
        serveLocally();
      } else if (candidates.isOver()) {
        fail(
            failure != null
                ? failure
                : RoutingRefusals.noMajority(
                    self + " can reach none of " + route.roster().servers()));
      } else {
        monitoredServers.awaitVerdict(this);
      }
    }

    private boolean seesMajority() {
      int missing = route.roster().majority();
      for (ServerId server : route.roster().servers()) {
        if (missing > 0 && (server.equals(self) || monitoredServers.answeredRecently(server))) {
          missing--;
        }
      }
      return missing == 0 && !monitoredServers.missesMajorityOf(route.roster().servers());
    }

    /**
     * Sends a barrier to check that the peer reaches a majority, which this server does not. If the
     * peer were in our minority partition and stopped answering after it received the edit, a
     * definite "refused" would have become "unknown".
     */
    private void probe(ServerId peer) {
      isProbing = true;
      send(peer, new Request.Barrier(route.board()));
    }

    private void onProbed(ServerId peer, Answer answer) {
      isProbing = false;
      if (answer instanceof Answer.Reached) {
        forwardTo(peer);
        return;
      }
      if (failure == null && answer instanceof Answer.Refused) {
        failure = answer;
      }
      run();
    }

    private void forwardTo(ServerId peer) {
      if (hasWaitedTooLong()) {
        fail(StallDetector.REFUSAL);
      } else {
        send(peer, request);
      }
    }

    private void send(ServerId peer, Request sent) {
      long leftNanos = deadlineNanos - clock.nanos();
      call =
          calls.call(
              peer,
              route.group(),
              sent,
              leftNanos,
              remote -> onAnswer(peer, remote.answer(), remote.sooner()));
      if (call == null) {
        onAnswer(peer, RoutingRefusals.overloaded("too much is queued for " + peer), null);
      }
    }

    private void onAnswer(ServerId from, Answer answer, @Nullable ServerId sooner) {
      if (done) {
        return;
      }
      withLocalReplica = false;
      call = null;
      coordinators.onAnswer(
          request, answer, route.roster(), coordinator == null ? from : coordinator);
      if (isProbing) {
        onProbed(from, answer);
      } else if (answer instanceof Answer.Unknown) {
        inDoubt = true;
        run();
      } else if (inDoubt && Obstacle.in(answer) != null) {
        // That answer promises that nothing is held, which the earlier attempt may yet do.
        finish(new Answer.Unknown("an earlier request for its vote may yet be granted"), null);
      } else if (answer instanceof Answer.Refused refused) {
        onRefused(from, refused);
      } else if (answer instanceof Answer.Invalid invalid) {
        if (invalid.isGoneHere()) {
          // Another member may still have the history, since each keeps what its disk allows.
          goneAnswers++;
          failure = HistoryGaps.shorterOf(answer, failure);
          run();
        } else {
          fail(answer);
        }
      } else if (failure != null && asksForCopy() && answer instanceof Answer.Reached) {
        fail(failure); // The fence has passed, and the copy that was made at it was refused.
      } else if (from.equals(self)) {
        Group group = localGroup();
        finish(answer, group == null ? null : spreader.hintFor(request, group));
      } else {
        ServerId sequencer = sooner == null ? from : sooner;
        noteSequencer(sequencer);
        finish(answer, sequencer.sameHost(self) ? null : sequencer);
      }
    }

    private void onRefused(ServerId from, Answer.Refused refused) {
      // A member that a full disk has left behind reports no majority. Another names the cause.
      if (failure == null
          || (refused.reason() == Answer.Refused.Reason.OVERLOADED
              && (monitoredServers.hasFullDisk(from) || asksForCopy()))) {
        failure = refused;
      }
      if (refused.reason() == Answer.Refused.Reason.OUT_OF_ORDER
          || refused.equals(BoardRefusals.STILL_READING)) {
        fail(refused);
      } else if (!isRetriedByClient() || from.equals(self) || isExcused(from)) {
        // A local refusal may be about this server alone, such as a shortage of memory.
        run();
      } else if (refused.reason() == Answer.Refused.Reason.OVERLOADED
          || refused.reason() == Answer.Refused.Reason.IN_DOUBT) {
        fail(refused); // It carries the delay that the refusing server asked for.
      } else if (++peerRefusals < MAX_PEER_REFUSALS) {
        run();
      } else if (isLocalUntried) {
        serveLocally();
      } else {
        // The client's next attempt begins with the members that this one did not reach.
        noteSequencer(
            route.roster().server((route.roster().rankOf(from) + 1) % route.roster().size()));
        fail(failure);
      }
    }

    private boolean asksForCopy() {
      return request instanceof MultiBoardStep.Commit commit && commit.asksForCopy();
    }

    /** Edits and reads come in bulk. The fleet's other requests may try every member. */
    private boolean isRetriedByClient() {
      return request instanceof Request.Edit || request instanceof Request.Read;
    }

    /** Whether the member's own failure explains a refusal, which then says nothing of the rest. */
    private boolean isExcused(ServerId member) {
      return monitoredServers.isDown(member) || monitoredServers.hasFullDisk(member);
    }

    private void noteSequencer(ServerId sequencer) {
      if (sequencer.equals(route.roster().server(0))) {
        movedSequencers.remove(route.group());
      } else {
        movedSequencers.put(route.group(), sequencer);
      }
    }

    @Override
    protected void onDue() {
      if (!isPastDeadline && isUsefulLate(request) && (withLocalReplica || call != null)) {
        isPastDeadline = true;
        deadlines.schedule(this, clock.nanos() + GRACE_NANOS);
        return;
      }
      timedOut.increment();
      monitoredServers.stopAwaiting(this);
      inDoubt |= withLocalReplica || (call != null && !call.withdraw() && !isProbing);
      fail(RoutingRefusals.noMajority(route.board() + " did not answer in time"));
    }

    /**
     * Ends the request with a failure. "Refused" and "invalid" both promise that nothing happened,
     * so the answer is "unknown" if an attempt is still in doubt.
     */
    private void fail(Answer answer) {
      if (inDoubt
          && ((request instanceof Request.Referral referral && !referral.isQuestion())
              || (request instanceof CatalogRequest catalog && !catalog.onlyReads())
              || (request instanceof Request.Retention retention && retention.isChange()))) {
        finish(new Answer.Unknown("the outcome is not known: ask again"), null);
      } else if (inDoubt
          && (request instanceof Request.Edit
              || (request instanceof MultiBoardStep.Ask && BoardRefusals.saysOverloaded(answer)))) {
        finish(
            new Answer.Unknown(route.board() + " has not told the edit's outcome: send it again"),
            null);
      } else if ((request instanceof Request.History
              || request instanceof PastRequest
              || request instanceof CatalogRequest)
          && goneAnswers > 0
          && !answer.equals(BoardRefusals.STILL_READING)
          && !(answer instanceof Answer.Invalid invalid && !invalid.isGoneHere())
          && goneAnswers < route.roster().size()) {
        finish(RoutingRefusals.historyInDoubt(), null);
      } else {
        finish(answer, null);
      }
    }

    private void finish(Answer answer, @Nullable ServerId sooner) {
      done = true;
      cancel();
      open.add(-1);
      if (onDone != null) {
        onDone.run();
      }
      var pace = request instanceof Request.Edit ? monitoredServers.ownPace() : Reply.Pace.NORMAL;
      var last = new Reply(answer, sooner, pace);
      if (answer instanceof Answer.Refused
          || answer instanceof Answer.Unknown
          || (answer instanceof Answer.Invalid invalid && invalid.isGoneHere())) {
        failures.onFailed(route, request, deadlineNanos, last, reply);
      } else {
        reply.accept(last);
      }
    }
  }
}
