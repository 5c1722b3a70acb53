package tessera.board;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Event;
import tessera.api.Service;
import tessera.runtime.Clock;

/** Those who watch one replica. The layers above bound their number, by connection and by peer. */
final class Watchers {
  /** The history holds no views, so this many are kept for watchers that catch up across them. */
  static final int MAX_RECENT_VIEWS = 4;

  private final Board board;
  private final History history;
  private final Clock clock;
  private final Counters counters;
  private final List<Event.View> recentViews = new ArrayList<>(0);

  /** Replaced, never changed: a watcher may come or go while an event is being handed round. */
  private List<Watcher> all = List.of();

  Watchers(Board board, History history, Clock clock, Counters counters) {
    this.board = board;
    this.history = history;
    this.clock = clock;
    this.counters = counters;
  }

  Service.Watch add(OptionalLong after, Consumer<Event> events) {
    var watcher = new Watcher(board, history, recentViews, counters, after, events);
    all = Stream.concat(all.stream(), Stream.of(watcher)).toList();
    clock.timer(watcher::start).setAfter(0);
    return () -> {
      watcher.end();
      all = all.stream().filter(other -> other != watcher).toList();
    };
  }

  int size() {
    return all.size();
  }

  boolean areLive() {
    for (Watcher watcher : all) {
      if (!watcher.isLive()) {
        return false;
      }
    }
    return true;
  }

  void onEdit(Event.Edit edit) {
    for (Watcher watcher : all) {
      watcher.onDelivered(edit);
    }
  }

  void onView(Event.View view) {
    if (recentViews.size() == MAX_RECENT_VIEWS) {
      recentViews.remove(0);
    }
    recentViews.add(view);
    all.forEach(watcher -> watcher.onDelivered(view));
  }

  /** The state has changed in a way that no edit describes. */
  void onStateReplaced() {
    recentViews.clear();
    all.forEach(Watcher::onStateReplaced);
  }

  void onVigil(boolean isLingering) {
    List<Event.Held> pending = isLingering && !all.isEmpty() ? board.pending() : List.of();
    all.forEach(watcher -> watcher.onVigil(isLingering, pending));
  }

  void onStatusChanged() {
    all.forEach(Watcher::reconsider);
  }

  void close() {
    List<Watcher> last = all;
    all = List.of();
    last.forEach(Watcher::close);
  }
}
