package tessera.berthplan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time windows that some calls need on the pieces of one kind of equipment.
 *
 * <p>One edit can name millions of windows, but only thousands of calls. So the calls are sorted by
 * their start, each with the set of its {@linkplain Equipment#numberOf pieces' numbers}, and a
 * search compares 64 pieces at a time.
 */
final class TimeReservations {
  private record Reservation(Call call, BitSet pieces) {}

  private final List<Reservation> byStart = new ArrayList<>(2);

  /** No call that was added has lasted longer, which ends a search. */
  private long longest;

  /** Returns the pieces that are reserved at any time. */
  BitSet pieces() {
    var all = new BitSet();
    byStart.forEach(reservation -> all.or(reservation.pieces()));
    return all;
  }

  /** Returns false only if no window overlaps the call's, which spares a look-up of its pieces. */
  boolean mayOverlap(Call call) {
    int latest = firstStartingFrom(call.end()) - 1;
    return latest >= 0 && byStart.get(latest).call().start() + longest > call.start();
  }

  /** Returns the latest call that overlaps this one on any of the pieces, or null. */
  @Nullable Call overlapping(BitSet pieces, Call call) {
    for (int i = pieces.isEmpty() ? -1 : firstStartingFrom(call.end()) - 1; i >= 0; i--) {
      Reservation other = byStart.get(i);
      if (other.call().start() + longest <= call.start()) {
        break;
      }
      if (other.call().overlaps(call) && other.pieces().intersects(pieces)) {
        return other.call();
      }
    }
    return null;
  }

  @Nullable Call overlapping(int piece, Call call) {
    var one = new BitSet();
    one.set(piece);
    return overlapping(one, call);
  }

  void add(BitSet pieces, Call call) {
    byStart.add(firstStartingFrom(call.start() + 1), new Reservation(call, pieces));
    longest = Math.max(longest, call.end() - call.start());
  }

  @SuppressWarnings("ReferenceEquality")
  void remove(Call call) {
    int index = firstStartingFrom(call.start());
    while (byStart.get(index).call() != call) {
      index++;
    }
    byStart.remove(index);
  }

  private int firstStartingFrom(long time) {
    int low = 0;
    for (int high = byStart.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (byStart.get(middle).call().start() < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
