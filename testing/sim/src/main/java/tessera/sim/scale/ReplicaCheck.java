package tessera.sim.scale;

import static tessera.sim.check.Violation.require;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tessera.api.Service;

/** Compares the replicas with what clients were told, once every edit has its answer. */
final class ReplicaCheck {
  private ReplicaCheck() {}

  /**
   * Runs until every replica has applied exactly the confirmed edits, and throws if they differ.
   */
  static void awaitAgreement(LockstepCluster fleet, List<BoardModel> boards) {
    fleet.runUntil("every replica applying every edit", () -> areLevel(fleet, boards));
  }

  private static boolean areLevel(LockstepCluster fleet, List<BoardModel> boards) {
    Map<String, List<Service.ReplicaInfo>> byBoard =
        fleet.running().stream()
            .flatMap(machine -> machine.replicas().stream())
            .collect(Collectors.groupingBy(Service.ReplicaInfo::board));
    for (BoardModel board : boards) {
      List<Service.ReplicaInfo> replicas = byBoard.getOrDefault(board.name, List.of());
      require(2 * replicas.size() > board.replicas, "zones", board.name + " has lost its majority");
      long seq = board.finalSeq();
      if (replicas.stream().anyMatch(replica -> replica.seq() != seq)) {
        return false;
      }
      long states = replicas.stream().map(Service.ReplicaInfo::hash).distinct().count();
      require(states == 1, "one order", "the replicas of " + board.name + " differ");
    }
    return true;
  }
}
