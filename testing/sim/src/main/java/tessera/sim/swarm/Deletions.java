package tessera.sim.swarm;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.group.api.GroupId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** Deletes boards while clients are using them, and usually creates replacements. */
final class Deletions {

  private final SimulatedFleet fleet;

  private final Set<SimulatedBoard> doomed = new HashSet<>();

  private final Set<GroupId> groups = new HashSet<>();
  private int replacements;

  Deletions(SimulatedFleet fleet) {
    this.fleet = fleet;
  }

  static void inject(FaultContext context, SimulatedServer victim) {
    context.deletions.delete(context, context.boardOf(victim));
  }

  /** Returns whether the group belongs to a board whose deletion was requested. */
  boolean include(GroupId group) {
    return groups.contains(group);
  }

  /** Returns how many boards it has requested in addition to those planned for the run. */
  int replacements() {
    return replacements;
  }

  /** Returns whether the operator is still waiting for the result of a deletion. */
  boolean areUnderWay() {
    return !doomed.isEmpty();
  }

  /** Deletes a board, unless it is the last one. */
  private void delete(FaultContext context, SimulatedBoard board) {
    if (!fleet.boards().contains(board)
        || !board.isCreated()
        || fleet.boards().size() - doomed.size() < 2
        || !doomed.add(board)) {
      return;
    }
    groups.add(board.group().orElseThrow());
    context.workload.burst();
    fleet
        .requestDeletion(board, context.random.pick(fleet.serverIds()))
        .whenOver(
            order -> {
              doomed.remove(board);
              if (board.isDeleted()) {
                context.workload.requestDeletedBoard(board);
                if (!context.isOver() && !context.random.oneIn(4)) {
                  replacements++;
                  fleet.requestBoard(board.name() + "-next", 3, List.of());
                }
              }
            });
  }
}
