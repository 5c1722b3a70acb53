package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.I;
import static tessera.sim.world.RarePath.ROSTERS_PROPOSED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.group.api.Group;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;

class ShrinkingRosterTest {
  @Test
  void withAZoneDownAServerLosesItsPowerAndNoBoardWaits() {
    var fleet = SimulatedFleet.unchecked(7, FleetLayout.of(9));
    fleet.foundCluster();
    fleet.runFor(ofSeconds(2));
    for (int number = 0; number < 30; number++) {
      int replicas = List.of(3, 3, 3, 5, 5, 7).get(number % 6);
      fleet.runUntil(fleet.requestBoard("quay-" + number, replicas, List.of())::isCreated);
    }
    fleet.runFor(ofSeconds(2));
    fleet.crash(C, F, I);
    fleet.runFor(ofSeconds(60));

    fleet.restart(E);
    fleet.runFor(ofSeconds(10));

    System.out.println("roster changes: " + fleet.count(ROSTERS_PROPOSED));
    assertThat(fleet.boards())
        .allMatch(
            board ->
                board.replicas().stream()
                    .anyMatch(replica -> replica.group().status() == Group.Status.MEMBER));
  }
}
