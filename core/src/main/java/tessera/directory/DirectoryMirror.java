package tessera.directory;

import static tessera.base.Invariants.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.base.ServerId;

/**
 * One server's copy of the directory, maintained by watching it. The copy is always a state that
 * the directory has been in, but it may be stale. A few dozen {@link #keepers} hold the whole
 * directory, and every other server holds a {@link DirectoryExcerpt}.
 *
 * <p>The exception is that a diverged replica may send a wrong edit or snapshot just before hash
 * comparison detects the divergence. The mirror notices when a later edit is rejected or gives the
 * wrong hash. It cannot tell whether its copy or the edit is wrong, so it ignores edits until it
 * has received a new snapshot.
 */
public final class DirectoryMirror {
  /** Is notified of changes after the mirror has applied them. */
  public interface Listener {
    default void onPositionChanged(FleetPosition position) {}

    default void onBoardChanged(BoardEntry board) {}

    /**
     * Called when the entry's group has been deleted, or replaced by another group that may already
     * have its name. It is also called when a new excerpt omits the entry; {@link
     * Directory#isOrphan} distinguishes that case.
     */
    default void onBoardGone(BoardEntry board) {}

    /**
     * Called after the other callbacks, once the mirror has applied an incremental {@link #isStep
     * step} or replaced its copy.
     */
    default void onAdvanced(Event event) {}

    /**
     * Called when the directory has lost edits.
     *
     * @param former the mirror's previous copy if it included any of the lost edits, and otherwise
     *     an empty directory
     */
    default void onEraBegun(Directory former) {}

    /**
     * Called when the current watch must be replaced, because the mirror {@link #needsSnapshot}.
     */
    default void onDisagreement() {}
  }

  /** A snapshot whose text has yet to be read. */
  public record Image(String board, long seq, StateHash hash, DirectoryText text) {
    public Event.Snapshot toEvent(byte[] json) {
      return new Event.Snapshot(board, seq, hash, 0, json, List.of());
    }
  }

  private final List<Listener> listeners = new ArrayList<>();

  /**
   * The notifications for the edit being applied. They are delivered only after its hash has been
   * verified.
   */
  private final List<Consumer<Listener>> notifications = new ArrayList<>();

  private final Directory.Observer collector =
      new Directory.Observer() {
        @Override
        public void onPosition(FleetPosition position) {
          keepers = null;
          notifications.add(listener -> listener.onPositionChanged(position));
        }

        @Override
        public void onBoard(@Nullable BoardEntry before, @Nullable BoardEntry after) {
          if (before != null && (after == null || !after.group().equals(before.group()))) {
            notifications.add(listener -> listener.onBoardGone(before));
          }
          if (after != null) {
            notifications.add(listener -> listener.onBoardChanged(after));
          }
        }
      };

  private final int maxKeepers;
  private Directory directory = new Directory();
  private @Nullable List<ServerId> keepers;
  private long seq;
  private boolean needsSnapshot;
  private boolean isDisowned;
  private boolean isOfAnotherDirectory;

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

  /** Returns the current copy. Do not keep it across events, because a snapshot replaces it. */
  public Directory directory() {
    return directory;
  }

  public boolean isWhole() {
    return directory.isWhole();
  }

  /** The servers that keep the whole directory for the others, by number. */
  public List<ServerId> keepers() {
    if (keepers == null) {
      keepers = KeeperSelection.among(directory.positions(), maxKeepers);
    }
    return keepers;
  }

  /**
   * Whether the server should keep the whole directory. In a small fleet every server does, even
   * before it has joined. Of its lanes, only lane 0 does.
   */
  public boolean isKeeper(ServerId server) {
    BoardEntry own = directory.boardOf(DirectoryApp.GROUP);
    return (server.lane() == 0 && keepers().size() < maxKeepers)
        || keepers().contains(server)
        || (own != null && own.involved().contains(server));
  }

  public long seq() {
    return seq;
  }

  public @Nullable String zoneOf(ServerId server) {
    FleetPosition position = directory().position(server);
    return position == null ? null : position.server().zone();
  }

  /** Whether the copy has disagreed with the directory, and may be wrong. */
  public boolean needsSnapshot() {
    return needsSnapshot;
  }

  /**
   * Gives up a copy that was fed by an old copy of the directory's sole replica. It may hold edits
   * that the directory never had, and its {@code seq} may be ahead of the directory's. It is
   * replaced by the first snapshot that has a later roster of the directory, whatever its {@code
   * seq}.
   */
  public void disown() {
    isDisowned = true;
    disagree();
  }

  /**
   * Gives up the copy of a directory that this server has left. Any snapshot replaces it, and none
   * of its entries is offered to the new directory.
   */
  public void abandon() {
    seq = Math.min(seq, 1);
    isOfAnotherDirectory = true;
    disown();
  }

