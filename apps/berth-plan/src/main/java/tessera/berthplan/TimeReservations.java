package tessera.berthplan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The time windows that some calls need on each piece of equipment. One piece's windows must not
 * overlap each other, so their order by start is also their order by end.
 *
 * <p>One edit can name millions of windows, so they are kept in sorted lists, which take four bytes
 * for each.
 *
 * @param <P> what identifies a piece
 */
final class TimeReservations<P> {
  private final Map<P, List<Call>> byPiece = new HashMap<>();

  boolean has(P piece) {
    return byPiece.containsKey(piece);
  }

  /** Returns the latest call on the piece that overlaps this one, or null. */
  @Nullable Call overlapping(P piece, Call call) {
    List<Call> calls = byPiece.getOrDefault(piece, List.of());
    int later = firstStartingFrom(calls, call.end());
    return later > 0 && calls.get(later - 1).overlaps(call) ? calls.get(later - 1) : null;
  }

  void add(P piece, Call call) {
    List<Call> calls = byPiece.computeIfAbsent(piece, unused -> new ArrayList<>(2));
    calls.add(firstStartingFrom(calls, call.start()), call);
  }

  void remove(P piece, Call call) {
    List<Call> calls = requireNonNull(byPiece.get(piece));
    calls.remove(firstStartingFrom(calls, call.start()));
    if (calls.isEmpty()) {
      byPiece.remove(piece);
    }
  }

  private static int firstStartingFrom(List<Call> calls, long time) {
    int low = 0;
    for (int high = calls.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (calls.get(middle).start() < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
