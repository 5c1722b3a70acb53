package tessera.directory;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * An edit of the directory. Each names what it expects to find, so one that arrives late or twice
 * is rejected and does no harm.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "op")
public sealed interface DirectoryChange {
  /** The first edit: gives the cluster its id, which is random and not 0. */
  record FoundCluster(long cluster, Roster seeds) implements DirectoryChange {}

  /**
   * Records a server's start.
   *
   * @param replaces the incarnation on record, or 0. Without it, a dead incarnation's delayed
   *     registration could overwrite its successor's
   */
  record Register(ServerEntry server, long replaces) implements DirectoryChange {}

  /**
   * Places a new board and names its founders.
   *
   * @param down the servers that the asker believes to be down
   */
  record CreateBoard(String board, BoardSettings settings, String initJson, List<ServerId> down)
      implements DirectoryChange {}

  /** Gives up a group whose founding has not finished, and places its board afresh. */
  record Refound(String board, GroupId group, List<ServerId> down) implements DirectoryChange {}

  /** Opens a board to edits: its first message is safe in this group. */
  record MarkFounded(String board, GroupId group) implements DirectoryChange {}

  /** Gives a board another number of replicas. */
  record Resize(String board, int replicas, List<ServerId> down) implements DirectoryChange {}

  /** Asks a board's members to close it. */
  record Delete(String board, List<ServerId> down) implements DirectoryChange {}

  /** Drops a board that is closed, and has finished its last multi-board edit. */
  record Forget(GroupId group) implements DirectoryChange {}

  /**
   * Drops a board of which no copy is left, and which therefore cannot close itself.
   *
   * @param without the servers whose disks an operator has given up. The asker's mirror may be old,
   *     and the board alive on others
   */
  record Abandon(GroupId group, List<ServerId> without) implements DirectoryChange {}

  /** Drains a server, removes it, or takes it back. */
  record Assign(ServerId server, FleetPosition.Duty duty, List<ServerId> down)
      implements DirectoryChange {}

  /** A neighbour's word that an incarnation is gone, or that incarnation's own that it is not. */
  record Testify(Member member, boolean isDown) implements DirectoryChange {}

  /** Records rosters that groups have installed. */
  record Report(List<Installed> rosters) implements DirectoryChange {
    /** One group's latest roster. */
    public record Installed(GroupId group, Roster roster) {}
  }

  /** Gives those of these boards that need one a new target. */
  record Review(List<GroupId> groups, RebalanceScope mandate) implements DirectoryChange {}

  /** Offers entries that the directory may have lost. It takes those that are news to it. */
  record Adopt(List<ServerEntry> servers, List<BoardEntry> boards, List<DeletedBoard> graves)
      implements DirectoryChange {}

  /** The servers have had their time to offer what the directory lost as that era began. */
  record EndRecovery(int era) implements DirectoryChange {}

  static DirectoryChange fromJson(byte[] json) {
    return DirectoryJson.read(json, DirectoryChange.class);
  }

  default byte[] toJson() {
    return DirectoryJson.write(this);
  }
}
