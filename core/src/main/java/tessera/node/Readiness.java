package tessera.node;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.HistoryCopier;
import tessera.control.survey.AuditCopies;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.ServerRegistration;
import tessera.group.ServerIdentity;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.replica.ReplicaManager;
import tessera.kept.CopyRefill;

/**
 * Decides whether this server has caught up, which tells the operator that the next server or disk
 * may be touched. Every server needs a current replica of each board whose roster it is on, even if
 * it is leaving, because it counts in that roster's majority until it has left.
 *
 * <p>A server with a new disk must also see the copies made good that the old disk may have held,
 * and the directory's rosters do not show them all. It waits for the boards that are moving to it,
 * which may have admitted it already, and for those that an accepted loss has left with too few
 * copies, and for the audit log. Once it has been ready it no longer does, or one board could take
 * a whole fleet out of its load balancer. Any other disk may be old or damaged, so its server waits
 * for such a board if it has held a copy of it.
 *
 * <p>After each start, a server also waits for the history that it lacks, and for that of the
 * replicas which others rebuild for its {@link FormerLanes}, and for its places back from
 * stand-ins. A replica that arrives later does not take it out of its load balancer: the roster and
 * the status wait for that copy instead.
 *
 * <p>It waits as well for the kept copies that it may have lost ({@link CopyRefill}).
 *
 * <p>A replica counts only once the disk has synced that it has caught up.
 *
 * <p>The sets are updated at each change, so that a probe or a scrape never visits every replica.
 */
final class Readiness implements DirectoryMirror.Listener {
  private final ServerId self;
  private final ServerIdentity identity;
  private final ServerRegistration registration;
  private final DirectoryMirror mirror;
  private final ReplicaManager groups;
  private final BoardTable boards;
  private final HistoryCopier historyCopier;
  private final FormerLanes formerLanes;
  private final Supplier<AuditCopies> auditCopies;
  private final Supplier<CopyRefill> keptCopies;
  private final Consumer<Runnable> afterSync;
  private final Set<GroupId> lagging = new HashSet<>();

  /** Counts the occasions on which a replica may have caught up, beginning with the start. */
  private long arrivals = 1;

  private long syncingArrivals;
  private long syncedArrivals;
  private boolean hasCopiedHistory;
  private boolean hasKeptCopies;
  private int listedLanes = 1;

  Readiness(
      ServerId self,
      ServerIdentity identity,
      ServerRegistration registration,
      DirectoryMirror mirror,
      ReplicaManager groups,
      BoardTable boards,
      HistoryCopier historyCopier,
      FormerLanes formerLanes,
      Supplier<AuditCopies> auditCopies,
      Supplier<CopyRefill> keptCopies,
      Consumer<Runnable> afterSync) {
    this.self = self;
    this.identity = identity;
    this.registration = registration;
    this.mirror = mirror;
    this.groups = groups;
    this.boards = boards;
    this.historyCopier = historyCopier;
    this.formerLanes = formerLanes;
    this.auditCopies = auditCopies;
    this.keptCopies = keptCopies;
    this.afterSync = afterSync;
    if (self.lane() == 0 && identity.isDiskNew() && identity.cluster() != 0) {
      // An earlier run may have found that this server was replaced, which no longer shows.
      formerLanes.onCopyLacking();
    }
    historyCopier.setListener(this::noteIfFilled);
    mirror.addListener(this);
    boards.addListener(replica -> onReplicaChanged(replica.group().id()));
    boards.addCloseListener(this::onReplicaChanged);
  }

  boolean hasCaughtUp() {
    return hasReplicas()
        && !identity.isDiskNew()
        && hasKeptCopies
        && (hasCopiedHistory || hasHistory());
  }

  private boolean hasReplicas() {
    return registration.hasJoined() && lagging.isEmpty() && syncedArrivals == arrivals;
  }

  private boolean hasHistory() {
    return !historyCopier.isBusy() && formerLanes.areMadeGood();
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    review(board.group());
  }

  @Override
  public void onBoardGone(BoardEntry board) {
    review(board.group());
  }

  /** The replicas on the disk are opened after the mirror has been read from it. */
  @Override
  public void onPositionChanged(FleetPosition position) {
    if (position.id().sameHost(self)) {
      if (mayHaveBeenReplaced(position)) {
        formerLanes.onCopyLacking();
      }
      if (position.server().laneCount() != listedLanes) {
        mirror.directory().boards().forEach(this::onBoardChanged);
      }
      listedLanes = position.server().laneCount();
      boards.all().forEach(replica -> review(replica.group().id()));
    }
  }

