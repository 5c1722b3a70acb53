package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.LoggedEdits;
import tessera.directory.BoardEntry;
import tessera.directory.ChangeRejection;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DeletedGroups;
import tessera.discovery.DirectoryClient;
import tessera.discovery.DirectoryForwarder;
import tessera.group.api.Application;
import tessera.group.api.ApplicationFactory;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.replica.ReplicaManager;
import tessera.runtime.Clock;

/**
 * Creates a board for each group on this server, and dissolves groups that have been deleted or
 * abandoned.
 */
public final class ReplicaLifecycle implements ApplicationFactory, DirectoryMirror.Listener {
  private static final long VETTING_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** How often this server asks a keeper for entries that its excerpt lacks. */
  private static final long ASKING_NANOS = MILLISECONDS.toNanos(500);

  private static final int MAX_ASKED = 4_096;

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final DirectoryForwarder directoryForwarder;
  private final DirectoryClient directoryClient;
  private final Clock clock;
  private final ReplicaManager groups;
  private final DeletedGroups deleted;
  private final BoardTable boards;
  private final RosterReconciler reconciler;
  private final Clock.Timer vetter;

  /** The numbers of the groups here that the mirror has yet to show as founded or as gone. */
  private final TreeSet<Integer> unvetted = new TreeSet<>();

  /**
   * The groups for which a {@link DirectoryChange.Reinstate} is under way, or was refused because
   * the copy here is a former member's.
   */
  private final Set<GroupId> reinstating = new HashSet<>();

  private boolean hasSeenTombstones;
  private long nextAskingNanos;

  public ReplicaLifecycle(
      ServerId self,
      DirectoryMirror mirror,
      DirectoryForwarder directoryForwarder,
      DirectoryClient directoryClient,
      ReplicaManager groups,
      DeletedGroups deleted,
      BoardTable boards,
      RosterReconciler reconciler,
      Clock clock) {
    this.self = self;
    this.directoryForwarder = directoryForwarder;
    this.directoryClient = directoryClient;
    this.clock = clock;
    this.mirror = mirror;
    this.groups = groups;
    this.deleted = deleted;
    this.boards = boards;
    this.reconciler = reconciler;
    this.vetter = clock.timer(this::vet);
    mirror.addListener(this);
  }

  @Override
  public boolean admits(GroupId id) {
    if (deleted.contains(id)) {
      // Only a later directory can take a deletion back: the mirror was wrong, or edits were lost.
      return mirror.seq() >= deleted.directorySeq() && mirror.directory().boardOf(id) != null;
    }
    return mirror.isDisowned()
        || !mirror.directory().isOrphan(id)
        || mirror.directory().isWrittenOff(id);
  }

  /**
   * The directory is busy only while many boards are created or moved. Its members would pass on
   * the token of every new board, and those tokens would take minutes to return.
   */
  @Override
  public boolean mayReserveServers(GroupId id) {
    return !id.equals(DirectoryApp.GROUP);
  }

  @Override
  public Application open(Group group) {
    review(group.id());
    return boards.open(group);
  }

  @Override
  public int prefetch(Application[] applications, byte[][] messages, int count) {
    return boards.prefetch(applications, messages, count);
  }

  @Override
  public void onRetired(GroupId id) {
    boards.close(id);
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    if (deleted.contains(board.group())) {
      review(board.group());
    }
  }

  @Override
  public void onBoardGone(BoardEntry board) {
    review(board.group());
  }

  @Override
  public void onAdvanced(Event event) {
    if (!unvetted.isEmpty() || !hasSeenTombstones) {
      vetter.setWithin(VETTING_DELAY_NANOS);
    }
  }

  private void review(GroupId id) {
    unvetted.add(id.number());
    vetter.setWithin(VETTING_DELAY_NANOS);
  }

