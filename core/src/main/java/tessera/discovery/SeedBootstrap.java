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
 * A seed's part in founding the cluster: it founds the directory's group when asked, and creates
 * the directory's board in it.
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

  /** Has a try at founding. That it succeeded shows in the directory, not in the answer. */
  public Answer tryFounding() {
    if (identity.cluster() == 0 && !seeds.knowOfACluster()) {
      Roster roster = seeds.answered();
      if (!seeds.silent().isEmpty() || roster.rankOf(self) < 0) {
        return RoutingRefusals.noMajority(self + " waits for the seeds at " + seeds.silent());
      }
      groups.foundUnanimously(DirectoryApp.GROUP, roster);
    }
    return new Answer.Created(false);
  }

  /** Any member may: the group exists only because somebody asked, and only the first counts. */
  private static void createIfDirectory(Board board) {
    Group group = board.group();
    if (!board.isCreated()
        && group.id().equals(DirectoryApp.GROUP)
        && group.status() == Group.Status.MEMBER) {
      board.create(DirectoryApp.NAME, DirectoryApp.NAME, "{}".getBytes(UTF_8));
    }
  }
}
