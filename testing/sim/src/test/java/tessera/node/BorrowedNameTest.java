package tessera.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.group.api.Group;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** Tests a server whose name a second one has used for a while, by mistake. */
final class BorrowedNameTest {
  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "3,false", "3,true"})
  void aServerThatWasCutOffGoesOnOnceItsNamesakeIsGone(int lanes, boolean hasBoard) {
    var fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4).withLanes(lanes));
    fleet.foundCluster();
    if (hasBoard) {
      fleet.createBoard("north-quay", B, C, D);
      fleet.settle();
    }
    SimulatedServer first = fleet.server(D).replace(false);
    fleet.network().confine(first, List.of());
    fleet.restart(D);
    fleet.runUntil(fleet.server(D)::isReady);
    fleet.crash(D);
    fleet.runFor(ofSeconds(30));
    assertThat(first.isUp()).isTrue();

    fleet.network().confine(first, List.of(A, B, C));
    fleet.runFor(ofSeconds(30));

    Violation.require(
        first.isUp(), "a cut costs only time", "the server stopped: %s", first.lastWords());
    assertThat(first.isReady()).isTrue();
    assertThat(first.replicas()).allMatch(it -> it.group().status() == Group.Status.MEMBER);
  }

  @Test
  void aSuccessorThatIsOnlyRestartingKeepsTheName() {
    var fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4));
    fleet.createBoard("north-quay", B, C, D);
    SimulatedServer first = fleet.server(D).replace(false);
    fleet.network().confine(first, List.of());
    fleet.restart(D);
    fleet.runUntil(fleet.server(D)::isReady);
    fleet.crash(D);
    fleet.runFor(ofSeconds(30));
    fleet.network().confine(first, List.of(A, B, C));
    fleet.runFor(ofSeconds(8));

    fleet.restart(D);
    fleet.runFor(ofSeconds(20));

    assertThat(first.isUp()).isFalse();
    assertThat(fleet.server(D).lastWords()).isEmpty();
    assertThat(fleet.server(D).isReady()).isTrue();
  }
}
