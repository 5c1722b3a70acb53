package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * Bounds the multi-board edits that a server has under way. Such an edit is cheap to start, and
 * most of its work comes rounds later, on servers that cannot refuse it. A limit for each turn
 * therefore lets thousands in before any server slows down, and all other boards' messages then
 * queue behind theirs. With a small window, the excess waits where it delays only other moves.
 */
final class MoveWindow {
  /** This is enough to keep a core busy with moves that take 15 ms each. */
  private static final int LEAST_SIZE = 48;

  /**
   * The window grows by one for so many open single-board edits. The usual share of moves thus
   * keeps up when all edits are slow, as on a distant or saturated server.
   */
  private static final int SINGLE_EDITS_PER_PLACE = 4;

  /** A move that takes longer probably awaits a board that has failed, and causes no work. */
  private static final long LONGEST_STAY_NANOS = MILLISECONDS.toNanos(200);

  private final TimeoutQueue timeouts;
  private final Clock clock;
  private final Runnable onRoom;
  private int taken;
  private int singleEdits;

  MoveWindow(TimeoutQueue timeouts, Clock clock, Runnable onRoom) {
    this.timeouts = timeouts;
    this.clock = clock;
    this.onRoom = onRoom;
  }

  boolean hasRoom() {
    return taken < LEAST_SIZE + singleEdits / SINGLE_EDITS_PER_PLACE;
  }

  void addSingleEdits(int count) {
    singleEdits += count;
  }

  Place take() {
    var place = new Place();
    taken++;
    timeouts.schedule(place, clock.nanos() + LONGEST_STAY_NANOS);
    return place;
  }

  /** One move's place in the window. */
  final class Place extends TimeoutQueue.Deadline {
    private boolean isFree;

    void free() {
      if (!isFree) {
        isFree = true;
        cancel();
        taken--;
        onRoom.run();
      }
    }

    @Override
    protected void onDue() {
      free();
    }
  }
}
