package tessera.directory;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.GroupId;
import tessera.group.Roster;

/**
 * An edit of the directory. Each names what it expects to find, so one that arrives late or twice
 * is rejected and does no harm.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "op")
public sealed interface Change {
  /** The first edit: gives the cluster its id, which is random and not 0. */
  record FoundCluster(long cluster, Roster seeds) implements Change {}

  /**
   * Records a server's start.
   *
   * @param replaces the incarnation on record, or 0. Without it, a dead incarnation's delayed
   *     registration could overwrite its successor's
   */
  record Register(ServerEntry server, long replaces) implements Change {}

  /**
   * Places a new board and names its founders.
   *
   * @param down the servers that the asker believes to be down
   */
  record CreateBoard(String board, BoardSettings settings, String initJson, List<ServerId> down)
      implements Change {}

  /** Gives up a group whose founding has not finished, and places its board afresh. */
  record Refound(String board, GroupId group, List<ServerId> down) implements Change {}

  /** Opens a board to edits: its first message is safe in this group. */
  record MarkFounded(String board, GroupId group) implements Change {}

  /** Gives a board another number of replicas. */
  record Resize(String board, int replicas, List<ServerId> down) implements Change {}

  /** Asks a board's members to close it. */
  record Delete(String board, List<ServerId> down) implements Change {}

  /** Drops a board that is closed, and has finished its last multi-board edit. */
  record Forget(GroupId group) implements Change {}

  /**
   * Drops a board of which no copy is left, and which therefore cannot close itself.
   *
   * @param without the servers whose disks an operator has given up. The asker's mirror may be old,
   *     and the board alive on others
   */
  record Abandon(GroupId group, List<ServerId> without) implements Change {}

  /** Drains a server, removes it, or takes it back. */
  record Assign(ServerId server, Seat.Duty duty, List<ServerId> down) implements Change {}

  /** A neighbour's word that an incarnation is gone, or that incarnation's own that it is not. */
  record Testify(Member member, boolean isDown) implements Change {}

  /** Records rosters that groups have installed. */
  record Report(List<Installed> rosters) implements Change {
    /** One group's latest roster. */
    public record Installed(GroupId group, Roster roster) {}
  }

  /** Gives those of these boards that need one a new target. */
  record Review(List<GroupId> groups, Mandate mandate) implements Change {}

  /** Offers entries that the directory may have lost. It takes those that are news to it. */
  record Adopt(List<ServerEntry> servers, List<BoardEntry> boards, List<Grave> graves)
      implements Change {}

  /** The servers have had their time to offer what the directory lost as that era began. */
  record EndRecovery(int era) implements Change {}

  static Change fromJson(byte[] json) {
    return Json.read(json, Change.class);
  }

  default byte[] toJson() {
    return Json.write(this);
  }
}
