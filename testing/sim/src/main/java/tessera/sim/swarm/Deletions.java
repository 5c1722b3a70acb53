package tessera.sim.swarm;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.group.api.GroupId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** Deletes boards under their clients, and mostly makes others in their place. */
final class Deletions {

  private final SimulatedFleet fleet;

  private final Set<SimulatedBoard> doomed = new HashSet<>();

  private final Set<GroupId> groups = new HashSet<>();
  private int replacements;

  Deletions(SimulatedFleet fleet) {
    this.fleet = fleet;
  }

  static void strike(FaultContext context, SimulatedServer victim) {
    context.deletions.delete(context, context.boardOf(victim));
  }

  /** Whether the group is that of a board that was to be deleted. */
  boolean include(GroupId group) {
    return groups.contains(group);
  }

  /** How many boards it has asked for, on top of those that the run was to have. */
  int replacements() {
    return replacements;
  }

  /** Whether the operator still waits to hear what became of a board. */
  boolean areUnderWay() {
    return !doomed.isEmpty();
  }

  /** One board is always left. */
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
        .requestDeletion(board, context.dice.pick(fleet.serverIds()))
        .whenOver(
            order -> {
              doomed.remove(board);
              if (board.isDeleted()) {
                context.workload.haunt(board);
                if (!context.isOver() && !context.dice.oneIn(4)) {
                  replacements++;
                  fleet.requestBoard(board.name() + "-next", 3, List.of());
                }
              }
            });
  }
}