  private void vet() {
    if (mirror.needsSnapshot()) {
      return;
    }
    if (!hasSeenTombstones) {
      hasSeenTombstones = true;
      groups.tombstones().forEach(id -> unvetted.add(id.number()));
    }
    Directory directory = mirror.directory();
    var unlisted = new ArrayList<Integer>();
    for (int number : new ArrayList<>(unvetted.headSet(directory.nextGroup()))) {
      var id = new GroupId(number);
      BoardEntry board = directory.boardOf(id);
      Board replica = boards.get(id);
      if (board == null && !directory.isOrphan(id)) {
        // A whole copy may have lost the entry. The group then waits to be adopted.
        if (!directory.isWhole()) {
          unlisted.add(number);
        }
        continue;
      } else if (board == null) {
        if (!endOrphan(id, replica)) {
          continue;
        }
      } else if (replica != null) {
        reconciler.onReplicaChanged(replica);
      } else if (deleted.contains(id) && board.founding() == null) {
        groups.readmit(id, board.roster());
      }
      if (board == null || board.founding() == null) {
        unvetted.remove(number);
        reinstating.remove(id);
      }
    }
    if (!unlisted.isEmpty()) {
      askAbout(unlisted);
    }
  }

  /** Carries out the group's {@link OrphanFate}, and returns whether nothing is left to do. */
  private boolean endOrphan(GroupId id, @Nullable Board replica) {
    Directory directory = mirror.directory();
    int era = replica == null ? LoggedEdits.NO_ERA : LoggedEdits.unsealedEraOf(replica);
    OrphanFate fate = OrphanFate.of(id, era, directory);
    if (fate == OrphanFate.RETURNS) {
      if (replica != null) {
        reinstate(replica);
      }
      return replica == null;
    }
    if (fate == OrphanFate.IS_KEPT && groups.needsLoggedMessages(id)) {
      vetter.setWithin(ASKING_NANOS); // The copy would lack the history that is still to import.
      return false;
    }
    if (!directory.wasDeleted(id)) {
      if (replica != null && holdsBoard(replica) && mayBeOnOldSoleSeed()) {
        return true;
      }
    } else if (replica != null || groups.rosterInTombstone(id).isPresent()) {
      deleted.add(id, mirror.seq());
    }
    if (fate == OrphanFate.IS_KEPT) {
      groups.disown(id);
    } else {
      groups.dissolve(id);
    }
    return true;
  }

  /**
   * A sole seed may be on an old disk that lacks any board, so its word takes none out of service,
   * unless an operator has chosen its side.
   */
  private boolean mayBeOnOldSoleSeed() {
    return mirror.listsSoleMember() && !mirror.directory().mayLackEras();
  }

  /** A replica that has restarted alone may not have delivered even the board's creation. */
  private static boolean holdsBoard(Board replica) {
    return !replica.group().hasEmptyLog() && !replica.group().hasOnlyViews();
  }

  /** Brings back a board that was written off, as soon as the replica shows that it has a copy. */
  private void reinstate(Board replica) {
    GroupId id = replica.group().id();
    if (holdsBoard(replica) && reinstating.add(id)) {
      directoryClient.submit(
          new DirectoryChange.Reinstate(id, self, replica.group().roster().epoch()),
          outcome -> {
            if (!(outcome instanceof Answer.Rejected rejected
                && rejected.reason().equals(ChangeRejection.CONFLICT.name()))) {
              directoryClient.afterMirroring(outcome, () -> reinstating.remove(id));
            }
          });
    }
    vetter.setWithin(ASKING_NANOS);
  }

  /**
   * Asks a keeper about local groups that the excerpt lacks. An excerpt starts with the boards
   * assigned to this server, but the disk may hold others.
   */
  private void askAbout(List<Integer> unlisted) {
    var tombstones = new HashSet<>(groups.tombstones());
    var held = new ArrayList<Integer>();
    for (int number : unlisted) {
      var id = new GroupId(number);
      if (boards.get(id) == null && !tombstones.contains(id)) {
        unvetted.remove(number);
      } else if (held.size() < MAX_ASKED) {
        held.add(number);
      }
    }
    if (!held.isEmpty()) {
      if (clock.nanos() >= nextAskingNanos) {
        nextAskingNanos = clock.nanos() + ASKING_NANOS;
        directoryForwarder.follow(self, held, nextAskingNanos);
      }
      vetter.setWithin(nextAskingNanos - clock.nanos());
    }
  }
}
