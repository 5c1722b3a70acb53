package tessera.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.TreeSet;
import tessera.api.Event;
import tessera.board.Board;
import tessera.board.Boards;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.Mirror;
import tessera.group.Application;
import tessera.group.Group;
import tessera.group.GroupId;
import tessera.group.Groups;
import tessera.group.Host;
import tessera.runtime.Clock;

/** Gives each of this server's groups its board, and dissolves the groups that are no more. */
public final class Tenants implements Host, Mirror.Listener {
  private static final long VETTING_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private final Mirror mirror;
  private final Groups groups;
  private final Boards boards;
  private final Steward steward;
  private final Clock.Timer vetter;

  /** The numbers of the groups here that the mirror has yet to show as founded or as gone. */
  private final TreeSet<Integer> unvetted = new TreeSet<>();

  private boolean hasSeenTombstones;

  public Tenants(Mirror mirror, Groups groups, Boards boards, Steward steward, Clock clock) {
    this.mirror = mirror;
    this.groups = groups;
    this.boards = boards;
    this.steward = steward;
    this.vetter = clock.timer(this::vet);
    mirror.addListener(this);
  }

  @Override
  public boolean admits(GroupId id) {
    return !mirror.directory().isOrphan(id);
  }

  @Override
  public Application open(Group group) {
    review(group.id());
    return boards.open(group);
  }

  @Override
  public void onRetired(GroupId id) {
    boards.close(id);
  }

  @Override
  public void onBoardGone(BoardEntry board) {
    review(board.group());
  }

  @Override
  public void onAdvanced(Event event) {
    if (!unvetted.isEmpty() || !hasSeenTombstones) {
      vetter.setWithin(VETTING_DELAY_NANOS);
    }
  }

  private void review(GroupId id) {
    unvetted.add(id.number());
    vetter.setWithin(VETTING_DELAY_NANOS);
  }

  private void vet() {
    if (mirror.needsSnapshot()) {
      return;
    }
    if (!hasSeenTombstones) {
      hasSeenTombstones = true;
      groups.tombstones().forEach(id -> unvetted.add(id.number()));
    }
    Directory directory = mirror.directory();
    for (int number : new ArrayList<>(unvetted.headSet(directory.nextGroup()))) {
      var id = new GroupId(number);
      BoardEntry board = directory.boardOf(id);
      Board replica = boards.get(id);
      if (board == null) {
        // A group that was given up never took an edit. If the mirror says otherwise, it is wrong.
        if (replica == null || replica.seq() == 0 || directory.wasDeleted(id)) {
          groups.dissolve(id);
        }
      } else if (replica != null) {
        steward.onReplicaChanged(replica);
      }
      if (board == null || board.founding() == null) {
        unvetted.remove(number);
      }
    }
  }
}
