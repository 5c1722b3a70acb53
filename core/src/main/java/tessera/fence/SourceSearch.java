package tessera.fence;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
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
import tessera.runtime.Clock;

/**
 * Calls the addresses at which the source of a restored cluster ran, so that its servers are met
 * whenever they return. A cluster that was restored at other addresses would otherwise serve beside
 * them for good. The directory's sequencer searches, or every member while there is none.
 */
public final class SourceSearch implements DirectoryMirror.Listener {
  private static final long PERIOD_NANOS = SECONDS.toNanos(1);

  /** A call that nobody answers takes seconds, and most of the {@link Meetings} must stay free. */
  private static final int SERVERS_AT_A_TIME = 4;

  private final DirectoryMirror mirror;
  private final BoardTable boards;
  private final Meetings meetings;
  private final Clock.Timer timer;
  private int next;

  public SourceSearch(DirectoryMirror mirror, BoardTable boards, Meetings meetings, Clock clock) {
    this.mirror = mirror;
    this.boards = boards;
    this.meetings = meetings;
    this.timer = clock.timer(this::search);
  }

  @Override
  public void onAdvanced(Event event) {
    if (!mirror.directory().formerServers().isEmpty()) {
      timer.setWithin(PERIOD_NANOS);
    }
  }

  private void search() {
    Board own = boards.get(DirectoryApp.GROUP);
    List<Address> elsewhere = own == null ? List.of() : notInUse(mirror.directory());
    if (own == null || elsewhere.isEmpty()) {
      return;
    }
    timer.setWithin(PERIOD_NANOS);
    if (own.group().isSequencer() || own.group().status() != Group.Status.MEMBER) {
      for (int left = Math.min(elsewhere.size(), SERVERS_AT_A_TIME); left > 0; left--) {
        next = (next + 1) % elsewhere.size();
        meetings.seek(elsewhere.get(next));
      }
    }
  }

  private static List<Address> notInUse(Directory copy) {
    var addresses = new LinkedHashSet<>(copy.formerServers());
    copy.positions().stream()
        .filter(it -> !it.isDown() && it.duty() != FleetPosition.Duty.REMOVED)
        .forEach(it -> addresses.remove(it.server().address()));
    return List.copyOf(addresses);
  }
}
