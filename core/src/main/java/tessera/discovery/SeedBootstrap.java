package tessera.discovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.DirectoryApp;
import tessera.group.ServerIdentity;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;
import tessera.routing.RoutingRefusals;

/**
 * A seed's part in founding the cluster. On request it founds the directory's group, and then
 * creates the directory's board in that group.
 */
public final class SeedBootstrap {
  private final ServerId self;
  private final ServerIdentity identity;
  private final SeedList seeds;
  private final ReplicaManager groups;

  public SeedBootstrap(
      ServerId self,
      ServerIdentity identity,
      SeedList seeds,
      ReplicaManager groups,
      BoardTable boards) {
    this.self = self;
    this.identity = identity;
    this.seeds = seeds;
    this.groups = groups;
    boards.addListener(SeedBootstrap::createIfDirectory);
  }

  /**
   * Attempts to found the directory's group. Success is visible in the directory, not in the
   * answer.
   */
  public Answer tryFounding() {
    if (identity.cluster() == 0 && !seeds.knowOfACluster()) {
      seeds.hurry();
      Roster roster = seeds.answered();
      if (!seeds.silent().isEmpty() || roster.rankOf(self) < 0) {
        return RoutingRefusals.noMajority(self + " waits for the seeds at " + seeds.silent());
      }
      groups.foundUnanimously(DirectoryApp.GROUP, roster);
    }
    return new Answer.Created(false);
  }

  /**
   * Creates the directory's board. Any member may do so, because the group exists only on request
   * and only the first creation takes effect.
   */
  private static void createIfDirectory(Board board) {
    Group group = board.group();
    if (!board.isCreated()
        && group.id().equals(DirectoryApp.GROUP)
        && group.status() == Group.Status.MEMBER) {
      board.create(DirectoryApp.NAME, DirectoryApp.NAME, "{}".getBytes(UTF_8));
    }
  }
}
