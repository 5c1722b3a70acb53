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
import tessera.group.GroupId;
import tessera.liveness.Liveness;

/** The feeds that this server draws from its peers' replicas. */
final class RemoteFeeds {
  private final Lanes lanes;
  private final Liveness liveness;
  private final Map<ServerId, Map<Long, Feed>> open = new HashMap<>();
  private long lastNumber;

  RemoteFeeds(Lanes lanes, Liveness liveness) {
    this.lanes = lanes;
    this.liveness = liveness;
  }

  /** Asks for a feed, which is opened or closed later. */
  Service.Watch open(ServerId peer, GroupId group, OptionalLong after, Feed feed) {
    long number = ++lastNumber;
    from(peer).put(number, feed);
    // A quiet board sends nothing, so only the detector can tell that its feed has died.
    liveness.monitor(peer);
    lanes.send(peer, Lanes.CALLS, new Message.Subscribe(number, group, after));
    return () -> unsubscribe(peer, number);
  }

  void onOpened(ServerId peer, Message.Opened opened) {
    Feed feed = from(peer).get(opened.feed());
    if (feed != null) {
      feed.onOpened(opened.stalled());
    }
  }

  void onPublish(ServerId peer, Message.Publish publish) {
    Feed feed = from(peer).get(publish.feed());
    if (feed != null) {
      feed.onEvent(publish.event());
    }
  }

  void onClosed(ServerId peer, Message.Closed closed) {
    Feed feed = remove(peer, closed.feed());
    if (feed != null) {
      feed.onClosed();
    }
  }

  /** Closes the feeds from a peer that has fallen silent or restarted. */
  void onLost(ServerId peer) {
    for (long number : new ArrayList<>(from(peer).keySet())) {
      Feed feed = unsubscribe(peer, number);
      if (feed != null) {
        feed.onClosed();
      }
    }
  }

  void forgetIfIdle(ServerId peer) {
    open.remove(peer, Collections.emptyMap());
  }

  private @Nullable Feed unsubscribe(ServerId peer, long number) {
    Feed feed = remove(peer, number);
    if (feed != null) {
      lanes.send(peer, Lanes.CALLS, new Message.Unsubscribe(number));
    }
    return feed;
  }

  private @Nullable Feed remove(ServerId peer, long number) {
    Feed feed = from(peer).remove(number);
    if (feed != null) {
      liveness.release(peer);
    }
    return feed;
  }

  private Map<Long, Feed> from(ServerId peer) {
    return open.computeIfAbsent(peer, unused -> new LinkedHashMap<>());
  }
}
