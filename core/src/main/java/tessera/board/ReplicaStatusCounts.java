package tessera.board;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import tessera.base.Metrics;
import tessera.group.api.Group;
import tessera.group.api.GroupId;

/** Counts the replicas that are stalled or catching up, without iterating over the healthy ones. */
final class ReplicaStatusCounts {
  private final Map<GroupId, Group.Status> unhealthy = new HashMap<>();

  ReplicaStatusCounts(Metrics metrics) {
    metrics.gauge(
        "replicas_stalled",
        "Replicas that are out of touch with a working majority.",
        () -> count(Group.Status.STALLED));
    metrics.gauge(
        "replicas_catching_up",
        "Replicas that have yet to draw level with their group.",
        () -> count(Group.Status.CATCHING_UP));
  }

  void note(GroupId id, Group.Status status) {
    if (status == Group.Status.MEMBER) {
      forget(id);
    } else {
      unhealthy.put(id, status);
    }
  }

  void forget(GroupId id) {
    unhealthy.remove(id);
  }

  private long count(Group.Status status) {
    return Collections.frequency(unhealthy.values(), status);
  }
}
