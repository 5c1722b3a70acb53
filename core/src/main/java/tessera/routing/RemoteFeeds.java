package tessera.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.liveness.Liveness;

/** The event feeds that this server receives from its peers' replicas. */
final class RemoteFeeds {
  private final RpcStreams rpcStreams;
  private final Liveness liveness;

  private final Map<ServerId, Map<Long, EventFeed>> open = new HashMap<>();
  private long lastNumber;

  RemoteFeeds(RpcStreams rpcStreams, Liveness liveness) {

    this.rpcStreams = rpcStreams;
    this.liveness = liveness;
  }

  /** Subscribes to a peer's replica. The feed is opened or closed after this call. */
  Service.Watch open(ServerId peer, GroupId group, OptionalLong after, EventFeed feed) {
    long number = ++lastNumber;
    from(peer).put(number, feed);
    // An idle board sends nothing, so only the failure detector can notice a dead feed.
    liveness.monitor(peer);
    rpcStreams.send(peer, RpcStreams.CALLS, new RpcMessage.Subscribe(number, group, after));
    return new Service.Watch() {
      @Override
      public void cancel() {
        unsubscribe(peer, number);
      }

      @Override
      public void setPaused(boolean isPaused) {

        rpcStreams.send(peer, RpcStreams.CALLS, new RpcMessage.Pace(number, isPaused));
      }
    };
  }

  void onOpened(ServerId peer, RpcMessage.Opened opened) {
    EventFeed feed = from(peer).get(opened.feed());
    if (feed != null) {
      feed.onOpened(opened.stalled());
    }
  }

  void onBehind(ServerId peer, RpcMessage.Behind behind) {
    EventFeed feed = from(peer).get(behind.feed());
    if (feed != null) {
      feed.onBehind(behind.seq());
    }
  }

  void onDelayed(ServerId peer, RpcMessage.Delayed delayed) {
    EventFeed feed = from(peer).get(delayed.feed());
    if (feed != null) {
      feed.onDelayed(delayed.seq());
    }
  }

  void onPublish(ServerId peer, RpcMessage.Publish publish) {
    EventFeed feed = from(peer).get(publish.feed());
    if (feed != null) {
      feed.onEvent(publish.event());
    }
  }

  void onClosed(ServerId peer, RpcMessage.Closed closed) {
    EventFeed feed = remove(peer, closed.feed());
    if (feed != null) {
      feed.onClosed();
    }
  }

  /** Closes the feeds from a peer that has stopped answering, become slow or restarted. */
  void onLost(ServerId peer) {
    for (long number : new ArrayList<>(from(peer).keySet())) {
      EventFeed feed = unsubscribe(peer, number);
      if (feed != null) {
        feed.onClosed();
      }
    }
  }

  void forgetIfIdle(ServerId peer) {
    open.remove(peer, Collections.emptyMap());
  }

  private @Nullable EventFeed unsubscribe(ServerId peer, long number) {
    EventFeed feed = remove(peer, number);
    if (feed != null) {
      rpcStreams.send(peer, RpcStreams.CALLS, new RpcMessage.Unsubscribe(number));
    }
    return feed;
  }

  private @Nullable EventFeed remove(ServerId peer, long number) {
    EventFeed feed = from(peer).remove(number);
    if (feed != null) {
      liveness.release(peer);
    }
    return feed;
  }

  private Map<Long, EventFeed> from(ServerId peer) {
    return open.computeIfAbsent(peer, unused -> new LinkedHashMap<>());
  }
}
