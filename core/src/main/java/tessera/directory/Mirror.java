package tessera.directory;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;

import java.util.ArrayList;
import java.util.List;
import tessera.api.Event;

/**
 * One server's copy of the directory, kept by watching it. It starts empty at every start, and is a
 * state that the directory was in: what it shows is so, but what it lacks may exist.
 *
 * <p>The exception is a replica that has diverged, which may feed it a wrong edit or snapshot just
 * before the audit finds out. That shows when an edit does not fit. The mirror cannot tell whether
 * it or the edit is at fault, so it takes no more edits until it has had a fresh snapshot.
 */
public final class Mirror {
  /** Hears of changes once the mirror shows them. */
  public interface Listener {
    /** The cluster was founded or a server registered, or a snapshot may have said so. */
    default void onFleetChanged() {}

    default void onBoardChanged(BoardEntry board) {}

    /** The mirror has moved to a later {@link #seq}. */
    default void onAdvanced() {}

    /** The present watch is of no more use: the mirror {@link #needsSnapshot}. */
    default void onDisagreement() {}
  }

  private final List<Listener> listeners = new ArrayList<>();
  private Directory directory = new Directory();
  private long seq;
  private boolean needsSnapshot;

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** The present copy. Ask again after any event: a snapshot replaces it. */
  public Directory directory() {
    return directory;
  }

  public long seq() {
    return seq;
  }

  /** Whether the copy has disagreed with the directory, and may be wrong. */
  public boolean needsSnapshot() {
    return needsSnapshot;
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
    // The edit that did not fit may have changed a board without a word to the listeners.
    Directory old = needsSnapshot ? new Directory() : directory;
    needsSnapshot = false;
    directory = Directory.fromJson(snapshot.stateJson());
    seq = snapshot.seq();
    listeners.forEach(Listener::onFleetChanged);
    for (BoardEntry board : directory.boards()) {
      if (!board.equals(old.board(board.name()))) {
        announce(board.name());
      }
    }
    listeners.forEach(Listener::onAdvanced);
  }

  private void onEdit(Event.Edit edit) {
    invariant(edit.seq() == seq + 1, "the mirror sees every edit once");
    Change change = Change.fromJson(edit.opsJson());
    boolean applied = directory.apply(change).isEmpty();
    if (!applied || !directory.hash().equals(edit.hash())) {
      disagree();
      return;
    }
    seq = edit.seq();
    if (change instanceof Change.CreateBoard create) {
      announce(create.board());
    } else if (change instanceof Change.Refound refound) {
      announce(refound.board());
    } else if (change instanceof Change.MarkFounded mark) {
      announce(mark.board());
    } else {
      listeners.forEach(Listener::onFleetChanged);
    }
    listeners.forEach(Listener::onAdvanced);
  }

  private void disagree() {
    needsSnapshot = true;
    listeners.forEach(Listener::onDisagreement);
  }

  private void announce(String name) {
    BoardEntry board = requireNonNull(directory.board(name));
    listeners.forEach(listener -> listener.onBoardChanged(board));
  }
}
