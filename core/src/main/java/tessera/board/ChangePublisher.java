package tessera.board;

import tessera.app.StateHash;
import tessera.board.history.BoardCounters;
import tessera.board.history.BoardWatchers;
import tessera.board.history.EditHistory;
import tessera.board.history.HistoryRecord;
import tessera.board.machine.BoardContent;
import tessera.board.machine.EditPart;

/** Passes each change of a board's content to its history and its watchers. */
final class ChangePublisher implements BoardContent.Observer {
  /** The approximate size of a message, excluding its operations. */
  private static final int ENVELOPE_BYTES = 64;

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
  public void onApplied(BoardContent content, EditPart part) {
    // A record that is kept or compared must be the one that any earlier delivery made.
    StateHash hash =
        history.isSuperseded(content.seq()) ? content.state().hash() : content.hashAsLogged();
    var record =
        new HistoryRecord(
            part.position(),
            ENVELOPE_BYTES + part.opsJson().length,
            view,
            hash,
            history.lacksMessageOf(part) ? part : null);
    history.onApplied(content.seq(), record);
    if (watchers.size() > 0) {
      watchers.onEdit(record.toEvent(content.name(), content.seq(), part));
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
