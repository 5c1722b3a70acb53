package tessera.board;

import java.util.List;
import tessera.api.Event;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.PreparedEdit;
import tessera.board.machine.TimestampQueue;

/**
 * Lets all of a board's readers and watchers share one list of its pending edits. There may be
 * thousands of each, and a list for every one would take gigabytes.
 */
final class PendingCache {
  private List<Event.Held> pending = List.of();

  // A hold begins only as the clock advances, and ends only as the size falls or the seq rises.
  private long clock = -1;
  private int size;
  private long seq;

  List<Event.Held> of(BoardStateMachine machine) {
    TimestampQueue queue = machine.timestampQueue();
    if (clock != queue.clock() || size != queue.size() || seq != machine.content().seq()) {
      List<Event.Held> now = queue.pending().map(PreparedEdit::toHeld).toList();
      pending = now.equals(pending) ? pending : now;
      clock = queue.clock();
      size = queue.size();
      seq = machine.content().seq();
    }
    return pending;
  }

  /** A part that fails to apply is pending again, without any of those signs. */
  void onChanged(BoardStateMachine machine) {
    clock = -1;
    if (!pending.isEmpty() && !machine.timestampQueue().hasWaiting()) {
      clear();
    }
  }

  /** Is called when the state is replaced. */
  void clear() {
    pending = List.of();
    clock = -1;
  }
}
