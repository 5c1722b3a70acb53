package tessera.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.Counter;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.liveness.Liveness;
import tessera.runtime.Clock;

/**
 * Answers peers' calls and streams events for their subscriptions, from this server's own replicas.
 *
 * <p>Events do not accumulate for a slow peer. Its feed is closed after the events that are already
 * queued, and it subscribes again from the last one that it received. The board's history serves as
 * the buffer.
 */
final class RpcServer {
  static final int MAX_FEEDS_PER_PEER = 100_000;

  /**
   * The greatest age at which a forwarded edit is accepted. A link still delivers after a partition
   * of any length. By then the edit's earlier outcome may have been forgotten, and a timestamp from
   * a fast clock would not reveal the edit's age.
   */
  private static final long LONGEST_TRANSIT_NANOS = MINUTES.toNanos(1);

  /**
   * The greatest age at which a request for a vote is accepted. A decider waits only a second for a
   * vote. Without this limit, a server that resumes after a pause would make holds that nobody
   * wants, and each would block later moves until in-doubt resolution released it.
   */
  private static final long LONGEST_VOTE_TRANSIT_NANOS = SECONDS.toNanos(1);

  private final Links links;
  private final RpcStreams rpcStreams;
  private final Liveness liveness;
  private final LocalReplicaHandler replicas;
  private final LocalFeeds localFeeds;
  private final ServerRequestHandler serverHandler;

  private final FeedDelays delays;
  private final Clock clock;
  private final Counter callsExpired;
  private final Counter feedsOpen;
  private final Counter feedsOverflowed;
  private final Map<ServerId, Map<Long, Relay>> relays = new HashMap<>();
  private int editsUnderWay;

  RpcServer(
      Links links,
      RpcStreams rpcStreams,
      Liveness liveness,
      LocalReplicaHandler replicas,
      LocalFeeds localFeeds,
      ServerRequestHandler serverHandler,
      Clock clock,
      Metrics metrics) {
    this.links = links;
    this.rpcStreams = rpcStreams;
    this.liveness = liveness;
    this.replicas = replicas;
    this.localFeeds = localFeeds;
    this.serverHandler = serverHandler;

    this.delays = new FeedDelays(rpcStreams, clock);
    this.clock = clock;
    this.callsExpired =
        metrics.counter("calls_expired_total", "Forwarded requests that arrived too late to serve");
    this.feedsOpen =
        metrics.counter("feeds_open", "Peers' subscriptions to this server's replicas");
    this.feedsOverflowed =
        metrics.counter("feeds_overflowed_total", "Subscriptions closed because the peer was slow");
  }

  void onCall(Member from, RpcMessage.Call message) {
    long call = message.call();
    if (isStale(message)) {
      // It is answered all the same, because the caller's estimate of this clock may be behind.
      callsExpired.increment();
      respond(
          from,
          call,
          false,
          new Reply(RoutingRefusals.noMajority("it was too long on its way"), null));
      return;
    }
    boolean isStep = message.request() instanceof MultiBoardStep;
    int edits = mayBeAborted(message.request()) ? 1 : 0;
    editsUnderWay += edits;
    replicas.serve(
        message.group(),
        message.request(),
        reply -> {
          editsUnderWay -= edits;
          respond(from, call, isStep, reply);
        });
  }

  boolean hasMultiBoardEditsUnderWay() {
    return editsUnderWay > 0;
  }

  private static boolean mayBeAborted(Request request) {
    return request instanceof MultiBoardStep.Ask
        || (request instanceof Request.Edit edit && edit.parts().size() > 1);
  }

  private boolean isStale(RpcMessage.Call ask) {
    long ageNanos = clock.nanos() - ask.echoNanos();
    if (ask.timeoutMillis() > 0 && NANOSECONDS.toMillis(ageNanos) > ask.timeoutMillis()) {
      return true;
    }
    boolean isAgeUnknown = ask.echoNanos() < clock.resumedNanos();
    boolean hasEdits =
        ask.request() instanceof Request.Edit
            || (ask.request() instanceof Request.Referral referral
                && referral.request() instanceof Request.Batch);
    return (hasEdits && (isAgeUnknown || ageNanos > LONGEST_TRANSIT_NANOS))
        || (ask.request() instanceof MultiBoardStep.Ask && ageNanos > LONGEST_VOTE_TRANSIT_NANOS);
  }

