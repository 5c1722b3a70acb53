package tessera.control.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.MoveNeed;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.DirectoryClient;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Holding;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;
import tessera.routing.MonitoredServers;
import tessera.runtime.Clock;

/**
 * Reconciles this server's replicas with the directory. It gives each group the next roster that
 * the directory wants, reports installed rosters to the directory, and completes the deletion of
 * boards. Its timer runs only while some board is in transition.
 */
public final class RosterReconciler implements DirectoryMirror.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(RosterReconciler.class);

  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(50);

  /**
   * After this long, any member does the sequencer's work, because the sequencer may be cut off or
   * far behind.
   */
  private static final long HELP_AFTER_NANOS = SECONDS.toNanos(2);

  private static final long RETRY_NANOS = SECONDS.toNanos(1);
  private static final long WARN_AFTER_NANOS = SECONDS.toNanos(60);

  /** A move takes the last of a server's memory only after two searches for a better place. */
  private static final long SEARCH_NANOS = 2 * RoomFinder.INTERVAL_NANOS + RETRY_NANOS;

  private static final int MAX_REPORTS = 512;

  private static final class Task {
    /** When this replica first had something to tell the directory, or to multicast. */
    long pendingSinceNanos = Clock.NEVER;

    long quietUntilNanos;

    /** When the move began to wait for memory, or that was last logged. */
    long waitingSinceNanos = Clock.NEVER;

    long nextRedirectNanos = Clock.NEVER;

    /** Since when the board has had a newcomer, and has lacked a member. */
    long exposedSinceNanos = Clock.NEVER;

    /** Since when the board has had a newcomer. */
    long invitedSinceNanos = Clock.NEVER;

    /** Since when a member that has yet to copy the history has been away. */
    long interruptedSinceNanos = Clock.NEVER;
  }

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final ReplicaManager groups;
  private final MonitoredServers monitoredServers;
  private final RoomFinder roomFinder;
  private final long replaceAfterNanos;
  private final Clock clock;
  private final Clock.Timer sweeper;

  /** At most one for each replica. */
  private final Map<GroupId, Task> open = new LinkedHashMap<>();

  private boolean isReporting;
  private boolean mayLackEras;

  public RosterReconciler(
      ServerId self,
      DirectoryMirror mirror,
      DirectoryClient directory,
      BoardTable boards,
      ReplicaManager groups,
      MonitoredServers monitoredServers,
      FleetSettings settings,
      Clock clock) {
    this.self = self;
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.groups = groups;
    this.monitoredServers = monitoredServers;
    this.roomFinder = new RoomFinder(self, mirror, monitoredServers);
    this.replaceAfterNanos = settings.replaceAfterNanos();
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

  @Override
  public void onPositionChanged(FleetPosition position) {
    if (position.id().sameHost(self)) {
      boards.all().forEach(replica -> replica.group().declineToJoin(!position.isActive()));
    }
  }

  @Override
  public void onAdvanced(Event event) {
    if (mayLackEras != mirror.directory().mayLackEras()) {
      mayLackEras = !mayLackEras;
      List.copyOf(boards.all()).forEach(this::endWatchesFarAheadOf);
    }
  }

  void onReplicaChanged(Board replica) {
    // Members that are cut off from the directory may still carry out a move that is cancelled.
    replica.group().declineToJoin(mirror.directory().isBeingEmptied(self));
    BoardEntry board = mirror.directory().boardOf(replica.group().id());
    endWatchesFarAheadOf(replica);
    if (board != null && !isAtRest(board, replica)) {
      attend(board.group());
    }
  }

  /** In any other cluster, such a watcher has seen a later era, and must go on looking for it. */
  private void endWatchesFarAheadOf(Board replica) {
    if (mirror.directory().mayLackEras() && !replica.group().id().equals(DirectoryApp.GROUP)) {
      replica.endWatchesFarAhead();
    }
  }

  private static boolean isAtRest(BoardEntry board, Board replica) {
    return board.target().isEmpty()
        && !board.isClosing()
        && board.roster().epoch() == replica.group().roster().epoch()
        && board.roster().isOfSameChain(replica.group().roster());
  }

  /**
   * Schedules a group for the next sweep. The work is deferred because notifications arrive during
   * a group's deliveries.
   */
  private void attend(GroupId group) {
    open.computeIfAbsent(group, unused -> new Task());
    sweeper.setWithin(SWEEP_NANOS);
  }

  private void sweep() {
    var installed = new ArrayList<DirectoryChange.Report.Installed>();
    for (GroupId id : List.copyOf(open.keySet())) {
      BoardEntry board = mirror.directory().boardOf(id);
      Board replica = boards.get(id);
      if (board == null || replica == null || mirror.needsSnapshot()) {
        open.remove(id);
        if (replica != null) {
          replica.room().reserveRoomOn(List.of(), MoveNeed.NONE);
          replica.room().setTooSmall(List.of());
        }
        continue;
      }
      if (!board.isDirectory()) { // The directory's own entry may lag behind its group.
        groups.onListed(id, board.roster());
      }
      replica.group().intend(board.roster(), nextRoster(board, replica));
      // A frozen replica may wait for long, and only a change of its entry or itself ends that.
      if (isAtRest(board, replica) || replica.group().isFrozen()) {
        open.remove(id);
      } else {
        step(board, replica, requireNonNull(open.get(id)), installed);
      }
    }
    if (!installed.isEmpty()) {
      isReporting = true;
      var report = new DirectoryChange.Report(installed);
      directory.submit(
          new DirectoryChange.Within(mirror.directory().cluster(), report),
          unused -> isReporting = false);
    }
    if (!open.isEmpty()) {
      sweeper.setWithin(SWEEP_NANOS);
    }
  }

  /**
   * Whether the step would drop a sound member that could stay, and keep a failed one. The
   * directory cancels such a target, but hears of a failure much later than the group.
   */
  private boolean keepsFailedMemberInstead(Roster next, Group group) {
    List<ServerId> members = group.roster().servers();
    List<ServerId> failed = group.waitingFor();
    return members.stream().anyMatch(it -> next.contains(it) && failed.contains(it))
        && members.stream()
            .filter(it -> !next.contains(it) && !failed.contains(it))
            .map(mirror.directory()::position)
            .anyMatch(leaver -> leaver != null && leaver.isActive());
  }

  /** A move waits while a new member has no memory for the board, or has yet to say so. */
  private @Nullable Roster nextRoster(BoardEntry board, Board replica) {
    Task task = requireNonNull(open.get(board.group()));
    replica.room().setTooSmall(List.of());
    Roster next = mirror.directory().nextRoster(board);
    Roster installed = replica.group().roster();
    if (!installed.contains(self) && replica.group().lacksMemoryAt(self)) {
      return null; // This learner erases itself, unless the members still announce its move.
    } else if (next != null && keepsFailedMemberInstead(next, replica.group())) {
      return null;
    }
    List<ServerId> newcomers =
        next == null || !installed.contains(self)
            ? List.of()
            : next.servers().stream()
                .filter(server -> !installed.contains(server) && !board.roster().contains(server))
                .toList();
    if (awaitsInterruptedCopy(replica, next, task)) {
      return null;
    }
    task.invitedSinceNanos =
        newcomers.isEmpty() ? Clock.NEVER : Math.min(task.invitedSinceNanos, clock.nanos());
    // A stand-in is a precaution, and so takes none of a server's reserve.
    boolean isStandIn = newcomers.stream().anyMatch(board.standIns()::contains);
    MoveNeed need = isStandIn ? MoveNeed.NONE : needOf(replica.group(), task);
    // A slow server's own boards need all of its time, so it stands in only if no other can.
    Predicate<ServerId> isSpared =
        isStandIn && !hasSearchedSince(task.invitedSinceNanos)
            ? monitoredServers::isSlow
            : unused -> false;
    // A learner that another member has invited may itself have taken the room that is missing.
    if ((newcomers.stream().noneMatch(isSpared) && replica.room().reserveRoomOn(newcomers, need))
        || newcomers.stream().allMatch(replica.group()::isReadyToJoin)) {
      return next;
    }
    newcomers.forEach(monitoredServers::use);
    if (need != MoveNeed.NONE
        || (board.replicas() > installed.size() && hasSearchedSince(task.invitedSinceNanos))) {
      replica
          .room()
          .setTooSmall(
              newcomers.stream()
                  .filter(it -> monitoredServers.isAlive(it) && !replica.room().fitsOn(it, need))
                  .toList());
    }
    task.waitingSinceNanos = Math.min(task.waitingSinceNanos, clock.nanos());
    if (clock.nanos() - task.waitingSinceNanos > WARN_AFTER_NANOS) {
      task.waitingSinceNanos = clock.nanos();
      LOG.warn(
          "board {} does not move until {} reports the memory for it", board.name(), newcomers);
    }
    boolean isDue = clock.nanos() >= task.nextRedirectNanos;
    if (isDue || task.nextRedirectNanos == Clock.NEVER) {
      task.nextRedirectNanos = clock.nanos() + RoomFinder.INTERVAL_NANOS;
    }
    DirectoryChange redirect = isDue ? roomFinder.redirect(board, replica, need, isSpared) : null;
    if (redirect != null) {
      directory.submit(redirect, unused -> {});
    }
    return null;
  }

  private MoveNeed needOf(Group group, Task task) {
    Roster installed = group.roster();
    // The group also waits for a learner that it has yet to hear from, which is no loss.
    boolean isExposed =
        task.invitedSinceNanos != Clock.NEVER
            && (installed.size() < 3 || group.waitingFor().stream().anyMatch(installed::contains));
    task.exposedSinceNanos =
        isExposed ? Math.min(task.exposedSinceNanos, clock.nanos()) : Clock.NEVER;
    if (hasSearchedSince(task.exposedSinceNanos)) {
      return MoveNeed.REPAIR;
    }
    return hasSearchedSince(task.invitedSinceNanos)
            && installed.servers().stream().anyMatch(mirror.directory()::isBeingEmptied)
        ? MoveNeed.DRAIN
        : MoveNeed.NONE;
  }

  private boolean hasSearchedSince(long nanos) {
    return clock.nanos() - nanos > SEARCH_NANOS;
  }

  /**
   * Whether a server that is up would leave while another's copy of the history is interrupted. The
   * group waits for that one only for seconds. It gets as long as any server that is down.
   */
  private boolean awaitsInterruptedCopy(Board replica, @Nullable Roster next, Task task) {
    Group group = replica.group();
    List<ServerId> away = group.waitingFor();
    boolean isInterrupted =
        next != null
            && group.roster().servers().stream()
                .anyMatch(it -> !next.contains(it) && !away.contains(it))
            && group.serversThatAre(Holding.LACKING).stream()
                .anyMatch(
                    it ->
                        next.contains(it)
                            && away.contains(it)
                            && !mirror.directory().isGivenUp(it));
    task.interruptedSinceNanos =
        isInterrupted ? Math.min(task.interruptedSinceNanos, clock.nanos()) : Clock.NEVER;
    return isInterrupted
        && (mirror.directory().isReplacementPaused()
            || clock.nanos() - task.interruptedSinceNanos < replaceAfterNanos);
  }

  private void step(
      BoardEntry board,
      Board replica,
      Task task,
      List<DirectoryChange.Report.Installed> installed) {
    Roster roster = replica.group().roster();
    boolean isAhead = roster.epoch() > board.roster().epoch();
    if (!isAhead && !board.isClosing()) {
      task.pendingSinceNanos = Clock.NEVER;
      task.quietUntilNanos = 0;
      return;
    }
    task.pendingSinceNanos = Math.min(task.pendingSinceNanos, clock.nanos());
    boolean isOurs =
        self.equals(replica.group().sequencer())
            || clock.nanos() - task.pendingSinceNanos > HELP_AFTER_NANOS;
    if (!isOurs || clock.nanos() < task.quietUntilNanos) {
      return;
    }
    if (isAhead) {
      if (!isReporting && installed.size() < MAX_REPORTS) {
        installed.add(new DirectoryChange.Report.Installed(board.group(), roster));
        task.quietUntilNanos = clock.nanos() + RETRY_NANOS;
      }
    } else if (replica.group().status() == Group.Status.MEMBER) {
      replica.closing().seal();
      if (replica.closing().windUp()) {
        directory.submit(
            new DirectoryChange.Forget(board.group(), replica.closing().owedCommits()),
            unused -> {});
        task.quietUntilNanos = clock.nanos() + RETRY_NANOS;
      }
    } else if (replica.group().lacksMemoryAt(self)) {
      replica.room().useMemoryReserve();
    }
  }
}
