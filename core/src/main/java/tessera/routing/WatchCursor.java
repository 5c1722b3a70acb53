package tessera.routing;

import static tessera.base.Invariants.invariant;

import java.util.List;
import java.util.OptionalLong;
import tessera.api.Event;

/**
 * A watcher's position in a board's events. It joins the feeds of successive members into one
 * stream, although each feed may repeat events from the previous one or be behind it.
 */
final class WatchCursor {
  private static final long NOWHERE = -1;

  private long seq;
  private long view;
  private boolean stalled;
  private List<Event.Held> holds = List.of();

  WatchCursor(OptionalLong after) {
    this.seq = after.orElse(NOWHERE);
  }

  /** Returns the position after which the next feed must start. */
  OptionalLong after() {
    return seq == NOWHERE ? OptionalLong.empty() : OptionalLong.of(seq);
  }

  /** Moves past the event, or returns false if it is a duplicate or out of date. */
  boolean advance(Event event) {
    if (event instanceof Event.Edit edit) {
      if (edit.seq() <= seq) {
        return false;
      }
      invariant(seq != NOWHERE && edit.seq() == seq + 1, "a feed has no gap");
      return moveTo(edit.seq(), edit.view());
    } else if (event instanceof Event.Snapshot snapshot) {
      boolean older = snapshot.seq() < seq || (snapshot.seq() == seq && snapshot.view() < view);
      holds = older ? holds : snapshot.pending();
      return !older && moveTo(snapshot.seq(), snapshot.view());
    } else if (event instanceof Event.Pending pending) {
      boolean showedHolds = !holds.isEmpty();
      holds = pending.pending();
      return showedHolds || !holds.isEmpty();
    } else if (event instanceof Event.View installed) {
      return installed.seq() == seq && installed.view() > view && moveTo(seq, installed.view());
    }
    boolean wasStalled = stalled;
    stalled = event instanceof Event.Stalled;
    return stalled != wasStalled;
  }

  boolean awaitsFirstSnapshot() {
    return seq == NOWHERE;
  }

  /** Returns whether the watcher has a copy, and that copy lacks this edit. */
  boolean isBefore(long otherSeq) {
    return seq != NOWHERE && seq < otherSeq;
  }

  boolean isStalled() {
    return stalled;
  }

  boolean isAheadOf(WatchCursor other) {
    return seq > other.seq || (seq == other.seq && view > other.view);
  }

  /** Returns whether the two watchers must receive exactly the same events from now on. */
  boolean isAtSamePositionAs(WatchCursor other) {
    return seq != NOWHERE
        && seq == other.seq
        && view == other.view
        && stalled == other.stalled
        && Event.Held.areSame(holds, other.holds);
  }

  private boolean moveTo(long newSeq, long newView) {
    seq = newSeq;
    view = Math.max(view, newView);
    return true;
  }
}
