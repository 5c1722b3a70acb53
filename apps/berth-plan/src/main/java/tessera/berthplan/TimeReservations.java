package tessera.berthplan;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The time windows that one edit's calls need on the berths, or on the cranes. It detects overlaps
 * within the edit.
 */
final class TimeReservations {
  private final Map<Utf8Text, TreeMap<Long, Call>> byPieceAndStart = new HashMap<>();

  /**
   * Reserves the call's window on the piece and returns null, or else returns a call that already
   * overlaps it.
   */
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
