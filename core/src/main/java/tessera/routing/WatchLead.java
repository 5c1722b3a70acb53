package tessera.routing;

import java.util.OptionalLong;
import tessera.api.Event;

/**
 * Remembers that a watch was ahead of its board, which the next feed cannot know. Its watchers have
 * seen edits that were lost, so only a snapshot lets them go on.
 */
final class WatchLead {
  private enum Phase {
    NONE,
    AHEAD,
    /** The board has reached the watch, so the next feed is asked for a snapshot. */
    OVERTAKEN
  }

  private final WatchCursor cursor;
  private final Runnable changeFeed;
  private Phase phase = Phase.NONE;

  WatchLead(WatchCursor cursor, Runnable changeFeed) {
    this.cursor = cursor;
    this.changeFeed = changeFeed;
  }

  OptionalLong startOfFeed() {
    return phase == Phase.OVERTAKEN ? OptionalLong.empty() : cursor.after();
  }

  /** Returns whether the event may be passed on. */
  boolean admits(Event event) {
    if (Event.Stalled.isAhead(event)) {
      phase = Phase.AHEAD;
    } else if (phase != Phase.NONE && event instanceof Event.Snapshot snapshot) {
      if (snapshot.seq() < cursor.after().orElse(0)) {
        changeTo(Phase.AHEAD);
        return false;
      }
      phase = Phase.NONE;
    } else if (phase != Phase.NONE
        && (event instanceof Event.Edit || event instanceof Event.Live)) {
      changeTo(Phase.OVERTAKEN);
      return false;
    }
    return true;
  }

  private void changeTo(Phase next) {
    if (phase != next) {
      phase = next;
      changeFeed.run();
    }
  }
}
