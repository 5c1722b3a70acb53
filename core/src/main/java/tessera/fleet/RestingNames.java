package tessera.fleet;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.LinkedHashMap;
import java.util.Map;
import tessera.group.GroupId;

/**
 * For how long this server has known each deleted board to be gone.
 *
 * <p>A board that had too many clients cannot tell a successor which edits it judged, so its name
 * rests until none of them can be resent. The directory has no clock, and wall clocks may leap. So
 * the server that asks for the name counts on its own monotonic clock. If it has forgotten, or was
 * not running at the time, it counts from the beginning.
 */
final class RestingNames {
  /** Twice the time for which a client may resend an edit. */
  static final long REST_NANOS = MINUTES.toNanos(10);

  /** Beyond this, the earliest is forgotten. */
  private static final int MAX_KNOWN = 4_096;

  private final Map<GroupId, Long> goneSinceNanos = new LinkedHashMap<>();

  void onGone(GroupId group, long nowNanos) {
    goneSinceNanos.putIfAbsent(group, nowNanos);
    if (goneSinceNanos.size() > MAX_KNOWN) {
      goneSinceNanos.remove(goneSinceNanos.keySet().iterator().next());
    }
  }

  /** What is left of a deleted group's rest, which begins now if it has not yet. */
  long nanosLeft(GroupId deleted, long nowNanos) {
    onGone(deleted, nowNanos);
    return Math.max(0, goneSinceNanos.getOrDefault(deleted, nowNanos) + REST_NANOS - nowNanos);
  }
}
