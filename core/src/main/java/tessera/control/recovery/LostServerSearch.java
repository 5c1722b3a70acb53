package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.discovery.DirectoryClient;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;
import tessera.runtime.Clock;

/**
 * While the directory is out of reach, has each board that has been through a loss send its roster
 * to the servers that its era began without, so that their replicas freeze. They may still be a
 * majority of the former era, and otherwise only their mirrors would tell them of the new one.
 */
public final class LostServerSearch {
  private static final long PERIOD_NANOS = SECONDS.toNanos(5);

  private final BoardTable boards;
  private final ReplicaManager groups;
  private final DirectoryClient directory;
  private final Clock clock;
  private final Clock.Timer timer;

  /** The groups here that have lost servers. There is no timer while there are none. */
  private final Set<GroupId> recovered = new LinkedHashSet<>();

  public LostServerSearch(
      BoardTable boards, ReplicaManager groups, DirectoryClient directory, Clock clock) {
    this.boards = boards;
    this.groups = groups;
    this.directory = directory;
    this.clock = clock;
    this.timer = clock.timer(this::checkDirectory);
  }

  public void onReplicaChanged(Board replica) {
    if (!missingFrom(replica).isEmpty() && recovered.add(replica.group().id())) {
      timer.setWithin(PERIOD_NANOS);
    }
  }

  private static List<ServerId> missingFrom(Board replica) {
    Roster roster = replica.group().roster();
    return roster.lost().stream().filter(server -> !roster.contains(server)).toList();
  }

  private void checkDirectory() {
    recovered.removeIf(
        id -> {
          Board replica = boards.get(id);
          return replica == null || missingFrom(replica).isEmpty();
        });
    if (!recovered.isEmpty()) {
      timer.setWithin(PERIOD_NANOS);
    }
    if (!sequenced().isEmpty()) {
      directory.catchUp(clock.nanos() + PERIOD_NANOS / 2, () -> {}, unused -> search());
    }
  }

  private void search() {
    for (Board replica : sequenced()) {
      missingFrom(replica).forEach(server -> groups.sendNotice(server, replica.group().id()));
    }
  }

  private List<Board> sequenced() {
    return recovered.stream()
        .map(boards::get)
        .filter(replica -> replica != null && replica.group().isSequencer())
        .toList();
  }
}
