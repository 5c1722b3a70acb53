package tessera.routing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.api.Service;
import tessera.board.Board;
import tessera.group.api.GroupId;

/**
 * The event feeds from this server's own replicas. A replica that has to catch up simply stops
 * producing events, so this class closes its feeds and their watchers move to another member.
 */
final class LocalFeeds {
  private final LocalReplicaHandler replicas;
  private final Map<GroupId, Set<Tap>> taps = new HashMap<>();

  LocalFeeds(LocalReplicaHandler replicas) {
    this.replicas = replicas;
  }

  /**
   * Opens the feed within this call, or returns null if there is no local replica that may be
   * watched.
   */
  Service.@Nullable Watch open(GroupId group, OptionalLong after, EventFeed feed) {
    Board board = replicas.watchable(group);
    if (board == null) {
      return null;
    }
    var tap = new Tap(group, feed, board.watch(after, event -> pass(event, group, feed)));
    taps.computeIfAbsent(group, unused -> new LinkedHashSet<>()).add(tap);
    feed.onOpened(LocalReplicaHandler.isStalled(board));
    return tap;
  }

  private void pass(Event event, GroupId group, EventFeed feed) {
    if (event instanceof Event.Ended) {
      closeUnlessWatchable(group);
    } else {
      feed.onEvent(event);
    }
  }

  void onBoardChanged(Board board) {
    closeUnlessWatchable(board.group().id());
  }

  private void closeUnlessWatchable(GroupId group) {
    Set<Tap> open = taps.get(group);
    if (open != null && replicas.watchable(group) == null) {
      for (Tap tap : new ArrayList<>(open)) {
        if (open.contains(tap)) {
          tap.cancel();
          tap.feed.onClosed();
        }
      }
    }
  }

  private final class Tap implements Service.Watch {
    private final GroupId group;
    private final EventFeed feed;
    private final Service.Watch watch;

    Tap(GroupId group, EventFeed feed, Service.Watch watch) {
      this.group = group;
      this.feed = feed;
      this.watch = watch;
    }

    @Override
    public void cancel() {
      watch.cancel();
      Set<Tap> open = taps.get(group);
      if (open != null && open.remove(this) && open.isEmpty()) {
        taps.remove(group);
      }
    }
  }
}
