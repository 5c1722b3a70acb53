package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.group.api.SetAsideCopy;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.OfflineLog;

/** A directory of format 11 does not record a seal, so each follower must find its own. */
final class DeferredSealTest extends FleetScenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aDeletionBeforeFinalizingLeavesNoKeptCopy(int seed) {
    fleet = SimulatedFleet.ofOldestFormat(seed, FleetLayout.of(3));
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    confirm(north, A);
    fleet.runFor(CALM);
    confirm(north, A);

    fleet.requestDeletion(north, A);
    await(() -> north.replicas().isEmpty());
    fleet.runFor(CALM);

    assertThat(fleet.servers())
        .flatMap(server -> SetAsideCopy.allIn(OfflineLog.of(server)))
        .map(SetAsideCopy::cause)
        .containsOnly(SetAsideCopy.Cause.DELETED);
  }
}
