package tessera.node;

import java.util.HashSet;
import java.util.Set;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryMirror;
import tessera.directory.LocalAssignments;
import tessera.group.api.Group;
import tessera.group.api.GroupId;

/**
 * The groups that are assigned to this server, but whose replica is missing or has not caught up.
 * The set is updated at each change, so that a probe of readiness or a scrape of the metrics never
 * visits every replica.
 */
final class LaggingReplicas implements DirectoryMirror.Listener {
  private final LocalAssignments assignments;
  private final BoardTable boards;
  private final Set<GroupId> lagging = new HashSet<>();

  /** The assignments must already listen to the mirror, so that they learn of a change first. */
  LaggingReplicas(DirectoryMirror mirror, LocalAssignments assignments, BoardTable boards) {
    this.assignments = assignments;
    this.boards = boards;
    mirror.addListener(this);
    boards.addListener(replica -> review(replica.group().id()));
    boards.addCloseListener(this::review);
  }

  boolean isEmpty() {
    return lagging.isEmpty();
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    review(board.group());
  }

  @Override
  public void onBoardGone(BoardEntry board) {
    review(board.group());
  }

  private void review(GroupId group) {
    if (assignments.groups().contains(group) && !isCaughtUpIn(group)) {
      lagging.add(group);
    } else {
      lagging.remove(group);
    }
  }

  private boolean isCaughtUpIn(GroupId group) {
    Board replica = boards.get(group);
    return replica != null
        && replica.isCreated()
        && replica.group().status() != Group.Status.CATCHING_UP
        && replica.group().status() != Group.Status.DIVERGED;
  }
}
