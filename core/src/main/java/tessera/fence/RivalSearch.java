package tessera.fence;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import tessera.api.Event;
import tessera.base.Address;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.api.Group;
import tessera.link.DatagramLinks;
import tessera.runtime.Clock;

/**
 * Greets the servers that a recovered directory lists as down or has lost, so that they are met if
 * they run. Two sides that share no board and no seed have no other reason to speak, and would both
 * serve for good on a whole network. The sequencer searches, or every member while there is none.
 */
public final class RivalSearch implements DirectoryMirror.Listener {
  private static final long PERIOD_NANOS = SECONDS.toNanos(1);
  private static final int SERVERS_AT_A_TIME = 16;

  private final DirectoryMirror mirror;
  private final BoardTable boards;
  private final DatagramLinks links;
  private final Clock.Timer timer;
  private int next;

  public RivalSearch(DirectoryMirror mirror, BoardTable boards, DatagramLinks links, Clock clock) {
    this.mirror = mirror;
    this.boards = boards;
    this.links = links;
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
    Directory copy = mirror.directory();
    List<Address> absent =
        copy.positions().stream()
            .filter(position -> isAbsent(position, copy))
            .map(position -> position.server().address())
            .toList();
    if (absent.isEmpty()) {
      return;
    }
    timer.setWithin(PERIOD_NANOS);
    if (own.group().isSequencer() || own.group().status() != Group.Status.MEMBER) {
      for (int left = Math.min(absent.size(), SERVERS_AT_A_TIME); left > 0; left--) {
        next = (next + 1) % absent.size();
        links.probe(absent.get(next));
      }
    }
  }

  /**
   * Nobody reports a removed server as down, nor any server while the directory has no majority.
   */
  private boolean isAbsent(FleetPosition position, Directory copy) {
    return position.isDown()
        || (links.sessionWith(position.id()) == null
            && (position.duty() == FleetPosition.Duty.REMOVED
                || copy.roster().lost().contains(position.id())));
  }
}
