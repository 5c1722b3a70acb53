package tessera.board.history;

import java.util.List;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.group.api.Group;

/** The local replica of a board, as its watchers see it. */
public interface WatchedBoard {
  String name();

  long seq();

  Group group();

  /** Says whether the state of this replica may be shown, though it may be old. */
  boolean canAnswer();

  /** Returns the multi-board edits that hold something on this board, oldest first. */
  List<Event.Held> pending();

  /**
   * Returns whether the server can afford to {@link #show} the board now. If not, the watchers are
   * asked to reconsider when it can.
   */
  boolean mayShowNow();

  /** Returns false if the history is only a short cut, for which a snapshot may always stand in. */
  boolean needsWholeHistory();

  /** Takes note that a watcher is a whole range of numbers ahead of the board. */
  void onWatcherAhead();

  /** Returns a snapshot of the board, or an error if its application cannot write one. */
  Answer show();
}
