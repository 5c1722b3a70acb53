package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * Bounds the multi-board edits that a server has under way. Such an edit is cheap to start, and
 * most of its work comes rounds later, on servers that cannot refuse it. A limit for each turn
 * therefore lets thousands in before any server slows down, and all other boards' messages then
 * queue behind theirs. With a small window, the excess waits where it delays only other moves.
 *
 * <p>More moves at a time share more datagrams and syncs, and so cost less each. While moves wait,
 * the window therefore gains extra places, for as long as that makes no other edit late.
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

  private static final int MAX_EXTRA_PLACES = 464;
  private static final double GAIN_PER_MOVE = 0.25;

  /** The extra places settle where one move in 17 overstays. */
  private static final double LOSS_PER_OVERSTAY = 4;

  /** The usual time of a single-board edit is a moving average over about so many. */
  private static final int USUAL_EDITS = 256;

  /** The time of an edit beside more moves than this may already be their doing. */
  private static final int FEW_MOVES = 8;

  private final TimeoutQueue timeouts;
  private final Clock clock;
  private final Runnable onRoom;
  private int taken;
  private int singleEdits;
  private double extraPlaces;

  /** It is measured only beside few moves, and is 0 until then. */
  private long usualNanos;

  /** Until then the window counts as what limits the moves. */
  private long crowdedUntilNanos;

  MoveWindow(TimeoutQueue timeouts, Clock clock, Runnable onRoom) {
    this.timeouts = timeouts;
    this.clock = clock;
    this.onRoom = onRoom;
  }

  boolean hasRoom() {
    return taken < leastSize() + (int) extraPlaces;
  }

  private int leastSize() {
    return LEAST_SIZE + singleEdits / SINGLE_EDITS_PER_PLACE;
  }

  private boolean isCrowded() {
    return clock.nanos() < crowdedUntilNanos;
  }

  void onSingleEditBegun() {
    singleEdits++;
  }

  void onSingleEditEnded(long tookNanos) {
    singleEdits--;
    if (!isCrowded()) {
      extraPlaces = 0;
      if (taken < FEW_MOVES) {
        usualNanos += usualNanos == 0 ? tookNanos : (tookNanos - usualNanos) / USUAL_EDITS;
      }
    } else if (tookNanos > 2 * usualNanos) {
      extraPlaces /= 2;
    }
  }

  Place take() {
    var place = new Place();
    if (++taken >= leastSize()) {
      crowdedUntilNanos = clock.nanos() + LONGEST_STAY_NANOS;
    }
    timeouts.schedule(place, clock.nanos() + LONGEST_STAY_NANOS);
    return place;
  }

  /** One move's place in the window. */
  final class Place extends TimeoutQueue.Deadline {
    private boolean isFree;

    void onMoveEnded() {
      // Moves end in bursts, so the window need not be full just now.
      boolean isInUse = isCrowded() && 2 * taken >= leastSize() + extraPlaces;
      free(isInUse ? GAIN_PER_MOVE : 0);
    }

    @Override
    protected void onDue() {
      free(-LOSS_PER_OVERSTAY);
    }

    private void free(double gain) {
      if (!isFree) {
        isFree = true;
        cancel();
        taken--;
        extraPlaces = Math.max(0, Math.min(extraPlaces + gain, MAX_EXTRA_PLACES));
        onRoom.run();
      }
    }
  }
}
