package tessera.board;

import java.util.HashSet;
import java.util.Set;
import tessera.base.Metrics;
import tessera.group.api.Group;
import tessera.group.api.GroupId;

/** Counts the replicas that are stalled or catching up, without iterating over any of them. */
final class ReplicaStatusCounts {
  private final Set<GroupId> stalled = new HashSet<>();
  private final Set<GroupId> catchingUp = new HashSet<>();

  ReplicaStatusCounts(Metrics metrics) {
    metrics.gauge(
        "replicas_stalled",
        "Replicas that are out of touch with a working majority.",
        Metrics.Merge.SUM,
        stalled::size);
    metrics.gauge(
        "replicas_catching_up",
        "Replicas that have yet to draw level with their group.",
        Metrics.Merge.SUM,
        catchingUp::size);
  }

  void note(GroupId id, Group.Status status) {
    forget(id);
    if (status == Group.Status.STALLED) {
      stalled.add(id);
    } else if (status == Group.Status.CATCHING_UP) {
      catchingUp.add(id);
    }
  }

  void forget(GroupId id) {
    stalled.remove(id);
    catchingUp.remove(id);
  }
}
