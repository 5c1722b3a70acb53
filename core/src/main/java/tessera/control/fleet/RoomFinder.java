package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.MoveNeed;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.routing.MonitoredServers;

/**
 * Finds other servers for a board that waits for memory on those that the directory chose. The
 * directory knows neither how large a board is, nor how much memory a server has left.
 */
final class RoomFinder {
  /** How long a board waits before the first search, and between two. */
  static final long INTERVAL_NANOS = SECONDS.toNanos(5);

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final MonitoredServers monitoredServers;

  RoomFinder(ServerId self, DirectoryMirror mirror, MonitoredServers monitoredServers) {
    this.self = self;
    this.mirror = mirror;
    this.monitoredServers = monitoredServers;
  }

  /**
   * Returns a change that sends the board to servers of its cells that have reported room for it,
   * or null. A server's report arrives only once it is monitored, and so counts at the next call.
   */
  DirectoryChange.@Nullable Redirect redirect(BoardEntry board, Board replica, MoveNeed need) {
    return redirect(board, replica, need, unused -> false);
  }

  /** Works like the other form, and takes the servers that are spared to have no room. */
  DirectoryChange.@Nullable Redirect redirect(
      BoardEntry board, Board replica, MoveNeed need, Predicate<ServerId> isSpared) {
    Directory directory = mirror.directory();
    Predicate<ServerId> fits =
        server ->
            server.sameHost(self)
                ? replica.room().fitsHere(need)
                : !isSpared.test(server) && replica.room().fitsOn(server, need);
    List<ServerId> chosen = board.founding() == null ? board.newcomers() : board.involved();
    if (chosen.stream().allMatch(fits) || !directory.mayRedirect(board)) {
      return null;
    }
    return ifAcceptable(
        new DirectoryChange.Redirect(board.group(), board.target(), roomyFor(board, fits)));
  }

  /** Works like {@link #redirect}, for a board that this server has no room to keep. */
  DirectoryChange.@Nullable Redirect sendAway(BoardEntry board, Board replica) {
    List<ServerId> roomy =
        roomyFor(
            board,
            server -> !server.sameHost(self) && replica.room().fitsOn(server, MoveNeed.NONE));
    return ifAcceptable(new DirectoryChange.Redirect(board.group(), board.target(), roomy, self));
  }

  private DirectoryChange.@Nullable Redirect ifAcceptable(DirectoryChange.Redirect redirect) {
    return mirror.directory().wouldAccept(redirect) ? redirect : null;
  }

  private List<ServerId> roomyFor(BoardEntry board, Predicate<ServerId> fits) {
    Directory directory = mirror.directory();
    Set<Integer> cells =
        board.involved().stream()
            .map(directory::position)
            .filter(Objects::nonNull)
            .map(FleetPosition::cell)
            .collect(Collectors.toSet());
    return directory.positions().stream()
        .filter(position -> position.isActive() && cells.contains(position.cell()))
        .map(FleetPosition::id)
        .filter(server -> server.sameHost(self) || monitoredServers.mayBeUp(server))
        .filter(fits)
        .toList();
  }
}
