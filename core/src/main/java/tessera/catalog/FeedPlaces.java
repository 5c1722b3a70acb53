package tessera.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import tessera.runtime.Clock;

/**
 * The room of one lane for open requests for the feed, by their number and by their boards. When it
 * is full, a request takes the place of the oldest one whose subject has more, or that has had its
 * time. Nothing shows whether a waiting request's client has hung up.
 */
final class FeedPlaces {
  static final int MAX_OPEN = 256;

  /** The clients ask again after this long in any case. */
  private static final long GUARANTEED_NANOS = SECONDS.toNanos(2);

  /** An open request. */
  interface Holder {
    String subject();

    /** Ends the request and {@linkplain #leave leaves}, or returns false if it is being served. */
    boolean giveWay();
  }

  private record Place(long sinceNanos, long share) {}

  private final long maxBoards;
  private final Clock clock;
  private final Map<Holder, Place> places = new LinkedHashMap<>();
  private final Map<String, Long> bySubject = new HashMap<>();
  private long taken;

  FeedPlaces(long maxBoards, Clock clock) {
    this.maxBoards = Math.max(maxBoards, MAX_OPEN);
    this.clock = clock;
  }

  /** Gives the request a place for so many boards, or enlarges its place. One may overshoot. */
  boolean tryTake(Holder holder, int boards) {
    Place own = places.get(holder);
    long ownShare = own == null ? 0 : own.share();
    long share = Math.max(boards, maxBoards / MAX_OPEN);
    if (share <= ownShare) {
      return true;
    }
    while (taken - ownShare >= maxBoards / MAX_OPEN * MAX_OPEN) {
      if (!displaceOneFor(holder, shareOf(holder.subject()) - ownShare + share)) {
        return false;
      }
    }
    places.put(holder, new Place(own == null ? clock.nanos() : own.sinceNanos(), share));
    count(holder, share - ownShare);
    return true;
  }

  private boolean displaceOneFor(Holder newcomer, long wantedShare) {
    for (Map.Entry<Holder, Place> other : places.entrySet()) {
      Holder holder = other.getKey();
      long lead = shareOf(holder.subject()) - shareOf(newcomer.subject());
      boolean isOld = clock.nanos() - other.getValue().sinceNanos() > GUARANTEED_NANOS;
      if (!holder.equals(newcomer)
          && (shareOf(holder.subject()) > wantedShare || (isOld && lead >= 0))
          && holder.giveWay()) {
        return true;
      }
    }
    return false;
  }

  long shareOf(String subject) {
    return bySubject.getOrDefault(subject, 0L);
  }

  void leave(Holder holder) {
    Place place = places.remove(holder);
    if (place != null) {
      count(holder, -place.share());
    }
  }

  private void count(Holder holder, long change) {
    taken += change;
    bySubject.merge(holder.subject(), change, (a, b) -> a + b == 0 ? null : a + b);
  }
}
