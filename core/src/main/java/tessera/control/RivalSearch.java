package tessera.control;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.replica.ReplicaManager;
import tessera.runtime.Clock;

/**
 * Looks for another side of the directory among the servers that are listed as down, once the
 * directory has been through an accepted loss. Two sides that share no server have no other reason
 * to speak, and would both go on for good on a whole network. When one has given way, the other
 * brings the sides of each board together.
 */
public final class RivalSearch implements DirectoryMirror.Listener {
  private static final long PERIOD_NANOS = SECONDS.toNanos(1);
  private static final int SERVERS_AT_A_TIME = 16;

  private final DirectoryMirror mirror;
  private final BoardTable boards;
  private final ReplicaManager groups;
  private final Clock.Timer timer;
  private int next;

  public RivalSearch(
      DirectoryMirror mirror, BoardTable boards, ReplicaManager groups, Clock clock) {
    this.mirror = mirror;
    this.boards = boards;
    this.groups = groups;
    this.timer = clock.timer(this::search);
  }

  @Override
  public void onAdvanced(Event event) {
    if (mirror.directory().eraNumber() > 0) {
      timer.setWithin(PERIOD_NANOS);
    }
  }

  private void search() {
    Board own = boards.get(DirectoryApp.GROUP);
    if (own == null) {
      return;
    }
    List<ServerId> down =
        mirror.directory().positions().stream()
            .filter(FleetPosition::isDown)
            .map(FleetPosition::id)
            .toList();
    if (down.isEmpty()) {
      return;
    }
    timer.setWithin(PERIOD_NANOS);
    if (own.group().isSequencer()) {
      for (int left = Math.min(down.size(), SERVERS_AT_A_TIME); left > 0; left--) {
        next = (next + 1) % down.size();
        groups.sendNotice(down.get(next), DirectoryApp.GROUP);
      }
    }
  }
}
