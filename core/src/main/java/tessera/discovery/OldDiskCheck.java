package tessera.discovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;
import tessera.runtime.Clock;

/**
 * Stops a sole seed from going on alone on a disk from before the directory grew. If an operator
 * has vouched for it, it is a quorum by itself, and makes boards that the real directory never
 * lists.
 *
 * <p>The evidence is a roster, and not a {@code seq}. A sound replica may be behind a mirror while
 * it replays its log, and an old one may overtake the directory with edits of its own. But no
 * roster can follow a roster of one unless its member has logged it.
 */
public final class OldDiskCheck {
  private static final Logger LOG = LoggerFactory.getLogger(OldDiskCheck.class);

  /** A sole member that needs no operator works by then. */
  private static final long EXPLAINING_NANOS = SECONDS.toNanos(10);

  /** A mirror that merely lags has caught up by then. */
  private static final long ASKING_NANOS = SECONDS.toNanos(1);

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final ReplicaManager groups;
  private final Clock clock;
  private final Clock.Timer asker;

  public OldDiskCheck(
      ServerId self,
      DirectoryMirror mirror,
      DirectoryClient directory,
      ReplicaManager groups,
      BoardTable boards,
      Clock clock) {
    this.self = self;
    this.mirror = mirror;
    this.directory = directory;
    this.groups = groups;
    this.clock = clock;
    this.asker = clock.timer(this::askWhileOutgrown);
    boards.addCloseListener(this::onClosed);
    clock.timer(() -> explainWait(boards.get(DirectoryApp.GROUP))).setAfter(EXPLAINING_NANOS);
  }

  private void explainWait(@Nullable Board own) {
    if (own != null
        && own.group().roster().servers().equals(List.of(self))
        && own.group().status() == Group.Status.CATCHING_UP) {
      LOG.warn(
          "This server is the directory's only member, so nobody can tell whether its disk is an old copy. If it is not, run `tessera board vouch .directory --server {} --yes`. If it is, empty the data folder, and accept the loss of .directory through another server",
          self);
    }
  }

  /**
   * Takes the epoch of the directory's roster from a peer's mirror that knows of no loss.
   *
   * @return whether this server's mirror may have followed an old replica, so that its {@code seq}
   *     cannot be compared with the peer's
   */
  boolean onEpochInstalled(long epoch) {
    groups.onEpochInstalled(DirectoryApp.GROUP, epoch);
    boolean isOutgrown = mirror.listsSoleMember() && epoch > mirror.directory().roster().epoch();
    if (isOutgrown) {
      asker.setWithin(ASKING_NANOS);
    }
    return isOutgrown;
  }

  /** A mirror that has followed the old replica beyond the directory learns so from a barrier. */
  private void askWhileOutgrown() {
    if (mirror.listsSoleMember()) {
      directory.catchUp(clock.nanos() + ASKING_NANOS, () -> {}, unused -> {});
      asker.setAfter(ASKING_NANOS);
    }
  }

  /** Gives up the mirror of the old replica, whether a mirror or a member has exposed it. */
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
    }
  }
}
