package tessera.board;

import tessera.app.StateHash;
import tessera.board.history.BoardCounters;
import tessera.board.history.BoardWatchers;
import tessera.board.history.EditHistory;
import tessera.board.machine.BoardContent;
import tessera.board.machine.EditPart;

/** Passes each change of a board's content to its history and its watchers. */
final class ChangePublisher implements BoardContent.Observer {
  private final EditHistory history;
  private final BoardWatchers watchers;
  private final BoardCounters counters;

  // This is replicated state.
  private long view;

  ChangePublisher(EditHistory history, BoardWatchers watchers, BoardCounters counters) {
    this.history = history;
    this.watchers = watchers;
    this.counters = counters;
  }

  /** The view that edits are applied in. */
  long view() {
    return view;
  }

  void onView(long number) {
    view = number;
  }

  @Override
  public void beforeEdit(BoardContent content) {
    history.beforeEdit(content);
  }

  @Override
  public void onApplied(BoardContent content, EditPart part) {
    // An edit that is recorded must have the hash that any earlier delivery gave it.
    StateHash hash =
        history.isBeingImported(content.seq()) ? content.state().hash() : content.hashAsLogged();
    long storedView = content.storedView(view);
    history.onApplied(content, hash, storedView, part);
    if (watchers.size() > 0) {
      watchers.onEdit(
          part.toEvent(content.name(), content.seq(), hash, storedView, content.editMillis()));
    }
  }

  /**
   * An application that threw part way through has changed every replica's state in the same way.
   */
  @Override
  public void onAppFailed(boolean stateChanged) {
    counters.appFailures().increment();
    if (stateChanged) {
      watchers.onStateReplaced();
    }
  }

  /** Resynchronises the watchers, whose copies are wrong if they applied the edit's operations. */
  @Override
  public void onPartLost() {
    watchers.onStateReplaced();
  }

  @Override
  public void onPartStuck() {
    counters.partsStuck().increment();
  }
}
