package tessera.control.fleet;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.HistoryCopier;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.api.Group;
import tessera.group.api.Holding;

/** Tells this server's histories what the directory says about the servers that have them. */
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
  public Optional<List<ServerId>> absenteesOf(Group group) {
    BoardEntry board = mirror.directory().boardOf(group.id());
    if (board == null || board.roster().epoch() < group.roster().epoch()) {
      return Optional.empty();
    }
    return Optional.of(
        Stream.ofNullable(board.regulars())
            .flatMap(List::stream)
            .filter(it -> !group.roster().contains(it))
            .toList());
  }

  @Override
  public boolean isSpareCopy(Group group) {
    BoardEntry board = mirror.directory().boardOf(group.id());
    if (board == null || !board.standIns().contains(self)) {
      return false;
    }
    // A live server leaves only once all that stay have the history.
    boolean holdsUpLeaver =
        board.leavers().stream()
            .anyMatch(it -> !it.equals(self) && !board.isRegular(it) && isUp(it));
    return !holdsUpLeaver
        && Holding.isWholeOnMajority(board.replicas(), group.roster().servers(), group::holdingOf);
  }

  @Override
  public boolean isUp(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position != null && !position.isDown();
  }
}
