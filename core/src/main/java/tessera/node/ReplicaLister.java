package tessera.node;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import tessera.api.Service.ReplicaInfo;
import tessera.api.Siblings;
import tessera.routing.Slices;
import tessera.runtime.Clock;

/** Lists the replicas on all of a server's lanes. Each lane describes one slice in a turn. */
record ReplicaLister(Siblings<ReplicaLister> lanes, ClusterInspector inspector, Clock clock) {
  void list(Consumer<List<ReplicaInfo>> found) {
    lanes.askAll(
        ReplicaLister::listOwn, (List<List<ReplicaInfo>> all) -> found.accept(merged(all)));
  }

  private void listOwn(Consumer<List<ReplicaInfo>> found) {
    Slices.collect(inspector.replicas(), clock, found);
  }

  /** A lane may have yet to erase its replica of a board that has since come to another lane. */
  private static List<ReplicaInfo> merged(List<List<ReplicaInfo>> byLane) {
    if (byLane.size() == 1) {
      return byLane.get(0);
    }
    var later = BinaryOperator.maxBy(Comparator.comparingLong(ReplicaInfo::view));
    var byBoard = new LinkedHashMap<String, ReplicaInfo>();
    byLane.forEach(lane -> lane.forEach(replica -> byBoard.merge(replica.board(), replica, later)));
    return List.copyOf(byBoard.values());
  }
}
