package tessera.control.fleet;

import java.util.List;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.HistoryCopier;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.api.Group;

/**
 * Tells this server's histories what the directory wants of them. A stand-in copies none while a
 * majority has it, and an absentee keeps its own. So an outage adds little to the survivors' disks,
 * where it would push out older edits, and leaves the history with the copies that it had.
 */
public final class HistoryPlan implements HistoryCopier.Plan {
  private final ServerId self;
  private final DirectoryMirror mirror;
  private final BoardTable boards;

  public HistoryPlan(ServerId self, DirectoryMirror mirror, BoardTable boards) {
    this.self = self;
    this.mirror = mirror;
    this.boards = boards;
  }

  /** Call it before the mirror gets a listener that asks the copier. */
  public void applyTo(HistoryCopier copier) {
    mirror.addListener(
        new DirectoryMirror.Listener() {
          @Override
          public void onBoardChanged(BoardEntry board) {
            Board replica = boards.get(board.group());
            if (replica != null) {
              copier.onPlanChanged(replica);
            }
          }
        });
  }

  @Override
  public boolean isGivenUp(ServerId peer) {
    return mirror.directory().isGivenUp(peer);
  }

  @Override
  public List<ServerId> absenteesOf(Group group) {
    BoardEntry board = mirror.directory().boardOf(group.id());
    return board == null || board.regulars() == null
        ? List.of()
        : board.regulars().stream().filter(it -> !group.roster().contains(it)).toList();
  }

  @Override
  public boolean mayPutOff(Group group) {
    BoardEntry board = mirror.directory().boardOf(group.id());
    if (board == null || !board.standIns().contains(self)) {
      return false;
    }
    // A live server leaves only once all that stay have the history.
    boolean holdsUpLeaver =
        board.leavers().stream()
            .anyMatch(it -> !it.equals(self) && !board.isRegular(it) && isUp(it));
    List<ServerId> incomplete = group.holdersOfLeavers();
    long whole =
        group.roster().servers().stream()
            .filter(it -> !it.equals(self) && isUp(it) && !incomplete.contains(it))
            .count();
    return !holdsUpLeaver && whole > board.replicas() / 2;
  }

  @Override
  public boolean isUp(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position != null && !position.isDown();
  }
}
