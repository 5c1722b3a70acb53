package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedFolder;

/** A server's former folder is an old copy once the server has run on another. */
final class FormerFolderTest {
  @Test
  void twoServersThatReturnToTheirFormerFoldersDoNotGoOnWithoutAConfirmedEdit() {
    SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(6));
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    fleet.runFor(ofSeconds(1));
    SimulatedFolder.Image formerOfD = startOnEmptyFolder(fleet, board, D);
    SimulatedFolder.Image formerOfE = startOnEmptyFolder(fleet, board, E);
    fleet.crash(F);
    fleet.runUntil(fleet.planner("ines").via(D).submit(board)::isConfirmed);

    fleet.server(D).restoreDisk(formerOfD);
    fleet.server(E).restoreDisk(formerOfE);
    fleet.restart(D, E, F);
    Submission rival = fleet.planner("omar").via(F).submit(board);
    fleet.runFor(ofSeconds(10));

    assertThat(rival.isConfirmed()).isFalse();
    assertThat(List.of(D, E, F)).noneMatch(server -> fleet.server(server).isReady());
  }

  private static SimulatedFolder.Image startOnEmptyFolder(
      SimulatedFleet fleet, SimulatedBoard board, ServerId server) {
    fleet.crash(server);
    SimulatedFolder.Image former = fleet.server(server).image();
    fleet.wipe(server);
    fleet.restart(server);
    fleet.runUntil(() -> fleet.server(server).isReady() && board.hasView(D, E, F));
    fleet.runFor(ofSeconds(1));
    return former;
  }
}
