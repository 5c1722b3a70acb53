package tessera.board;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.archive.Archive;
import tessera.base.ServerId;
import tessera.board.machine.BoardRefusals;
import tessera.group.api.Group;
import tessera.liveness.Liveness;

/**
 * Lets a board take edits only while a majority of its members has room for them in its history.
 *
 * <p>A member whose {@linkplain Archive#isFull archive is full} stays at work, so that it hears of
 * a shorter retention or a purge. If the others go on, it leaves the new edits to them, and copies
 * those once it has room.
 */
record HistoryRoom(Board board, BoardResources resources) {
  private static final Answer FULL =
      BoardRefusals.overloaded(
          "the history has filled the disks of this board's servers: grow them, add servers, lower"
              + " a retention, or purge a board");

  /** Returns the answer to a request that would add edits, or null if it may go on. */
  @Nullable Answer refusal() {
    List<ServerId> servers = board.group().roster().servers();
    for (int i = 0; i < servers.size(); i++) {
      if (isFull(servers.get(i))) {
        return !board.needsWholeHistory() || isOnMajority() ? null : FULL;
      }
    }
    return null;
  }

  /** Whether a majority is at work, and records new edits. */
  boolean isOnMajority() {
    Group group = board.group();
    return group.roster().servers().stream()
            .filter(it -> !isFull(it) && isAlive(it) && group.isWorkingAt(it))
            .count()
        >= group.roster().majority();
  }

  private boolean isFull(ServerId server) {
    return resources.liveness().hasFullStore(server);
  }

  private boolean isAlive(ServerId server) {
    return server.equals(resources.self())
        || resources.liveness().verdict(server) == Liveness.Verdict.ALIVE;
  }
}
