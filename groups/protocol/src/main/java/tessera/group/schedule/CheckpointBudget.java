package tessera.group.schedule;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits the memory of the large checkpoints that are under way on one server. Each holds a copy of
 * its group's state, and many fall due together when the log goes round or the groups share a load.
 * A copy's size is known only once it is made, so the last one may exceed the limit.
 */
public final class CheckpointBudget {
  private final long limitBytes;
  private final Set<StepTrigger> waiting = new LinkedHashSet<>();
  private long usedBytes;

  public CheckpointBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns whether another copy may be made. If not, the replica is woken when one may. */
  public boolean admits(StepTrigger replica) {
    if (usedBytes < limitBytes) {
      return true;
    }
    waiting.add(replica);
    return false;
  }

  public void add(long bytes) {
    usedBytes += bytes;
    if (usedBytes < limitBytes && !waiting.isEmpty()) {
      List<StepTrigger> woken = List.copyOf(waiting);
      waiting.clear();
      woken.forEach(StepTrigger::wake);
    }
  }

  public long usedBytes() {
    return usedBytes;
  }
}
