package tessera.control;

import static tessera.sim.fleet.SimulatedFleet.C;

import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** Tests a wiped server that returns with fewer lanes, in a cluster without a spare server. */
final class FewerLanesTest extends FleetScenario {
  @Test
  void aBoardOfThreeNeverHasARosterOfTwo() {
    fleet =
        SimulatedFleet.withSeed(
            1,
            FleetLayout.of(3)
                .withLanes(2)
                .with(new FleetSettings(REPLACE_AFTER.toNanos(), CALM.toNanos())));
    fleet.foundCluster();
    ServerId lost = C.withLane(1);
    SimulatedBoard board =
        makeBoards(2).stream().filter(it -> it.lanes().contains(lost)).findAny().orElseThrow();
    fleet.settle();

    fleet.server(C).wipe(1);
    fleet.restart(C);
    fleet.runUntil(() -> !board.lanes().contains(lost));

    Violation.require(
        board.roster().size() >= 3, "a board keeps its number of replicas", "%s", board.roster());
  }
}