  /**
   * Takes note that a barrier found the directory behind where this copy was before it. The copy
   * may have followed an old disk of a sole member, and nothing else would show that until the
   * directory has overtaken it.
   */
  public void onDirectoryBehind() {
    if (listsSoleMember() && !needsSnapshot) {
      disagree();
    }
  }

  /** Whether the copy is known to be wrong, so that nothing may be done on its word. */
  public boolean isDisowned() {
    return isDisowned;
  }

  public Event.Snapshot toSnapshot() {
    Image image = toImage();
    return image.toEvent(image.text().readAll());
  }

  public Image toImage() {
    return isWhole()
        ? new Image(DirectoryApp.NAME, seq, directory.hash(), directory.toText())
        : new Image(DirectoryExcerpt.FIRST, seq, StateHash.ZERO, directory.toText());
  }

  /**
   * Restores the mirror from events stored on disk. Listeners are notified only of the final state.
   */
  public void restore(List<Event> events) {
    var quiet = new DirectoryMirror(maxKeepers);
    events.forEach(quiet::onEvent);
    if (quiet.seq > 0 && !quiet.needsSnapshot) {
      adopt(quiet.directory);
      advance(quiet.seq, new Event.Live(DirectoryApp.NAME));
    }
  }

  /** Makes an excerpt the whole copy, for a server that rebuilds the directory from it. */
  public void widenFor(ServerId self) {
    adopt(directory.recoveryRules().widenedFor(self));
    advance(seq, toSnapshot());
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
    if (isDisowned && !isOfAnotherDirectory) {
      replaceDisowned(snapshot);
      return;
    }
    if (!isDisowned && (needsSnapshot || snapshot.seq() < seq) && isOutgrownBy(snapshot)) {
      disown();
      return;
    }
    // An older snapshot could show a founding again to a founder that has already dissolved that
    // group.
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

  private void replaceDisowned(Event.Snapshot snapshot) {
    Directory next = copyIn(snapshot);
    if (next == null || next.roster().epoch() <= directory.roster().epoch()) {
      disagree();
      return;
    }
    adopt(next);
    advance(snapshot.seq(), snapshot);
  }

  /** Whether the directory has grown, with no loss, from the one member that this copy lists. */
  private boolean isOutgrownBy(Event.Snapshot snapshot) {
    Directory next = listsSoleMember() ? copyIn(snapshot) : null;
    return next != null
        && next.roster().era() == 0
        && next.roster().epoch() > directory.roster().epoch();
  }

  /** Whether the copy is from before the directory grew from the one seed that founded it. */
  public boolean listsSoleMember() {
    return directory.roster().size() == 1 && directory.roster().era() == 0;
  }

  private static @Nullable Directory copyIn(Event.Snapshot snapshot) {
    return DirectoryExcerpt.isFirst(snapshot)
        ? new Directory(DirectoryExcerpt.of(snapshot))
        : wholeCopyIn(snapshot);
  }

  public static @Nullable Directory wholeCopyIn(Event.Snapshot snapshot) {
    boolean isExcerpt = DirectoryExcerpt.isFirst(snapshot) || DirectoryExcerpt.isSequel(snapshot);
    return isExcerpt ? null : Directory.fromJson(snapshot.stateJson());
  }

  private void adopt(Directory next) {
    // The failed edit may have changed an entry without notifying the listeners.
    boolean notifiesAll = needsSnapshot;
    Directory old = directory;
    needsSnapshot = false;
    directory = next;
    keepers = null;
    if (next.eraNumber() > old.eraNumber() || isOfAnotherDirectory) {
      // A copy that was behind the surviving replica adds nothing, and could undo an edit that was
      // kept.
      Directory ahead = !notifiesAll && seq > next.era().keptSeq() ? old : new Directory();
      notifications.add(listener -> listener.onEraBegun(ahead));
    }
    for (FleetPosition position : directory.positions()) {
      if (notifiesAll || !position.equals(old.position(position.id()))) {
        collector.onPosition(position);
      }
    }
    for (BoardEntry board : old.boards()) {
      BoardEntry now = directory.boardOf(board.group());
      if (now == null || (isDisowned && !now.name().equals(board.name()))) {
        collector.onBoard(board, null);
      }
    }
    isDisowned = false;
    isOfAnotherDirectory = false;
    for (BoardEntry board : directory.boards()) {
      if (notifiesAll || !board.equals(old.board(board.name()))) {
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
    var told = List.copyOf(notifications);
    notifications.clear();
    told.forEach(listeners::forEach);
    listeners.forEach(listener -> listener.onAdvanced(event));
  }

  private void disagree() {
    notifications.clear();
    needsSnapshot = true;
    listeners.forEach(Listener::onDisagreement);
  }
}
