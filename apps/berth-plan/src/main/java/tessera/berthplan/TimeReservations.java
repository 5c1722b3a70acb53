package tessera.berthplan;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The time that one edit's calls want on the berths, or on the cranes. */
final class TimeReservations {
  private final Map<Utf8Text, TreeMap<Long, Call>> byPieceAndStart = new HashMap<>();

  /** Takes the call's window on the piece, or else returns a call that has taken some of it. */
  @Nullable Call claim(Utf8Text piece, Call call) {
    TreeMap<Long, Call> claimed = byPieceAndStart.computeIfAbsent(piece, unused -> new TreeMap<>());
    Map.Entry<Long, Call> before = claimed.lowerEntry(call.end());
    if (before != null && before.getValue().end() > call.start()) {
      return before.getValue();
    }
    claimed.put(call.start(), call);
    return null;
  }
}
