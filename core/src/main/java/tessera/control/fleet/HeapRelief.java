package tessera.control.fleet;

import static java.util.Comparator.comparingLong;

import java.util.List;
import tessera.api.HeapShare;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.MoveNeed;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
import tessera.routing.MonitoredServers;
import tessera.runtime.Clock;

/**
 * Asks the directory to move boards off this server while its heap is too full for them to grow.
 * Repairs and drains may fill a server, and one full member stops a board's growth on all.
 *
 * <p>The largest boards go first. A move without need leaves as much room free as it takes, so a
 * board does not go where it would be sent away again, and does not come back.
 */
public final class HeapRelief {
  /** A fleet that is full everywhere searches for no more boards than this at a time. */
  private static final int MAX_SEARCHES = 16;

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final RoomFinder roomFinder;
  private final Clock.Timer timer;

  public HeapRelief(
      ServerId self,
      DirectoryMirror mirror,
      DirectoryClient directory,
      BoardTable boards,
      MonitoredServers monitoredServers,
      Clock clock) {
    this.self = self;
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.roomFinder = new RoomFinder(self, mirror, monitoredServers);
    this.timer = clock.timer(this::review);
  }

  public void start() {
    boards.setHeapListener(this::scheduleIfFilling);
  }

  private void scheduleIfFilling() {
    if (boards.lackToGrow(boards.heap().limitOf(HeapShare.STATES)) > 0) {
      timer.setWithin(RoomFinder.INTERVAL_NANOS);
    }
  }

  private void review() {
    scheduleIfFilling();
    List<Board> largestFirst =
        boards.all().stream().sorted(comparingLong(Board::memoryBytes).reversed()).toList();
    long leavingBytes = 0;
    int searches = 0;
    for (Board replica : largestFirst) {
      if (boards.lackToGrow(replica.memoryBytes()) <= leavingBytes || searches == MAX_SEARCHES) {
        return;
      }
      BoardEntry board = mirror.directory().boardOf(replica.group().id());
      if (board != null
          && !board.settings().pinned().contains(self.host())
          && board.roster().contains(self)) {
        searches++;
        leavingBytes +=
            isLeaving(board, replica) || sendAway(board, replica) ? replica.memoryBytes() : 0;
      }
    }
  }

  /** A move that only spreads load may be waiting for a server that is full too. */
  private boolean isLeaving(BoardEntry board, Board replica) {
    return board.leavers().contains(self)
        && (replica.group().roster().size() > board.replicas()
            || board.newcomers().stream()
                .allMatch(it -> replica.room().fitsOn(it, MoveNeed.DRAIN)));
  }

  private boolean sendAway(BoardEntry board, Board replica) {
    DirectoryChange redirect = roomFinder.sendAway(board, replica);
    if (redirect != null) {
      directory.submit(redirect, unused -> {});
    }
    return redirect != null;
  }
}
