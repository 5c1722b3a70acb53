package tessera.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.Boards;
import tessera.cluster.DirectoryClient;
import tessera.directory.BoardEntry;
import tessera.directory.Change;
import tessera.directory.Mirror;
import tessera.group.Group;
import tessera.group.GroupId;
import tessera.group.Roster;
import tessera.runtime.Clock;

/**
 * Keeps this server's replicas and the directory in step. It tells each group the next roster that
 * the directory wants, tells the directory the one that the group has installed, and sees a board
 * that is being deleted to its end. It has a timer only while some board is in between.
 */
public final class Steward implements Mirror.Listener {
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(50);

  /** After this, any member does the sequencer's part: that one may be cut off, or far behind. */
  private static final long HELP_AFTER_NANOS = SECONDS.toNanos(2);

  private static final long RETRY_NANOS = SECONDS.toNanos(1);
  private static final int MAX_REPORTS = 512;

  private static final class Errand {
    /** When this replica first had something to tell the directory, or to multicast. */
    long owedSinceNanos = Clock.NEVER;

    long quietUntilNanos;
  }

  private final ServerId self;
  private final Mirror mirror;
  private final DirectoryClient directory;
  private final Boards boards;
  private final Clock clock;
  private final Clock.Timer sweeper;

  /** At most one for each replica. */
  private final Map<GroupId, Errand> open = new LinkedHashMap<>();

  private boolean isReporting;

  public Steward(
      ServerId self, Mirror mirror, DirectoryClient directory, Boards boards, Clock clock) {
    this.self = self;
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.clock = clock;
    this.sweeper = clock.timer(this::sweep);
    mirror.addListener(this);
    boards.addListener(this::onReplicaChanged);
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    if (boards.get(board.group()) != null && board.founding() == null) {
      attend(board.group());
    }
  }

  void onReplicaChanged(Board replica) {
    BoardEntry board = mirror.directory().boardOf(replica.group().id());
    if (board != null && !isAtRest(board, replica)) {
      attend(board.group());
    }
  }

  private static boolean isAtRest(BoardEntry board, Board replica) {
    return board.target().isEmpty()
        && !board.isClosing()
        && board.roster().epoch() == replica.group().roster().epoch();
  }

  /** News comes from within a group's deliveries, so it is acted on afterwards. */
  private void attend(GroupId group) {
    open.computeIfAbsent(group, unused -> new Errand());
    sweeper.setWithin(SWEEP_NANOS);
  }

  private void sweep() {
    var installed = new ArrayList<Change.Report.Installed>();
    for (GroupId id : List.copyOf(open.keySet())) {
      BoardEntry board = mirror.directory().boardOf(id);
      Board replica = boards.get(id);
      if (board == null || replica == null || mirror.needsSnapshot()) {
        open.remove(id);
        continue;
      }
      replica.group().intend(board.roster(), mirror.directory().nextRoster(board));
      if (isAtRest(board, replica)) {
        open.remove(id);
      } else {
        step(board, replica, requireNonNull(open.get(id)), installed);
      }
    }
    if (!installed.isEmpty()) {
      isReporting = true;
      directory.submit(new Change.Report(installed), unused -> isReporting = false);
    }
    if (!open.isEmpty()) {
      sweeper.setWithin(SWEEP_NANOS);
    }
  }

  private void step(
      BoardEntry board, Board replica, Errand errand, List<Change.Report.Installed> installed) {
    Roster roster = replica.group().roster();
    boolean isAhead = roster.epoch() > board.roster().epoch();
    if (!isAhead && !board.isClosing()) {
      errand.owedSinceNanos = Clock.NEVER;
      errand.quietUntilNanos = 0;
      return;
    }
    errand.owedSinceNanos = Math.min(errand.owedSinceNanos, clock.nanos());
    boolean isOurs =
        self.equals(replica.group().sequencer())
            || clock.nanos() - errand.owedSinceNanos > HELP_AFTER_NANOS;
    if (!isOurs || clock.nanos() < errand.quietUntilNanos) {
      return;
    }
    if (isAhead) {
      if (!isReporting && installed.size() < MAX_REPORTS) {
        installed.add(new Change.Report.Installed(board.group(), roster));
        errand.quietUntilNanos = clock.nanos() + RETRY_NANOS;
      }
    } else if (replica.group().status() == Group.Status.MEMBER) {
      replica.seal();
      if (replica.isWoundUp()) {
        directory.submit(new Change.Forget(board.group()), unused -> {});
        errand.quietUntilNanos = clock.nanos() + RETRY_NANOS;
      }
    }
  }
}
