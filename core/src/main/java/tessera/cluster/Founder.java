package tessera.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.Boards;
import tessera.directory.DirectoryApp;
import tessera.group.Group;
import tessera.group.Groups;
import tessera.group.Roster;
import tessera.routing.Refusals;

/**
 * A seed's part in founding the cluster: it founds the directory's group when asked, and creates
 * the directory's board in it.
 */
public final class Founder {
  private final ServerId self;
  private final Identity identity;
  private final Seeds seeds;
  private final Groups groups;

  public Founder(ServerId self, Identity identity, Seeds seeds, Groups groups, Boards boards) {
    this.self = self;
    this.identity = identity;
    this.seeds = seeds;
    this.groups = groups;
    boards.addListener(Founder::createIfDirectory);
  }

  /** Has a try at founding. That it succeeded shows in the directory, not in the answer. */
  public Answer tryFounding() {
    if (identity.cluster() == 0 && !seeds.knowOfACluster()) {
      Roster roster = seeds.answered();
      if (!seeds.silent().isEmpty() || roster.rankOf(self) < 0) {
        return Refusals.noMajority(self + " waits for the seeds at " + seeds.silent());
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
