package tessera.routing;

import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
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
import tessera.board.Boards;
import tessera.link.Links;
import tessera.liveness.Liveness;
import tessera.liveness.Liveness.Verdict;
import tessera.runtime.Clock;

/** Takes requests and watches for boards whose route is known, and dispatches peers' messages. */
public final class Router {
  private final Liveness liveness;
  private final Neighbours neighbours;
  private final Lanes lanes;
  private final Calls calls;
  private final RemoteFeeds remoteFeeds;
  private final Responder responder;
  private final Errands errands;
  private final Subscriptions subscriptions;

  public Router(
      ServerId self,
      Links links,
      Liveness liveness,
      Neighbours neighbours,
      Boards boards,
      Concierge concierge,
      Clock clock,
      Deadlines deadlines,
      Metrics metrics) {
    var replicas = new Replicas(self, boards, concierge);
    var localFeeds = new LocalFeeds(replicas);
    this.liveness = liveness;
    this.neighbours = neighbours;
    this.lanes = new Lanes(links, metrics);
    this.calls = new Calls(lanes, liveness, metrics);
    this.remoteFeeds = new RemoteFeeds(lanes, liveness);
    this.responder =
        new Responder(links, lanes, liveness, replicas, localFeeds, concierge, clock, metrics);
    this.errands = new Errands(self, replicas, calls, neighbours, clock, deadlines, metrics);
    this.subscriptions =
        new Subscriptions(self, localFeeds, remoteFeeds, neighbours, deadlines, metrics);
    links.register(Links.Protocol.ROUTING, new Dispatcher());
    liveness.addListener(this::onVerdict);
    boards.addListener(localFeeds::onBoardChanged);
  }

  /** Replies exactly once, by the deadline, and perhaps within this call. */
  public void submit(Route route, Request request, long deadlineNanos, Consumer<Reply> reply) {
    errands.submit(route, request, deadlineNanos, reply);
  }

  /**
   * Answers exactly once, by the deadline. A watch that has begun lasts until it is cancelled.
   *
   * @param latest gives the same group's route as it is now, or null once the board is deleted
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

  /** A member to send the board's clients to, if this server is swamped and that one is well. */
  public @Nullable ServerId reliefFor(Route route) {
    if (!liveness.isSwamped()) {
      return null;
    }
    return route.roster().servers().stream()
        .filter(server -> neighbours.isAlive(server) && !neighbours.isSlow(server))
        .findFirst()
        .orElse(null);
  }

  /** Who held the board's token when this server last forwarded to it, or else its home. */
  public ServerId likelySequencer(Route route) {
    return route.roster().server(errands.likelySequencerRank(route));
  }

  private void onVerdict(ServerId peer) {
    if (neighbours.isDown(peer)) {
      boolean gone = liveness.verdict(peer) == Verdict.GONE;
      calls.onLost(peer);
      remoteFeeds.onLost(peer);
      if (gone) {
        lanes.forEach(peer, Lane::shed);
        responder.onGone(peer);
      }
    } else if (neighbours.isSlow(peer)) {
      calls.onLost(peer);
      remoteFeeds.onLost(peer);
    }
  }

  private final class Dispatcher implements Links.Receiver {
    @Override
    public void onSession(Member peer) {
      lanes.forEach(peer.server(), Lane::reset);
      responder.onRestarted(peer.server());
      calls.onLost(peer.server());
      remoteFeeds.onLost(peer.server());
    }

    @Override
    public void onDormant(ServerId peer) {
      lanes.forgetIfIdle(peer);
      calls.forgetIfIdle(peer);
      remoteFeeds.forgetIfIdle(peer);
      responder.forgetIfIdle(peer);
    }

    @Override
    public void onMessage(Member from, int stream, Decoder frame) {
      ServerId peer = from.server();
      Message message = lanes.onFrame(peer, stream, frame.rest());
      if (message instanceof Message.Ask ask) {
        responder.onAsk(from, ask);
      } else if (message instanceof Message.Tell tell) {
        calls.onTell(peer, tell);
      } else if (message instanceof Message.Publish publish) {
        remoteFeeds.onPublish(peer, publish);
      } else if (message instanceof Message.Subscribe subscribe) {
        responder.onSubscribe(peer, subscribe);
      } else if (message instanceof Message.Unsubscribe unsubscribe) {
        responder.onUnsubscribe(peer, unsubscribe);
      } else if (message instanceof Message.Opened opened) {
        remoteFeeds.onOpened(peer, opened);
      } else if (message instanceof Message.Closed closed) {
        remoteFeeds.onClosed(peer, closed);
      }
    }
  }
}
