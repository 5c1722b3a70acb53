package tessera.board;

import tessera.api.Event;

/**
 * Passes each change of a board's content on to the history and the watchers, on whichever thread
 * it is made.
 */
final class Recorder implements Content.Observer {
  /** About what a message takes beside its operations. */
  private static final int ENVELOPE_BYTES = 64;

  private final Custody custody;
  private final History history;
  private final Watchers watchers;
  private final Counters counters;

  // Replicated.
  private long view;

  Recorder(Custody custody, History history, Watchers watchers, Counters counters) {
    this.custody = custody;
    this.history = history;
    this.watchers = watchers;
    this.counters = counters;
  }

  /** The view that edits are applied in. */
  long view() {
    return view;
  }

  void onView(long number) {
    custody.recall();
    view = number;
  }

  @Override
  public void onApplied(Content content, Part part) {
    var note =
        new Note(
            part.position(), ENVELOPE_BYTES + part.opsJson().length, view, content.state().hash());
    history.onApplied(content.seq(), note);
    if (watchers.size() > 0) {
      Event.Edit event = note.toEvent(content.name(), content.seq(), part);
      custody.atHome(() -> watchers.onEdit(event));
    }
  }

  /** An application that threw half way has left its mark on every replica alike. */
  @Override
  public void onAppFailed(boolean stateChanged) {
    custody.atHome(counters.appFailures()::increment);
    custody.atHome(custody::keepAtHome);
    if (stateChanged) {
      custody.atHome(watchers::onStateReplaced);
    }
  }

  /** A watcher that has applied the edit's operations to its own copy is wrong now. */
  @Override
  public void onPartLost() {
    custody.atHome(watchers::onStateReplaced);
  }

  @Override
  public void onPartStuck() {
    custody.atHome(counters.partsStuck()::increment);
  }
}
