package tessera.routing;

import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.Decoder;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.BoardTable;
import tessera.link.Links;
import tessera.liveness.Liveness;
import tessera.liveness.Liveness.Verdict;
import tessera.runtime.Clock;

/**
 * The entry point of this package. It accepts requests and watches for boards whose route is known,
 * and dispatches routing messages from peers.
 */
public final class Router {
  private final ServerId self;
  private final Liveness liveness;
  private final MonitoredServers monitoredServers;
  private final ParsingPacer parsingPacer;
  private final LocalReplicaHandler replicas;
  private final RpcStreams rpcStreams;
  private final OutstandingCalls calls;
  private final RemoteFeeds remoteFeeds;
  private final RpcServer rpcServer;
  private final RequestForwarder forwarder;
  private final WatchSubscriptions subscriptions;

  /** Makes a router. The predicate says which watches get a stall when their events are late. */
  public Router(
      ServerId self,
      Links links,
      Liveness liveness,
      MonitoredServers monitoredServers,
      Zones zones,
      BoardTable boards,
      ServerRequestHandler serverHandler,
      Predicate<Route> reportsDelays,
      Clock clock,
      TimeoutQueue deadlines,
      Metrics metrics) {
    this.parsingPacer = new ParsingPacer(boards.heap(), clock);
    this.replicas = new LocalReplicaHandler(self, boards, serverHandler, parsingPacer);
    var localFeeds = new LocalFeeds(replicas);
    this.self = self;
    this.liveness = liveness;
    this.monitoredServers = monitoredServers;
    this.rpcStreams = new RpcStreams(links, boards.heap(), metrics);
    this.calls = new OutstandingCalls(rpcStreams, liveness, deadlines, metrics);
    this.remoteFeeds = new RemoteFeeds(rpcStreams, liveness);
    this.rpcServer =
        new RpcServer(
            links, rpcStreams, liveness, replicas, localFeeds, serverHandler, clock, metrics);
    this.forwarder =
        new RequestForwarder(
            self, replicas, calls, monitoredServers, zones, clock, deadlines, metrics);
    this.subscriptions =
        new WatchSubscriptions(
            self, reportsDelays, localFeeds, remoteFeeds, monitoredServers, deadlines, metrics);
    links.register(Links.Protocol.ROUTING, new Dispatcher());
    liveness.addListener(this::onVerdict);
    rpcStreams.setCallsForCuts(calls::isForCut);
    rpcStreams.setBacklogListener(
        new BackloggedPeers(rpcStreams, liveness, this::onVerdict, clock)::onBacklog);
    boards.addListener(localFeeds::onBoardChanged);
  }

  /**
   * Submits a request. It replies exactly once, by the deadline, and possibly within this call. The
   * exceptions are a step of a multi-board edit and a lookup of a board: if a live server has taken
   * one by the deadline, its answer is awaited for several seconds more.
   */
  public void submit(Route route, Request request, long deadlineNanos, Consumer<Reply> reply) {
    submit(route, null, request, deadlineNanos, FailureHandler.NONE, reply);
  }

  /**
   * Works like the other form, but a refusal goes to the handler instead.
   *
   * @param local the route's {@link #localize local form}, if the caller has it and the request
   *     names its board
   */
  public void submit(
      Route route,
      @Nullable LocalRoute local,
      Request request,
      long deadlineNanos,
      FailureHandler failures,
      Consumer<Reply> reply) {
    forwarder.submit(route, local, request, deadlineNanos, failures, reply);
  }

  /** Returns the pacer that all of this lane's large requests share. */
  public ParsingPacer parsingPacer() {
    return parsingPacer;
  }

  /** Returns the route with this server's replica, or null if that cannot serve it directly. */
  public @Nullable LocalRoute localize(Route route) {
    return replicas.localize(route);
  }

  /**
   * Sends a question to one server without monitoring it, so that a server which is late gets no
   * heartbeats or probes. It answers at most once, after this call, and not at all if the server is
   * dead.
   *
   * @return an action that withdraws the question, which the caller must run when it stops waiting
   */
  public Runnable ask(ServerId peer, Request.Referral question, Consumer<Answer> answer) {
    OutstandingCalls.Call call =
        calls.callUnmonitored(
            peer, ServerRequestHandler.GROUP, question, reply -> answer.accept(reply.answer()));
    return call == null ? () -> {} : call::withdraw;
  }