  private void respond(Member caller, long call, boolean isStep, Reply reply) {
    ServerId peer = caller.server();
    // A new incarnation of the caller reuses call numbers, and would mistake this for the answer
    // to one of its own calls.
    if (!caller.equals(links.sessionWith(peer))) {
      return;
    }
    var response = new RpcMessage.Response(call, reply);
    if (!(reply.answer() instanceof CatalogAnswer
        || reply.answer() instanceof Answer.Found
        || reply.answer() instanceof Answer.Past
        || reply.answer() instanceof Answer.Edits
        || reply.answer() instanceof Answer.PackedEdits)) {
      rpcStreams.offer(peer, RpcStreams.CALLS, response);
    } else if ((isStep
            ? rpcStreams.offerForCut(peer, response)
            : rpcStreams.offer(peer, RpcStreams.streamOf(reply.answer()), response))
        == null) {
      respond(
          caller,
          call,
          isStep,
          new Reply(RoutingRefusals.overloaded("too many reads are under way"), null));
    }
  }

  void onSubscribe(ServerId peer, RpcMessage.Subscribe subscribe) {
    var relay = new Relay(peer, subscribe.feed());
    if (to(peer).size() < MAX_FEEDS_PER_PEER && !to(peer).containsKey(relay.number)) {
      relay.source = open(subscribe, relay);
    }
    if (relay.source == null) {
      relay.sendClosed();
      return;
    }
    to(peer).put(relay.number, relay);
    feedsOpen.increment();
    liveness.monitor(peer);
  }

  private Service.@Nullable Watch open(RpcMessage.Subscribe subscribe, Relay feed) {
    Service.Watch source;
    if (subscribe.group().equals(ServerRequestHandler.GROUP)) {
      source = serverHandler.relay(subscribe.after(), feed::onEvent);
    } else if (subscribe.group().equals(ServerRequestHandler.EXCERPT)) {
      source = serverHandler.excerpt(feed.peer, subscribe.after(), feed::onEvent);
    } else {
      return localFeeds.open(subscribe.group(), subscribe.after(), feed);
    }
    if (source != null) {
      feed.onOpened(false);
    }
    return source;
  }

  void onUnsubscribe(ServerId peer, RpcMessage.Unsubscribe unsubscribe) {
    Relay relay = to(peer).get(unsubscribe.feed());
    if (relay != null) {
      relay.stop();
    }
  }

  void onPace(ServerId peer, RpcMessage.Pace pace) {
    Relay relay = to(peer).get(pace.feed());
    if (relay != null) {
      requireNonNull(relay.source).setPaused(pace.paused());
    }
  }

  /** Closes the feeds to a peer that seems dead, and tells it so in case it was only paused. */
  void onGone(ServerId peer) {
    new ArrayList<>(to(peer).values()).forEach(Relay::onClosed);
  }

  void onRestarted(ServerId peer) {
    new ArrayList<>(to(peer).values()).forEach(Relay::stop);
  }

  void forgetIfIdle(ServerId peer) {
    relays.remove(peer, Collections.emptyMap());
  }

  private Map<Long, Relay> to(ServerId peer) {
    return relays.computeIfAbsent(peer, unused -> new LinkedHashMap<>());
  }

  private final class Relay implements EventFeed {
    private final ServerId peer;
    private final long number;
    private final FeedDelays.Meter meter;
    private Service.@Nullable Watch source;

    Relay(ServerId peer, long number) {
      this.peer = peer;
      this.number = number;
      this.meter = delays.meterOf(peer, number);
    }

    @Override
    public void onBehind(long seq) {

      send(new RpcMessage.Behind(number, seq));
    }

    @Override
    public void onOpened(boolean stalled) {
      meter.onQueued(send(new RpcMessage.Opened(number, stalled)), 0);
    }

    @Override
    public void onEvent(Event event) {
      RpcStream.QueuedMessage queued =
          rpcStreams.offer(
              peer, RpcStreams.streamOf(number), new RpcMessage.Publish(number, event));
      if (queued == null) {
        feedsOverflowed.increment();
        onClosed();
      } else if (event instanceof Event.Edit edit) {
        meter.onQueued(queued, edit.seq());
      } else {
        meter.onQueued(queued, event instanceof Event.Snapshot snapshot ? snapshot.seq() : 0);
      }
    }

    @Override
    public void onClosed() {
      stop();
      sendClosed();
    }

    void sendClosed() {
      meter.onQueued(send(new RpcMessage.Closed(number)), RpcMessage.Delayed.CLOSING);
    }

    void stop() {
      if (to(peer).remove(number, this)) {
        requireNonNull(source).cancel();
        feedsOpen.add(-1);
        liveness.release(peer);
      }
    }

    RpcStream.QueuedMessage send(RpcMessage message) {
      return rpcStreams.send(peer, RpcStreams.streamOf(number), message);
    }
  }
}
