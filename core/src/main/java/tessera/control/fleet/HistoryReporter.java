package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Holding;
import tessera.group.api.Roster;
import tessera.runtime.Clock;

/**
 * Tells the directory whether a board with stand-ins could do without its absentees' history. A
 * group lets a dead member go only once a majority has the whole history. An absentee has left its
 * group already, so the directory must apply that rule.
 */
public final class HistoryReporter implements DirectoryMirror.Listener {
  private static final long LOOK_NANOS = SECONDS.toNanos(1);
  private static final int MAX_REPORTS = 512;

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final Clock.Timer timer;
  private final Set<GroupId> watched = new LinkedHashSet<>();
  private boolean isReporting;

  public HistoryReporter(
      ServerId self,
      DirectoryMirror mirror,
      DirectoryClient directory,
      BoardTable boards,
      Clock clock) {
    this.self = self;
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.timer = clock.timer(this::look);
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    if (isWatched(board)) {
      watched.add(board.group());
      timer.setWithin(LOOK_NANOS);
    }
  }

  private boolean isWatched(BoardEntry board) {
    return board.regulars() != null && !board.isDirectory() && board.roster().contains(self);
  }

  private void look() {
    var lacking = new ArrayList<GroupId>();
    var whole = new ArrayList<GroupId>();
    for (GroupId id : List.copyOf(watched)) {
      BoardEntry board = mirror.directory().boardOf(id);
      Board replica = boards.get(id);
      if (board == null || !isWatched(board)) {
        watched.remove(id);
      } else if (replica != null && lacking.size() + whole.size() < MAX_REPORTS) {
        Group group = replica.group();
        boolean isOurs = group.status() == Group.Status.MEMBER && self.equals(group.sequencer());
        // A board without a majority has no sequencer to speak for it.
        boolean lacks = isOurs ? !hasWholeMajority(group) : group.status() == Group.Status.STALLED;
        if (lacks && board.needsAbsentees() == null && !board.absentees().isEmpty()) {
          lacking.add(id);
        } else if (isOurs && !lacks && board.needsAbsentees() != null) {
          whole.add(id);
        }
      }
    }
    if (!isReporting && !(lacking.isEmpty() && whole.isEmpty())) {
      isReporting = true;
      var note = new DirectoryChange.NoteHistories(lacking, whole);
      directory.submit(
          new DirectoryChange.Within(mirror.directory().cluster(), note),
          unused -> isReporting = false);
    }
    if (!watched.isEmpty()) {
      timer.setWithin(LOOK_NANOS);
    }
  }

  private static boolean hasWholeMajority(Group group) {
    Roster roster = group.roster();
    return Holding.isWholeOnMajority(roster.size(), roster.servers(), group::holdingOf);
  }
}
