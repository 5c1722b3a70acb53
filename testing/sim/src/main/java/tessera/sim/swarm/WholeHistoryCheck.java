package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;

import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Reads every board's history from its first edit on, once the fleet has recovered. */
final class WholeHistoryCheck {
  /**
   * These destroy no data. Others may take an edit's last copy before any replica has fetched it,
   * or make it seem a week old.
   */
  private static final Set<Fault> HARMLESS =
      Stream.of(
              EnumSet.range(Fault.ISOLATE, Fault.CLOCK_JUMP),
              EnumSet.range(Fault.BUSY_HANDOVER, Fault.RESIZE),
              Fault.SLOW,
              List.of(Fault.STALLED_DISK, Fault.DELETION))
          .flatMap(Collection::stream)
          .collect(Collectors.toUnmodifiableSet());

  private WholeHistoryCheck() {}

  static void run(SimulatedFleet fleet, Swarm swarm) {
    if (!HARMLESS.containsAll(swarm.faults())) {
      return;
    }
    for (SimulatedBoard board : fleet.boards()) {
      // A loss makes the numbers jump.
      long last = board.seq() == board.appliedEdits().size() ? board.seq() : 0;
      for (long after = 0; after < last; ) {
        Submission page = fleet.planner("inspector").history(board, after, 1_000);
        fleet.runUntil(page::isFinal);
        require(page.lastAnswer() instanceof Answer.Edits, "a board keeps its history", "%s", page);
        after += ((Answer.Edits) page.lastAnswer()).events().size();
      }
    }
  }
}
