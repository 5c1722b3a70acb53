package tessera.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.TreeSet;
import tessera.board.Board;
import tessera.board.Boards;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.Mirror;
import tessera.group.Application;
import tessera.group.Group;
import tessera.group.GroupId;
import tessera.group.Groups;
import tessera.group.Host;
import tessera.runtime.Clock;

/** Gives each of this server's groups its board, and dissolves the groups that were given up. */
final class Tenants implements Host, Mirror.Listener {
  private static final long VETTING_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private final Mirror mirror;
  private final Groups groups;
  private final Boards boards;
  private final Clock.Timer vetter;

  /** The numbers of the groups here that the mirror has yet to show as founded or as given up. */
  private final TreeSet<Integer> unvetted = new TreeSet<>();

  Tenants(Mirror mirror, Groups groups, Boards boards, Clock clock) {
    this.mirror = mirror;
    this.groups = groups;
    this.boards = boards;
    this.vetter = clock.timer(this::vet);
    mirror.addListener(this);
  }

  @Override
  public boolean admits(GroupId id) {
    return !mirror.directory().isOrphan(id);
  }

  @Override
  public Application open(Group group) {
    if (!group.id().equals(DirectoryApp.GROUP)) {
      unvetted.add(group.id().number());
      vetter.setWithin(VETTING_DELAY_NANOS);
    }
    return boards.open(group);
  }

  @Override
  public void onRetired(GroupId id) {
    boards.close(id);
  }

  @Override
  public void onAdvanced() {
    if (!unvetted.isEmpty()) {
      vetter.setWithin(VETTING_DELAY_NANOS);
    }
  }

  private void vet() {
    if (mirror.needsSnapshot()) {
      return;
    }
    Directory directory = mirror.directory();
    for (int number : new ArrayList<>(unvetted.headSet(directory.nextGroup()))) {
      var id = new GroupId(number);
      BoardEntry board = directory.boardOf(id);
      if (board == null && !hasEdits(id)) {
        groups.dissolve(id);
        boards.close(id);
      }
      if (board == null || board.founding() == null) {
        unvetted.remove(number);
      }
    }
  }

  /** A group that was given up never took an edit. If the mirror says otherwise, it is wrong. */
  private boolean hasEdits(GroupId id) {
    Board replica = boards.get(id);
    return replica != null && replica.seq() > 0;
  }
}
