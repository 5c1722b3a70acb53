package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.HistoryCopier;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.replica.ReplicaManager;
import tessera.runtime.Clock;

/**
 * Tells this server's histories what the directory wants of them. A stand-in copies none while a
 * majority has it, and an absentee keeps its own. So an outage adds little to the survivors' disks,
 * where it would push out older edits, and leaves the history with the copies that it had.
 */
public final class HistoryPlan implements HistoryCopier.Plan {
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(500);

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final BoardTable boards;
  private final ReplicaManager groups;

  public HistoryPlan(
      ServerId self, DirectoryMirror mirror, BoardTable boards, ReplicaManager groups) {
    this.self = self;
    this.mirror = mirror;
    this.boards = boards;
    this.groups = groups;
  }

  /**
   * Call it before the log is recovered, and before the mirror gets a listener that asks the
   * copier.
   */
  public void applyTo(HistoryCopier copier, Clock clock) {
    Clock.Timer reviewer = clock.timer(boards.parkedHistories()::review);
    boards.parkedHistories().useExpectation(this::isExpectedBack);
    mirror.addListener(
        new DirectoryMirror.Listener() {
          @Override
          public void onBoardChanged(BoardEntry board) {
            Board replica = boards.get(board.group());
            if (replica != null) {
              copier.onPlanChanged(replica);
            }
          }

          @Override
          public void onAdvanced(Event event) {
            if (boards.parkedHistories().size() > 0) {
              reviewer.setWithin(REVIEW_NANOS);
            }
          }
        });
  }

  @Override
  public boolean isGivenUp(ServerId peer) {
    return mirror.directory().isGivenUp(peer);
  }

  @Override
  public boolean hasAbsentee(Group group) {
    BoardEntry board = mirror.directory().boardOf(group.id());
    return board != null
        && board.regulars() != null
        && !group.roster().servers().containsAll(board.regulars());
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

  private boolean isUp(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position != null && !position.isDown();
  }

  /**
   * A returning server may hear from its group before its mirror has caught up. So it keeps its
   * history until the directory has shown a plan without it.
   */
  private boolean isExpectedBack(GroupId group) {
    Directory directory = mirror.directory();
    BoardEntry board = directory.boardOf(group);
    boolean isWanted =
        board == null
            ? !directory.isOrphan(group)
            : board.isRegular(self) || board.intended().contains(self);
    return isWanted
        && !group.equals(DirectoryApp.GROUP)
        && groups.rosterInTombstone(group).isPresent();
  }
}
