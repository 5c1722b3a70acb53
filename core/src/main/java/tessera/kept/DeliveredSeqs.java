package tessera.kept;

import java.util.HashMap;
import java.util.Map;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * How far each replica that has frozen in this process had delivered. Its log does not say that of
 * its last entries, and the replica is gone by the time that its copy has been read.
 */
final class DeliveredSeqs {
  private record Delivered(Roster roster, long seq) {}

  private final Map<GroupId, Delivered> byGroup = new HashMap<>();

  DeliveredSeqs(BoardTable boards) {
    boards.addListener(this::onChanged);
  }

  private void onChanged(Board replica) {
    if (replica.group().isFrozen()) {
      var delivered = new Delivered(replica.group().view().roster(), replica.progress());
      byGroup.put(replica.group().id(), delivered);
    }
  }

  /** Returns the {@code seq} up to which a majority is known to have had the copy's edits. */
  long safeSeqOf(GroupId group, CopySummary copy) {
    Delivered known = byGroup.get(group);
    return known != null && known.roster().isOfSameChain(copy.roster())
        ? Math.max(known.seq(), copy.safeSeq())
        : copy.safeSeq();
  }
}
