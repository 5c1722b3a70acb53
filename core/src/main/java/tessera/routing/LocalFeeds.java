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
 * producing events, so this class closes its feeds and their watchers move to another member. It
 * also closes a live feed when its replica stalls, because another member may still be live.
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
    } else if (board.seemsDeleted()) {
      return board.canTakeEdits() ? new DeletionNotice(board, feed) : null;
    }
    var tap = new Tap(group, board, after, feed);
    taps.computeIfAbsent(group, unused -> new LinkedHashSet<>()).add(tap);
    if (after.isPresent() && after.getAsLong() < board.seq()) {
      feed.onBehind(board.seq());
    }
    feed.onOpened(tap.isStalled);
    return tap;
  }

  boolean isStalled(GroupId group) {
    Board board = replicas.watchable(group);
    return board != null && LocalReplicaHandler.isStalled(board);
  }

  void onBoardChanged(Board board) {
    closeUnlessWatchable(board.group().id());
  }

  private void closeUnlessWatchable(GroupId group) {
    Set<Tap> open = taps.get(group);
    if (open != null && replicas.watchable(group) == null) {
      for (Tap tap : new ArrayList<>(open)) {
        if (open.contains(tap)) {
          tap.close();
        }
      }
    }
  }

  /**
   * Stands in for the feed of a board that seems deleted. It says so once that is sure, or closes.
   */
  private static final class DeletionNotice implements Service.Watch {
    private boolean isCancelled;

    DeletionNotice(Board board, EventFeed feed) {
      board.confirmDeletion(
          isDeleted -> {
            if (!isCancelled && isDeleted) {
              feed.onEvent(new Event.Deleted(board.name()));
            } else if (!isCancelled) {
              feed.onClosed();
            }
          });
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }

  private final class Tap implements Service.Watch {
    private final GroupId group;
    private final Board board;
    private final EventFeed feed;
    private final Service.Watch watch;
    private boolean isStalled;

    Tap(GroupId group, Board board, OptionalLong after, EventFeed feed) {
      this.group = group;
      this.board = board;
      this.feed = feed;
      this.isStalled = LocalReplicaHandler.isStalled(board);
      this.watch = board.watch(after, this::pass);
    }

    private void pass(Event event) {
      if (event instanceof Event.Ended) {
        closeUnlessWatchable(group);
      } else if (event instanceof Event.Stalled
          && !isStalled
          && LocalReplicaHandler.isStalled(board)) {
        close();
      } else {
        isStalled &= !(event instanceof Event.Live);
        feed.onEvent(event);
      }
    }

    void close() {
      cancel();
      feed.onClosed();
    }

    @Override
    public void setPaused(boolean isPaused) {
      watch.setPaused(isPaused);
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
