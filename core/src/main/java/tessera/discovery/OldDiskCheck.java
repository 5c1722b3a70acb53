package tessera.discovery;

import java.util.List;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;

/**
 * Stops a sole seed from going on alone on a disk from before the directory grew. Such a replica is
 * a quorum by itself, and would give out group numbers a second time.
 *
 * <p>The evidence is a roster, and not a {@code seq}. A sound replica may be behind a mirror while
 * it replays its log, and an old one may overtake the directory with edits of its own. But no
 * roster can follow a roster of one unless its member has logged it.
 */
public final class OldDiskCheck implements DirectoryMirror.Listener {
  private final ServerId self;
  private final DirectoryMirror mirror;
  private final ReplicaManager groups;
  private final BoardTable boards;

  public OldDiskCheck(
      ServerId self, DirectoryMirror mirror, ReplicaManager groups, BoardTable boards) {
    this.self = self;
    this.mirror = mirror;
    this.groups = groups;
    this.boards = boards;
    boards.addCloseListener(this::onClosed);
    mirror.addListener(this);
  }

  /** Keeps the edits of a board that the old replica made. Its number may be another board's. */
  @Override
  public void onStrayBoard(BoardEntry board) {
    Board replica = boards.get(board.group());
    if (replica != null && replica.name().equals(board.name()) && replica.hasAppliedEdits()) {
      groups.disown(board.group());
    }
  }

  /** Takes the epoch of the directory's roster from a peer's mirror that knows of no loss. */
  void onEpochInstalled(long epoch) {
    groups.onEpochInstalled(DirectoryApp.GROUP, epoch);
  }

  /** Drops what came of the old replica, whether a mirror or a member has exposed it. */
  private void onClosed(GroupId group) {
    if (!group.equals(DirectoryApp.GROUP) || mirror.isDisowned()) {
      return;
    }
    Roster mirrored = mirror.directory().roster();
    if (mirrored.servers().equals(List.of(self))
        && mirrored.era() == 0
        && groups.lostCopies() > 0
        && groups.rosterInTombstone(group).filter(last -> last.era() == 0).isPresent()) {
      mirror.disown();
      for (BoardEntry board : mirror.directory().boards()) {
        Board replica = boards.get(board.group());
        if (board.founding() != null && replica != null && !replica.hasAppliedEdits()) {
          groups.dissolve(board.group()); // The number may be another board's.
        }
      }
    }
  }
}
