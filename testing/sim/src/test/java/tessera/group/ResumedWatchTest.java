package tessera.group;

import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Event;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedWatch;

/** Tests a watch that resumes on a replica which lacks a part of the history. */
final class ResumedWatchTest extends HistoryScenario {
  @Test
  void itGetsTheEditsThatOtherReplicasHave() {
    beginWithALongHistory();
    refillSlowly(F);

    SimulatedWatch watch =
        fleet.planner("wall").via(F).watch(board, OptionalLong.of(EDITS / 2), false);
    fleet.runUntil(watch::isUpToDate);

    Violation.require(
        watch.events().stream().noneMatch(Event.Snapshot.class::isInstance),
        "a watch misses no edit that the history has",
        "it got a snapshot");
  }
}
