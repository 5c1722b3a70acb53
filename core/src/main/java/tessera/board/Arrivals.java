package tessera.board;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.runtime.Clock;

/**
 * The room that one member has reserved on the servers to which its board is moving. Other servers
 * do not see the reservation, so it is given up if they turn out to have taken that room. That is
 * done only once, and never in a repair, since the board may itself have filled the room on its way
 * through a larger state.
 *
 * <p>It is also given up if the newcomer waits for memory and the board has shrunk meanwhile. The
 * newcomer then begins again from a snapshot, and need not pass through the larger state.
 */
final class Arrivals {
  /** This leaves time for a search for another server. */
  private static final long RETRY_SECONDS = 6;

  /** Boards that gave up together try again at different times, or all might give up again. */
  private static final int RETRY_SPREAD_SECONDS = 16;

  private final Group group;
  private final BoardMemory memory;
  private final Clock clock;
  private final Map<ServerId, Long> reserved = new HashMap<>(0);
  private @Nullable ServerId outgrown;
  private long retryNanos;

  Arrivals(Group group, BoardMemory memory, Clock clock) {
    this.group = group;
    this.memory = memory;
    this.clock = clock;
  }

  void releaseAllBut(List<ServerId> kept) {
    reserved.forEach(
        (server, bytes) -> memory.releaseOn(server, kept.contains(server) ? 0 : bytes));
    reserved.keySet().retainAll(kept);
  }

  boolean isEmpty() {
    return reserved.isEmpty();
  }

  /** Returns whether all of these servers have room reserved. */
  boolean reserveOn(List<ServerId> newcomers, long bytes, MoveNeed need, boolean hasShrunk) {
    for (ServerId server : newcomers) {
      if (!reserved.containsKey(server)) {
        boolean mayTry = !server.equals(outgrown) || clock.nanos() >= retryNanos;
        if (mayTry && memory.reserveOn(server, bytes, need)) {
          reserved.put(server, bytes);
        }
      } else if (group.lacksMemoryAt(server) && (hasShrunk || hasLostRoom(server, bytes, need))) {
        memory.releaseOn(server, reserved.remove(server));
        outgrown = server;
        int spread = Math.floorMod(group.id().number(), RETRY_SPREAD_SECONDS);
        retryNanos = clock.nanos() + SECONDS.toNanos(RETRY_SECONDS + spread);
      }
    }
    return reserved.size() == newcomers.size();
  }

  private boolean hasLostRoom(ServerId server, long bytes, MoveNeed need) {
    return need != MoveNeed.REPAIR && !server.equals(outgrown) && memory.isOutgrown(server, bytes);
  }
}
