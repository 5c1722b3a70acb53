package tessera.directory;

import static tessera.base.Invariants.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.base.ServerId;

/**
 * One server's copy of the directory, kept by watching it. It is a state that the directory was in,
 * and may be old. A few dozen {@link #keepers} hold it whole, and every other server an {@link
 * DirectoryExcerpt}.
 *
 * <p>The exception is a replica that has diverged, which may feed it a wrong edit or snapshot just
 * before the audit finds out. That shows when an edit does not fit. The mirror cannot tell whether
 * it or the edit is at fault, so it takes no more edits until it has had a fresh snapshot.
 */
public final class DirectoryMirror {
  /** Hears of changes once the mirror shows them. */
  public interface Listener {
    default void onSeatChanged(FleetPosition seat) {}

    default void onBoardChanged(BoardEntry board) {}

    /**
     * The entry's group has been deleted, or given up for another that may bear its name already.
     * Or else it is left out of a new excerpt, as {@link Directory#isOrphan} tells.
     */
    default void onBoardGone(BoardEntry board) {}

    /**
     * The mirror has taken this {@link #isStep step}, or with any other event has jumped, and has
     * told what changed.
     */
    default void onAdvanced(Event event) {}

    /**
     * The directory has lost edits.
     *
     * @param former the mirror's former copy if it showed any of them, and otherwise an empty one
     */
    default void onEraBegun(Directory former) {}

    /** The present watch is of no more use: the mirror {@link #needsSnapshot}. */
    default void onDisagreement() {}
  }

  private final List<Listener> listeners = new ArrayList<>();

  /** What the edit in hand has changed. It is told only once the edit has proved to fit. */
  private final List<Consumer<Listener>> news = new ArrayList<>();

  private final Directory.Observer collector =
      new Directory.Observer() {
        @Override
        public void onSeat(FleetPosition seat) {
          keepers = null;
          news.add(listener -> listener.onSeatChanged(seat));
        }

        @Override
        public void onBoard(@Nullable BoardEntry before, @Nullable BoardEntry after) {
          if (before != null && (after == null || !after.group().equals(before.group()))) {
            news.add(listener -> listener.onBoardGone(before));
          }
          if (after != null) {
            news.add(listener -> listener.onBoardChanged(after));
          }
        }
      };

  private final int maxKeepers;
  private Directory directory = new Directory();
  private @Nullable List<ServerId> keepers;
  private long seq;
  private boolean needsSnapshot;

  public DirectoryMirror(int maxKeepers) {
    this.maxKeepers = maxKeepers;
  }

  /** Whether the event builds on what the mirror had, and does not replace it. */
  public static boolean isStep(Event event) {
    return event instanceof Event.Edit || DirectoryExcerpt.isSequel(event);
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** The present copy. Ask again after any event: a snapshot replaces it. */
  public Directory directory() {
    return directory;
  }

  public boolean isWhole() {
    return directory.isWhole();
  }

  /** The servers that keep the whole directory for the others, by number. */
  public List<ServerId> keepers() {
    if (keepers == null) {
      keepers = KeeperSelection.among(directory.seats(), maxKeepers);
    }
    return keepers;
  }

  /** Whether the server should keep the whole: in a small fleet, even before it has joined. */
  public boolean isKeeper(ServerId server) {
    BoardEntry own = directory.boardOf(DirectoryApp.GROUP);
    return keepers().size() < maxKeepers
        || keepers().contains(server)
        || (own != null && own.involved().contains(server));
  }

  public long seq() {
    return seq;
  }

  /** Whether the copy has disagreed with the directory, and may be wrong. */
  public boolean needsSnapshot() {
    return needsSnapshot;
  }

  public Event.Snapshot toSnapshot() {
    if (!isWhole()) {
      return directory.toExcerpt().toEvent(true, seq);
    }
    return new Event.Snapshot(
        DirectoryApp.NAME, seq, directory.hash(), 0, directory.toJson(), List.of());
  }

  /**
   * Starts from events that were kept on disk. Listeners hear only of how things stand at the end.
   */
  public void restore(List<Event> events) {
    var quiet = new DirectoryMirror(maxKeepers);
    events.forEach(quiet::onEvent);
    if (quiet.seq > 0 && !quiet.needsSnapshot) {
      adopt(quiet.directory);
      advance(quiet.seq, new Event.Live(DirectoryApp.NAME));
    }
  }

  /** Takes the next event of a watch on the directory. */
  public void onEvent(Event event) {
    if (event instanceof Event.Snapshot snapshot) {
      onSnapshot(snapshot);
    } else if (event instanceof Event.Edit edit && !needsSnapshot) {
      onEdit(edit);
    }
  }

  private void onSnapshot(Event.Snapshot snapshot) {
    // Going back could show a founding again, to a founder that has dissolved that very group.
    if (snapshot.seq() < seq) {
      disagree();
      return;
    }
    if (DirectoryExcerpt.isSequel(snapshot)) {
      invariant(!isWhole(), "a sequel follows an excerpt");
      directory.setObserver(collector);
      DirectoryExcerpt.of(snapshot).addTo(directory);
    } else if (DirectoryExcerpt.isFirst(snapshot)) {
      adopt(new Directory(DirectoryExcerpt.of(snapshot)));
    } else {
      adopt(Directory.fromJson(snapshot.stateJson()));
    }
    advance(snapshot.seq(), snapshot);
  }

  private void adopt(Directory next) {
    // The edit that did not fit may have changed an entry without a word to the listeners.
    boolean tellsAll = needsSnapshot;
    Directory old = directory;
    needsSnapshot = false;
    directory = next;
    keepers = null;
    if (next.eraNumber() > old.eraNumber()) {
      // A copy that was behind the survivor has nothing to add, and could undo an edit that is
      // kept.
      Directory ahead = !tellsAll && seq > next.era().keptSeq() ? old : new Directory();
      news.add(listener -> listener.onEraBegun(ahead));
    }
    for (FleetPosition seat : directory.seats()) {
      if (tellsAll || !seat.equals(old.seat(seat.id()))) {
        collector.onSeat(seat);
      }
    }
    for (BoardEntry board : old.boards()) {
      if (directory.boardOf(board.group()) == null) {
        collector.onBoard(board, null);
      }
    }
    for (BoardEntry board : directory.boards()) {
      if (tellsAll || !board.equals(old.board(board.name()))) {
        collector.onBoard(null, board);
      }
    }
  }

  private void onEdit(Event.Edit edit) {
    invariant(edit.seq() == seq + 1, "the mirror sees every edit once");
    directory.setObserver(collector);
    if (directory.apply(edit.opsJson(), edit.seq()).isEmpty()
        && directory.hash().equals(edit.hash())) {
      advance(edit.seq(), edit);
    } else {
      disagree();
    }
  }

  private void advance(long to, Event event) {
    seq = to;
    var told = List.copyOf(news);
    news.clear();
    told.forEach(listeners::forEach);
    listeners.forEach(listener -> listener.onAdvanced(event));
  }

  private void disagree() {
    news.clear();
    needsSnapshot = true;
    listeners.forEach(Listener::onDisagreement);
  }
}
