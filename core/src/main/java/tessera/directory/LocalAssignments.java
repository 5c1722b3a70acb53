package tessera.directory;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import tessera.base.ServerId;
import tessera.group.api.GroupId;

/**
 * The founded groups that the mirror assigns to one server, excluding those that the server is
 * leaving.
 */
public final class LocalAssignments implements DirectoryMirror.Listener {
  private final ServerId server;
  private final Set<GroupId> groups = new LinkedHashSet<>();

  public LocalAssignments(ServerId server, DirectoryMirror mirror) {
    this.server = server;
    mirror.addListener(this);
  }

  public Collection<GroupId> groups() {
    return Collections.unmodifiableSet(groups);
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    if (board.founding() == null
        && board.roster().contains(server)
        && !board.leavers().contains(server)) {
      groups.add(board.group());
    } else {
      groups.remove(board.group());
    }
  }

  @Override
  public void onBoardGone(BoardEntry board) {
    groups.remove(board.group());
  }
}
