package tessera.board.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.api.Service;
import tessera.group.api.Group;
import tessera.runtime.Clock;

/**
 * The watchers of one replica. The layers above bound their number per connection and per peer.
 *
 * <p>Unless the board's traffic is light, its edits are published in batches, because each packet
 * to a watcher costs more than applying an edit. Any other event first flushes the batch.
 */
public final class BoardWatchers {
  /** The history holds no views, so this many are kept for watchers that catch up across them. */
  static final int MAX_RECENT_VIEWS = 4;

  public static final long BATCH_NANOS = MILLISECONDS.toNanos(20);

  /** A batch is published early once its operations have this size. */
  private static final int MAX_BATCH_BYTES = 64 << 10;

  private final WatchedBoard board;
  private final EditHistory history;
  private final Clock clock;
  private final BoardCounters counters;
  private final List<Event.View> recentViews = new ArrayList<>(0);

  private final Set<BoardWatcher> watchers = new LinkedHashSet<>(0);

  /**
   * A copy of {@link #watchers}, because one may be added or removed while an event is being
   * dispatched. It is null from a change until the next event.
   */
  private @Nullable List<BoardWatcher> copy = List.of();

  /** New watchers start together, so that one snapshot serves them all. */
  private List<BoardWatcher> starting = List.of();

  private List<Event.Edit> batch = List.of();
  private int batchBytes;
  private boolean wasLingering;
  private boolean hasFarAhead;
  private Clock.@Nullable Timer batchTimer;

  public BoardWatchers(
      WatchedBoard board, EditHistory history, Clock clock, BoardCounters counters) {
    this.board = board;
    this.history = history;
    this.clock = clock;
    this.counters = counters;
  }

  public Service.Watch add(OptionalLong after, Consumer<Event> events) {
    flush();
    var watcher =
        new BoardWatcher(
            board, history, recentViews, counters, clock, after, events, this::onFarAhead);
    watchers.add(watcher);
    copy = null;
    if (starting.isEmpty()) {
      starting = new ArrayList<>();
      clock.timer(this::startNew).setAfter(0);
    }
    starting.add(watcher);
    return new Service.Watch() {
      @Override
      public void cancel() {
        watcher.end();
        watchers.remove(watcher);
        copy = null;
      }

      @Override
      public void setPaused(boolean isPaused) {
        watcher.setPaused(isPaused);
      }
    };
  }

  private void onFarAhead() {
    hasFarAhead = true;
    board.onWatcherAhead();
  }

  /** Ends the watches that a read barrier has shown to be a whole range ahead of the board. */
  public void endThoseFarAhead() {
    if (hasFarAhead) {
      hasFarAhead = false;
      all().forEach(BoardWatcher::endIfFarAhead);
    }
  }

  private void startNew() {
    List<BoardWatcher> due = starting;
    starting = List.of();
    due.forEach(BoardWatcher::start);
  }

  private List<BoardWatcher> all() {
    if (copy == null) {
      copy = List.copyOf(watchers);
    }
    return copy;
  }

  public int size() {
    return watchers.size();
  }

  public void onEdit(Event.Edit edit) {
    if (batch.isEmpty()) {
      if (board.group().traffic() == Group.Traffic.LIGHT) {
        publish(edit);
        return;
      }
      batch = new ArrayList<>();
      if (batchTimer == null) {
        batchTimer = clock.timer(this::flush);
      }
      batchTimer.setAfter(BATCH_NANOS);
    }
    batch.add(edit);
    batchBytes += edit.opsJson().length;
    if (batchBytes >= MAX_BATCH_BYTES) {
      flush();
    }
  }

  /** Publishes the edits that are waiting in the batch. */
  public void flush() {
    if (!batch.isEmpty()) {
      // This call may deliver deferred edits, which must not overtake the batch.
      boolean canAnswer = board.canAnswer();
      List<Event.Edit> due = batch;
      batch = List.of();
      batchBytes = 0;
      if (canAnswer) {
        due.forEach(this::publish);
      } else {
        all().forEach(BoardWatcher::reconsider); // They will read these edits from the history.
      }
    }
  }

  private void publish(Event.Edit edit) {
    for (BoardWatcher watcher : all()) {
      watcher.onDelivered(edit);
    }
  }

  public void onView(Event.View view) {
    flush();
    if (recentViews.size() == MAX_RECENT_VIEWS) {
      recentViews.remove(0);
    }
    recentViews.add(view);
    all().forEach(watcher -> watcher.onDelivered(view));
  }

  /** The state has changed in a way that no edit describes. */
  public void onStateReplaced() {
    flush();
    recentViews.clear();
    all().forEach(BoardWatcher::onStateReplaced);
  }

  public void onHoldsChecked(boolean isLingering) {
    if (isLingering || wasLingering) {
      flush();
    }
    wasLingering = isLingering;
    List<Event.Held> pending = isLingering && size() > 0 ? board.pending() : List.of();
    all().forEach(watcher -> watcher.onHoldsChecked(isLingering, pending));
  }

  public void onStatusChanged() {
    flush();
    all().forEach(BoardWatcher::reconsider);
  }

  public void close() {
    endWith(new Event.Ended(board.name()));
  }

  public void endAsDeleted() {
    endWith(new Event.Deleted(board.name()));
  }

  private void endWith(Event lastEvent) {
    flush();
    List<BoardWatcher> last = all();
    watchers.clear();
    copy = null;
    last.forEach(watcher -> watcher.close(lastEvent));
  }
}
