package tessera.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** Tests a server whose name a second one has used for a while, by mistake. */
final class BorrowedNameTest {
  @Test
  @ExpectedToFail(
      value = "a server that has lost its name stops, even if the name is free again",
      withExceptions = Violation.class)
  void aServerThatWasCutOffGoesOnOnceItsNamesakeIsGone() {
    var fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4));
    fleet.foundCluster();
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
  }
}
