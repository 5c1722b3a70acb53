package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Command;
import tessera.api.Report;
import tessera.control.fleet.FleetSettings;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;

/** Tests the loss of a directory whose only surviving member, C, died during the founding. */
final class UninformedSurvivorTest extends FleetScenario {
  @Test
  void theDirectoryIsRebuiltFromAnotherServersMirror() {
    assertRescued(FleetSettings.DEFAULT.keepers());
  }

  @Test
  void theDirectoryIsRebuiltThoughEveryKeeperIsLost() {
    assertRescued(1);
  }

  private void assertRescued(int keepers) {
    var settings = new FleetSettings(Duration.ofHours(1).toNanos(), CALM.toNanos(), keepers);
    fleet = SimulatedFleet.unchecked(1, FleetLayout.of(6).with(settings));
    fleet.expectRivalOrders();
    fleet.crash(D, E, F); // The first to register is the one keeper.
    fleet.requestInit();
    fleet.runUntil(() -> fleet.directory().hasView(A, B, C));
    fleet.crash(C);
    await(() -> Stream.of(A, B).allMatch(id -> fleet.server(id).isReady()));
    fleet.restart(D, E, F);
    await(() -> Stream.of(D, E, F).allMatch(id -> fleet.server(id).isReady()));
    confirm(fleet.createBoard("rotterdam", D, E, F), D);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.wipe(A, B);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(ask(new Command.AcceptLoss(List.of(A, B, C), DirectoryApp.NAME, true), D))
        .isInstanceOf(Report.Rescue.class);

    fleet.runFor(Duration.ofSeconds(10));
    assertThat(ask(new Command.Describe("rotterdam"), E)).isInstanceOf(Report.class);
  }
}