  /**
   * Starts a watch. It answers exactly once, by the deadline, and a watch that has begun lasts
   * until it is cancelled.
   *
   * @param latest gives the same group's current route, or null once the board is deleted
   */
  public Service.Watch watch(
      Route route,
      Function<Route, @Nullable Route> latest,
      OptionalLong after,
      long deadlineNanos,
      Consumer<Answer> answer,
      Consumer<Event> events) {
    return subscriptions.watch(route, latest, after, deadlineNanos, answer, events);
  }

  /**
   * Returns a healthy member to redirect the board's clients to if this server is overloaded, or
   * else null.
   */
  public @Nullable ServerId redirectTargetFor(Route route) {
    if (!liveness.isSwamped()) {
      return null;
    }
    return route.roster().servers().stream()
        .filter(server -> !server.sameHost(self))
        .filter(server -> monitoredServers.isAlive(server) && !monitoredServers.isSlow(server))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether another server runs, and is slow or about to stop. */
  public boolean isSlowPeer(ServerId server) {
    return !server.equals(self)
        && monitoredServers.isAlive(server)
        && monitoredServers.isSlow(server);
  }

  /**
   * Returns the board's sequencer as of the last request that this server forwarded, or else its
   * preferred sequencer.
   */
  public ServerId likelySequencer(Route route) {
    return route.roster().server(forwarder.likelySequencerRank(route));
  }

  /** Returns whether this server is coordinating, or voting on, a multi-board edit for a peer. */
  public boolean hasMultiBoardEditsUnderWay() {
    return rpcServer.hasMultiBoardEditsUnderWay();
  }

  private void onVerdict(ServerId peer) {
    if (monitoredServers.isDown(peer)) {
      boolean gone = liveness.verdict(peer) == Verdict.GONE;
      calls.onDown(peer);
      remoteFeeds.onLost(peer);
      if (gone) {
        rpcStreams.shed(peer);
        rpcServer.onGone(peer);
      }
    } else if (monitoredServers.isSlow(peer)) {
      // Ending its calls sends their work to the fleet a second time, so it takes more than a lag.
      if (liveness.isChoked(peer)) {
        calls.onDown(peer);
      }
      remoteFeeds.onLost(peer);
    }
  }

  private final class Dispatcher implements Links.Receiver {
    @Override
    public void onSession(Member peer) {
      rpcStreams.forEach(peer.server(), RpcStream::reset);
      rpcServer.onRestarted(peer.server());
      calls.onLost(peer.server());
      remoteFeeds.onLost(peer.server());
    }

    @Override
    public void onDormant(ServerId peer) {
      rpcStreams.forgetIfIdle(peer);
      calls.forgetIfIdle(peer);
      remoteFeeds.forgetIfIdle(peer);
      rpcServer.forgetIfIdle(peer);
    }

    @Override
    public void onMessage(Member from, int stream, Decoder frame) {
      ServerId peer = from.server();
      RpcMessage message = rpcStreams.onFrame(peer, stream, frame.rest());
      if (message instanceof RpcMessage.Call call) {
        rpcServer.onCall(from, call);
      } else if (message instanceof RpcMessage.Response response) {
        calls.onResponse(peer, response);
      } else if (message instanceof RpcMessage.Publish publish) {
        remoteFeeds.onPublish(peer, publish);
      } else if (message instanceof RpcMessage.Subscribe subscribe) {
        rpcServer.onSubscribe(peer, subscribe);
      } else if (message instanceof RpcMessage.Unsubscribe unsubscribe) {
        rpcServer.onUnsubscribe(peer, unsubscribe);
      } else if (message instanceof RpcMessage.Opened opened) {
        remoteFeeds.onOpened(peer, opened);
      } else if (message instanceof RpcMessage.Closed closed) {
        remoteFeeds.onClosed(peer, closed);
      } else if (message instanceof RpcMessage.Pace pace) {
        rpcServer.onPace(peer, pace);
      } else if (message instanceof RpcMessage.Behind behind) {
        remoteFeeds.onBehind(peer, behind);
      } else if (message instanceof RpcMessage.Delayed delayed) {
        remoteFeeds.onDelayed(peer, delayed);
      }
    }
  }
}
