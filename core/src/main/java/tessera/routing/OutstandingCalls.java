package tessera.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.base.WaitTracer;
import tessera.group.api.GroupId;
import tessera.liveness.Liveness;

/** The requests that this server has forwarded and that have not yet been answered. */
final class OutstandingCalls {
  /**
   * How long a keeper may be suspected before a survey of the fleet is given up. Going through tens
   * of thousands of boards can hold up its heartbeats, just before it answers.
   */
  private static final long SURVEY_GRACE_NANOS = SECONDS.toNanos(2);

  /** One forwarded request. */
  final class Call {
    private final ServerId peer;
    private final long number;
    private final RpcStream.QueuedMessage queued;
    private final Consumer<Reply> reply;
    private boolean isMonitoring;
    private boolean isForCut;
    private boolean surveysFleet;
    private TimeoutQueue.@Nullable Deadline grace;

    private Call(
        ServerId peer, long number, RpcStream.QueuedMessage queued, Consumer<Reply> reply) {
      this.peer = peer;
      this.number = number;
      this.queued = queued;
      this.reply = reply;
    }

    /**
     * Stops waiting for the answer.
     *
     * @return true if the request was never sent, and now never will be
     */
    boolean withdraw() {
      close(peer, number);
      return queued.withdraw();
    }

    private void fail() {
      String message = peer + " stopped answering";
      Answer answer =
          withdraw() ? RoutingRefusals.noMajority(message) : new Answer.Unknown(message);
      reply.accept(new Reply(answer, null));
    }

    private void failUnlessPeerReturns() {
      cancelGrace();
      grace =
          deadlines.after(
              SURVEY_GRACE_NANOS,
              () -> {
                if (liveness.verdict(peer) != Liveness.Verdict.ALIVE) {
                  fail();
                }
              });
    }

    private void cancelGrace() {
      if (grace != null) {
        grace.cancel();
      }
    }
  }

  private final RpcStreams rpcStreams;
  private final Liveness liveness;
  private final TimeoutQueue deadlines;
  private final Counter forwarded;
  private final WaitTracer waits;
  private final Map<ServerId, Map<Long, Call>> open = new HashMap<>();
  private long lastNumber;

  OutstandingCalls(
      RpcStreams rpcStreams, Liveness liveness, TimeoutQueue deadlines, Metrics metrics) {
    this.rpcStreams = rpcStreams;
    this.liveness = liveness;
    this.deadlines = deadlines;
    this.waits = metrics.waits();
    this.forwarded =
        metrics.counter("requests_forwarded_total", "Requests sent on to another server");
  }

  /**
   * Forwards a request, or returns null if the queue to that peer is full. The reply comes after
   * this call. The peer does not serve a request that reaches it after {@code leftNanos}.
   */
  @Nullable Call call(
      ServerId peer, GroupId group, Request request, long leftNanos, Consumer<Reply> reply) {
    Call call = send(peer, group, request, timeoutMillis(peer, request, leftNanos), reply);
    if (call != null) {
      call.isMonitoring = true;
      liveness.monitor(peer); // A call may outlast the lease, and must still end if the peer dies.
    }
    return call;
  }

  /**
   * Like {@link #call}, but without a deadline. The caller must withdraw the call if the peer never
   * answers.
   */
  @Nullable Call callUnmonitored(
      ServerId peer, GroupId group, Request request, Consumer<Reply> reply) {
    return send(peer, group, request, 0, reply);
  }

  private @Nullable Call send(
      ServerId peer, GroupId group, Request request, long timeoutMillis, Consumer<Reply> reply) {
    long number = ++lastNumber;
    long echoNanos = liveness.latestStampNanos(peer);
    var message = new RpcMessage.Call(number, echoNanos, timeoutMillis, group, request);
    RpcStream.QueuedMessage queued = rpcStreams.offer(peer, RpcStreams.CALLS, message);
    if (queued == null) {
      return null;
    }
    var call = new Call(peer, number, queued, reply);
    call.isForCut = request instanceof MultiBoardStep.Commit commit && commit.asksForCopy();
    call.surveysFleet = request instanceof Request.Referral referral && referral.surveysFleet();
    openTo(peer).put(number, call);
    forwarded.increment();
    return call;
  }

  /**
   * Expresses a deadline in the peer's own clock, relative to its latest stamp. A step that ends a
   * hold gets none, because it is useful even when nobody waits for its answer.
   */
  private long timeoutMillis(ServerId peer, Request request, long leftNanos) {
    OptionalLong peerNanos = liveness.nanos(peer);
    if (peerNanos.isEmpty()
        || (request instanceof MultiBoardStep && !(request instanceof MultiBoardStep.Ask))) {
      return 0;
    }
    long stampAgeNanos = peerNanos.getAsLong() - liveness.latestStampNanos(peer);
    return NANOSECONDS.toMillis(stampAgeNanos) + NANOSECONDS.toMillis(Math.max(0, leftNanos)) + 1;
  }

  /** Returns whether a read of several boards awaits the answer to this call. */
  boolean isForCut(ServerId peer, long number) {
    Call call = openTo(peer).get(number);
    return call != null && call.isForCut;
  }

  void onResponse(ServerId peer, RpcMessage.Response response) {
    Call call = close(peer, response.call());
    if (call != null) {
      waits.setAnswerer(peer);
      call.reply.accept(response.reply());
      waits.setAnswerer(null);
    }
  }

  /** Fails the calls to a peer that has stopped answering. A survey that it has gets some grace. */
  void onDown(ServerId peer) {
    for (Call call : new ArrayList<>(openTo(peer).values())) {
      if (call.surveysFleet && !call.queued.isWaiting()) {
        call.failUnlessPeerReturns();
      } else {
        call.fail();
      }
    }
  }

  /** Fails all calls to a peer that has restarted. */
  void onLost(ServerId peer) {
    new ArrayList<>(openTo(peer).values()).forEach(Call::fail);
  }

  void forgetIfIdle(ServerId peer) {
    open.remove(peer, Collections.emptyMap());
  }

  private @Nullable Call close(ServerId peer, long number) {
    Call call = openTo(peer).remove(number);
    if (call != null) {
      call.cancelGrace();
      if (call.isMonitoring) {
        liveness.release(peer);
      }
    }
    return call;
  }

  private Map<Long, Call> openTo(ServerId peer) {
    return open.computeIfAbsent(peer, unused -> new LinkedHashMap<>());
  }
}
