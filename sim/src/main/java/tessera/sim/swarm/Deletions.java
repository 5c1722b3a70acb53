package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MILLIS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.group.GroupId;
import tessera.sim.check.Call;
import tessera.sim.check.Observer;
import tessera.sim.check.Watcher;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/**
 * Deletes boards under their clients, and makes new ones of the same names. The checkers know a
 * board by its name, so a name is reused only when no call or watch of the old board is open.
 */
final class Deletions implements Observer {
  private static final long POLL_NANOS = 50 * MILLIS;

  private record Use(ServerId server, List<String> boards) {}

  private final SimulatedFleet fleet;
  private final Map<Integer, Use> open = new HashMap<>();
  private final Set<SimulatedBoard> doomed = new HashSet<>();

  private final Set<GroupId> groups = new HashSet<>();

  Deletions(SimulatedFleet fleet) {
    this.fleet = fleet;
  }

  static void strike(Stage stage, SimulatedServer victim) {
    stage.deletions.delete(stage, stage.boardOf(victim));
  }

  /** Whether the group is that of a board that was to be deleted. */
  boolean include(GroupId group) {
    return groups.contains(group);
  }

  /** Whether the operator still waits to hear what became of a board. */
  boolean areUnderWay() {
    return !doomed.isEmpty();
  }

  @Override
  public void onSent(Call call) {
    open.put(call.id(), new Use(call.server(), Call.boardsOf(call.request())));
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    open.remove(call.id());
  }

  @Override
  public void onWatch(Watcher watcher) {
    open.put(watcher.id(), new Use(watcher.server(), List.of(watcher.board())));
  }

  @Override
  public void onUnwatched(Watcher watcher) {
    open.remove(watcher.id());
  }

  @Override
  public void onCrashed(ServerId server) {
    open.values().removeIf(use -> use.server().equals(server));
  }

  /**
   * One board is always left. A lingering request would make the board again, or delete its heir.
   */
  private void delete(Stage stage, SimulatedBoard board) {
    if (!fleet.boards().contains(board)
        || !board.isCreated()
        || board.creation().mayLinger()
        || fleet.boards().size() - doomed.size() < 2
        || !doomed.add(board)) {
      return;
    }
    groups.add(board.group().orElseThrow());
    stage.workload.burst();
    fleet
        .requestDeletion(board, stage.dice.pick(fleet.serverIds()))
        .whenOver(
            order -> {
              doomed.remove(board);
              if (board.isDeleted()) {
                stage.workload.haunt(board);
                if (!order.mayLinger() && !stage.dice.oneIn(4)) {
                  fleet
                      .world()
                      .after(
                          POLL_NANOS + stage.dice.below(500 * MILLIS),
                          () -> reuse(stage, board.name()));
                }
              }
            });
  }

  private void reuse(Stage stage, String name) {
    if (stage.isOver()) {
      return;
    }
    if (open.values().stream().anyMatch(use -> use.boards().contains(name))) {
      fleet.world().after(POLL_NANOS, () -> reuse(stage, name));
    } else {
      fleet.requestBoard(name, 3, List.of());
    }
  }
}
