package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Fetches what others in the view are known to hold and this member is stuck without: a message
 * whose sender died or is out of reach, or a run that was skipped while this member was slow. Lost
 * datagrams are the links' business, and never come to this.
 */
final class Repair {
  /** Long enough for a message that is merely on its way by another link. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(30);

  private final Seats seats;
  private final Transcript transcript;
  private final Fetcher fetcher;
  private final Waker waker;
  private final long[] held;
  private long furthestHeld;
  private long stuckAt = -1;
  private long stuckSinceNanos;

  Repair(Seats seats, Transcript transcript, Fetcher fetcher, Waker waker) {
    this.seats = seats;
    this.transcript = transcript;
    this.fetcher = fetcher;
    this.waker = waker;
    this.held = new long[seats.count()];
  }

  void onHeld(int seat, long position) {
    held[seat] = Math.max(held[seat], position);
    furthestHeld = Math.max(furthestHeld, position);
    waker.nudge();
  }

  boolean isBehind() {
    return transcript.last() < furthestHeld;
  }

  void step() {
    long last = transcript.last();
    if (!isBehind() || !fetcher.isIdle()) {
      return;
    }
    if (stuckAt != last) {
      stuckAt = last;
      stuckSinceNanos = waker.nowNanos();
    }
    if (waker.isPast(stuckSinceNanos + PATIENCE_NANOS)) {
      List<Peer> holders =
          IntStream.range(0, held.length)
              .filter(seat -> held[seat] > last && seats.isPresent(seat))
              .mapToObj(seats::peer)
              .toList();
      if (seats.isStraggler(seats.own())) {
        fetcher.trail(holders, seats.viewNumber());
      } else {
        fetcher.fetchView(holders, seats.viewNumber());
      }
    }
  }
}