  /** Nobody records which boards such a server has held. Its first lane asks for all of them. */
  private boolean mayHaveBeenReplaced(FleetPosition position) {
    return position.id().equals(self)
        && self.lane() == 0
        && identity.isDiskNew()
        && (position.isDown() || !position.isActive());
  }

  @Override
  public void onAdvanced(Event event) {
    if (!registration.hasJoined()) {
      keptCopies.get().noteRecord();
    }
    noteIfFilled();
  }

  private void onReplicaChanged(GroupId group) {
    review(group);
    noteIfFilled();
  }

  private void noteIfFilled() {
    syncIfCaughtUp();
    // A recovered directory lacks the record of the copies until their servers have reported.
    if (registration.hasJoined() && !(identity.isDiskNew() && mirror.directory().isRecovering())) {
      hasKeptCopies = keptCopies.get().isDone(this::noteIfFilled);
    }
    if (!hasReplicas()) {
      return;
    }
    formerLanes.inquire(this::noteIfFilled);
    if (hasHistory()) {
      hasCopiedHistory = true;
      if (identity.isDiskNew()
          && !mirror.directory().isRecovering()
          && hasKeptCopies
          && auditCopies.get().areRefilled(this::noteIfFilled)) {
        identity.onDiskFilled();
      }
    }
  }

  private void review(GroupId group) {
    BoardEntry board = mirror.directory().boardOf(group);
    if (board != null && board.founding() == null && isAwaited(board)) {
      lagging.add(group);
    } else if (lagging.remove(group)) {
      arrivals++;
      syncIfCaughtUp();
    }
  }

  private void syncIfCaughtUp() {
    if (syncingArrivals < arrivals && registration.hasJoined() && lagging.isEmpty()) {
      long syncing = arrivals;
      syncingArrivals = syncing;
      afterSync.accept(
          () -> {
            syncedArrivals = syncing;
            noteIfFilled();
          });
    }
  }

  /**
   * Whether the board has yet to replace a copy that was on a lane which this server no longer has.
   * Between the two steps of that move, only its target shows it.
   */
  private boolean lacksCopyOfGoneLane(BoardEntry board) {
    ServerId lane =
        board.absentees().stream()
            .filter(self::sameHost)
            .findAny()
            .orElse(board.roster().laneOn(self));
    if (lane == null) {
      return board.roster().size() < board.replicas()
          && board.target().stream().anyMatch(self::sameHost)
          && identity.isDiskNew();
    }
    FleetPosition position = mirror.directory().position(lane);
    return position != null && position.isGone();
  }

  private boolean isAwaited(BoardEntry board) {
    if (lacksCopyOfGoneLane(board)) {
      formerLanes.onCopyLacking();
      return true;
    } else if (board.absentees().contains(self) && !hasCopiedHistory) {
      return true;
    } else if (board.isExposedWithout(self) && (identity.isDiskNew() || hasHeld(board.group()))) {
      return true;
    }
    boolean needsReplica =
        board.roster().contains(self)
            ? !hasLeft(board)
            : identity.isDiskNew() && board.target().contains(self);
    return needsReplica && !isCaughtUpIn(board.group());
  }

  private boolean hasHeld(GroupId group) {
    return boards.get(group) != null || groups.rosterInTombstone(group).isPresent();
  }

  /**
   * Whether the group has let this server go, and the directory has yet to hear of it. A regular is
   * then about to be an absentee, and waits for its place like one.
   */
  private boolean hasLeft(BoardEntry board) {
    return board.leavers().contains(self)
        && (hasCopiedHistory || !board.isRegular(self))
        && groups
            .rosterInTombstone(board.group())
            .filter(roster -> roster.epoch() > board.roster().epoch())
            .filter(roster -> roster.era() == board.roster().era())
            .isPresent();
  }

  private boolean isCaughtUpIn(GroupId group) {
    Board replica = boards.get(group);
    return replica != null
        && replica.isCreated()
        && replica.group().status() != Group.Status.CATCHING_UP
        && replica.group().status() != Group.Status.DIVERGED;
  }
}
