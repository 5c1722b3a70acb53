package tessera.board;

import tessera.api.Event;
import tessera.board.history.BoardCounters;
import tessera.board.history.BoardWatchers;
import tessera.board.history.EditHistory;
import tessera.board.history.HistoryRecord;
import tessera.board.machine.BoardContent;
import tessera.board.machine.EditPart;

/**
 * Passes each change of a board's content on to the history and the watchers, on whichever thread
 * it is made.
 */
final class ChangePublisher implements BoardContent.Observer {
  /** About what a message takes beside its operations. */
  private static final int ENVELOPE_BYTES = 64;

  private final StateMachineLender lender;
  private final EditHistory history;
  private final BoardWatchers watchers;
  private final BoardCounters counters;

  // Replicated.
  private long view;

  ChangePublisher(
      StateMachineLender lender,
      EditHistory history,
      BoardWatchers watchers,
      BoardCounters counters) {
    this.lender = lender;
    this.history = history;
    this.watchers = watchers;
    this.counters = counters;
  }

  /** The view that edits are applied in. */
  long view() {
    return view;
  }

  void onView(long number) {
    lender.recall();
    view = number;
  }

  @Override
  public void onApplied(BoardContent content, EditPart part) {
    var note =
        new HistoryRecord(
            part.position(), ENVELOPE_BYTES + part.opsJson().length, view, content.state().hash());
    history.onApplied(content.seq(), note);
    if (watchers.size() > 0) {
      Event.Edit event = note.toEvent(content.name(), content.seq(), part);
      lender.atHome(() -> watchers.onEdit(event));
    }
  }

  /** An application that threw half way has left its mark on every replica alike. */
  @Override
  public void onAppFailed(boolean stateChanged) {
    lender.atHome(counters.appFailures()::increment);
    lender.atHome(lender::keepAtHome);
    if (stateChanged) {
      lender.atHome(watchers::onStateReplaced);
    }
  }

  /** A watcher that has applied the edit's operations to its own copy is wrong now. */
  @Override
  public void onPartLost() {
    lender.atHome(watchers::onStateReplaced);
  }

  @Override
  public void onPartStuck() {
    lender.atHome(counters.partsStuck()::increment);
  }
}
