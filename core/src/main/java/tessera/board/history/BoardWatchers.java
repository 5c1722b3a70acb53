package tessera.board.history;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Event;
import tessera.api.Service;
import tessera.runtime.Clock;

/** The watchers of one replica. The layers above bound their number per connection and per peer. */
public final class BoardWatchers {
  /** The history holds no views, so this many are kept for watchers that catch up across them. */
  static final int MAX_RECENT_VIEWS = 4;

  private final WatchedBoard board;
  private final EditHistory history;
  private final Clock clock;
  private final BoardCounters counters;
  private final List<Event.View> recentViews = new ArrayList<>(0);

  /**
   * The list is copy-on-write, because a watcher may be added or removed while an event is being
   * dispatched.
   */
  private List<BoardWatcher> all = List.of();

  public BoardWatchers(
      WatchedBoard board, EditHistory history, Clock clock, BoardCounters counters) {
    this.board = board;
    this.history = history;
    this.clock = clock;
    this.counters = counters;
  }

  public Service.Watch add(OptionalLong after, Consumer<Event> events) {
    var watcher = new BoardWatcher(board, history, recentViews, counters, after, events);
    all = Stream.concat(all.stream(), Stream.of(watcher)).toList();
    clock.timer(watcher::start).setAfter(0);
    return () -> {
      watcher.end();
      all = all.stream().filter(other -> other != watcher).toList();
    };
  }

  public int size() {
    return all.size();
  }

  public boolean areLive() {
    for (BoardWatcher watcher : all) {
      if (!watcher.isLive()) {
        return false;
      }
    }
    return true;
  }

  public void onEdit(Event.Edit edit) {
    for (BoardWatcher watcher : all) {
      watcher.onDelivered(edit);
    }
  }

  public void onView(Event.View view) {
    if (recentViews.size() == MAX_RECENT_VIEWS) {
      recentViews.remove(0);
    }
    recentViews.add(view);
    all.forEach(watcher -> watcher.onDelivered(view));
  }

  /** The state has changed in a way that no edit describes. */
  public void onStateReplaced() {
    recentViews.clear();
    all.forEach(BoardWatcher::onStateReplaced);
  }

  public void onHoldsChecked(boolean isLingering) {
    List<Event.Held> pending = isLingering && !all.isEmpty() ? board.pending() : List.of();
    all.forEach(watcher -> watcher.onHoldsChecked(isLingering, pending));
  }

  public void onStatusChanged() {
    all.forEach(BoardWatcher::reconsider);
  }

  public void close() {
    List<BoardWatcher> last = all;
    all = List.of();
    last.forEach(BoardWatcher::close);
  }
}
