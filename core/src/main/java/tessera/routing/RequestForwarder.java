package tessera.routing;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.StallDetector;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.runtime.Clock;

/** Sees requests through: to the local replica first, then round the roster. */
final class RequestForwarder {
  /** Beyond this many open requests, new ones are refused as overloaded. */
  static final int MAX_OPEN = 100_000;

  private final ServerId self;
  private final LocalReplicaHandler replicas;
  private final OutstandingCalls calls;
  private final MonitoredServers monitoredServers;
  private final Clock clock;
  private final TimeoutQueue deadlines;
  private final Counter open;
  private final Counter timedOut;

  /** Where a group's token was last said to be, if not at home. At most one entry a board. */
  private final Map<GroupId, ServerId> strayTokens = new HashMap<>();

  RequestForwarder(
      ServerId self,
      LocalReplicaHandler replicas,
      OutstandingCalls calls,
      MonitoredServers monitoredServers,
      Clock clock,
      TimeoutQueue deadlines,
      Metrics metrics) {
    this.self = self;
    this.replicas = replicas;
    this.calls = calls;
    this.monitoredServers = monitoredServers;
    this.clock = clock;
    this.deadlines = deadlines;
    this.open = metrics.counter("requests_open", "Requests that await their answer");
    this.timedOut = metrics.counter("requests_timed_out_total", "Requests that met their deadline");
  }

  void submit(Route route, Request request, long deadlineNanos, Consumer<Reply> reply) {
    if (open.value() >= MAX_OPEN) {
      reply.accept(
          new Reply(RoutingRefusals.overloaded(self + " has too many requests open"), null));
      return;
    }
    open.increment();
    new ForwardedRequest(route, request, deadlineNanos, reply).start();
  }

  int likelySequencerRank(Route route) {
    ServerId stray = strayTokens.get(route.group());
    return stray == null ? 0 : Math.max(0, route.roster().rankOf(stray));
  }

  /**
   * One request, with one attempt under way at a time. Trying an edit again elsewhere is safe,
   * because a board applies it once; what needs care is what may be said when all attempts fail.
   */
  private final class ForwardedRequest implements Runnable {
    private final Route route;
    private final Request request;
    private final Consumer<Reply> reply;
    private final TimeoutQueue.Deadline deadline;
    private @Nullable RosterIterator round;
    private OutstandingCalls.@Nullable Call call;
    private boolean isLocalUntried;
    private boolean withLocalReplica;
    private boolean done;

    /** Whether the call under way is a {@link #probe}, which leaves no doubt however it ends. */
    private boolean isProbing;

    /** Whether an attempt that has ended may yet take effect. */
    private boolean inDoubt;

    /** The most telling of the failures so far. */
    private @Nullable Answer failure;

    ForwardedRequest(Route route, Request request, long deadlineNanos, Consumer<Reply> reply) {
      this.route = route;
      this.request = request;
      this.reply = reply;
      this.deadline = deadlines.at(deadlineNanos, this::onDeadline);
    }

    void start() {
      // A server whose own disk has stalled does better to ask the others.
      isLocalUntried = route.roster().rankOf(self) >= 0 && !monitoredServers.isDown(self);
      if (isLocalUntried && !(monitoredServers.isSlow(self) && needsTheOrder())) {
        serveLocally();
      } else {
        run();
      }
    }

    /** A slow replica may be seconds behind, and answers these only when it has caught up. */
    private boolean needsTheOrder() {
      return request instanceof Request.Edit || request instanceof MultiBoardStep;
    }

    private boolean hasWaitedTooLong() {
      return request instanceof Request.Edit edit
          && StallDetector.hasWaitedTooLong(edit, clock.wallMillis());
    }

    private void serveLocally() {
      if (hasWaitedTooLong()) {
        fail(StallDetector.REFUSAL);
        return;
      }
      isLocalUntried = false;
      withLocalReplica = true;
      replicas.serve(route.group(), request, local -> onReply(self, local));
    }

    /** Makes the next attempt, waits until one can be made, or gives up. */
    @Override
    public void run() {
      if (done) {
        return;
      }
      if (round == null) {
        round =
            new RosterIterator(route.roster(), likelySequencerRank(route), self, monitoredServers);
      }
      ServerId peer = isLocalUntried ? round.nextBrisk() : round.next();
      while (peer != null
          && request instanceof Request.Edit
          && !replicas.mayTakeEdits(route.group(), peer)) {
        peer = isLocalUntried ? round.nextBrisk() : round.next();
      }
      if (peer != null && request instanceof Request.Edit && !seesMajority()) {
        probe(peer);
      } else if (peer != null) {
        forwardTo(peer);
      } else if (isLocalUntried) {
        serveLocally();
      } else if (round.isOver()) {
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
      int alive = 0;
      for (ServerId server : route.roster().servers()) {
        if (server.equals(self) || monitoredServers.isAlive(server)) {
          alive++;
        }
      }
      return alive > route.roster().size() / 2;
    }

    /**
     * Has the peer show, by a barrier, that it reaches a majority which this server does not. Were
     * it cut off with us, and fell silent with the edit in its hands, a sure "refused" would have
     * become an "unknown".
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
      call = calls.call(peer, route.group(), sent, remote -> onReply(peer, remote));
      if (call == null) {
        onReply(
            peer, new Reply(RoutingRefusals.overloaded("too much is queued for " + peer), null));
      }
    }

    private void onReply(ServerId from, Reply given) {
      if (done) {
        return;
      }
      withLocalReplica = false;
      call = null;
      Answer answer = given.answer();
      if (isProbing) {
        onProbed(from, answer);
      } else if (answer instanceof Answer.Unknown) {
        inDoubt = true;
        run();
      } else if (answer instanceof Answer.Refused) {
        failure = failure == null ? answer : failure;
        run();
      } else if (answer instanceof Answer.Invalid invalid) {
        if (invalid.reason() == Answer.Invalid.Reason.GONE) {
          // Each member keeps as much history as its own disk allows.
          failure = answer;
          run();
        } else {
          fail(answer);
        }
      } else if (from.equals(self)) {
        finish(given);
      } else {
        ServerId sequencer = given.sooner() == null ? from : given.sooner();
        noteSequencer(sequencer);
        finish(new Reply(answer, sequencer.equals(self) ? null : sequencer));
      }
    }

    private void noteSequencer(ServerId sequencer) {
      if (sequencer.equals(route.roster().server(0))) {
        strayTokens.remove(route.group());
      } else {
        strayTokens.put(route.group(), sequencer);
      }
    }

    private void onDeadline() {
      timedOut.increment();
      monitoredServers.stopAwaiting(this);
      inDoubt |= withLocalReplica || (call != null && !call.withdraw() && !isProbing);
      fail(RoutingRefusals.noMajority(route.board() + " did not answer in time"));
    }

    /** Refused and invalid both promise that nothing happened, so doubt outranks them. */
    private void fail(Answer answer) {
      if (inDoubt && request instanceof Request.Referral referral && !referral.isQuestion()) {
        finish(new Reply(new Answer.Unknown("the outcome is not known: ask again"), null));
        return;
      }
      boolean unknown = inDoubt && request instanceof Request.Edit;
      finish(
          new Reply(
              unknown
                  ? new Answer.Unknown(
                      route.board() + " has not told the edit's outcome: send it again")
                  : answer,
              null));
    }

    private void finish(Reply last) {
      done = true;
      deadline.cancel();
      open.add(-1);
      reply.accept(last);
    }
  }
}
