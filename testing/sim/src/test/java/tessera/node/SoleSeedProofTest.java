package tessera.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/** A cluster's only seed comes back on a disk from before a board was made. */
final class SoleSeedProofTest {
  private final SimulatedFleet fleet = SimulatedFleet.unchecked(7, FleetLayout.of(4).withSeeds(1));
  private final SimulatedServer seed = fleet.server(A);

  @Test
  void itDeniesNoBoardIfItsMachineHasSeenTheLaterDisk() {
    growAndGoBack(true);

    assertThat(seed.isReady()).isFalse();
    assertThat(readNorth()).isInstanceOf(Answer.Refused.class);

    fleet.heal();
    fleet.runUntil(seed::isReady);
    assertThat(readNorth()).isInstanceOf(Answer.Found.class);
  }

  @Test
  @ExpectedToFail(
      value = "a sole member without a boot mark takes its disk for current",
      withExceptions = AssertionFailedError.class)
  void itIsNotReadyAfterARebootEither() {
    growAndGoBack(false);

    assertThat(seed.isReady()).isFalse();
  }

  @Test
  void aDirectoryThatNeverGrewGoesOnFromTheOldDiskOnlyAtAnOperatorsWord() {
    SimulatedFolder.Image early = found();
    fleet.createBoard("north", B, C, D);
    goBackTo(early, true);
    assertThat(fleet.directory().hasView(A)).isFalse();

    fleet.ask(new Command.Vouch(A, DirectoryApp.NAME, true), A);

    fleet.runUntil(() -> fleet.directory().hasView(A));
  }

  private Answer readNorth() {
    var answers = new ArrayList<Answer>();
    var read = new Request.Read("north", OptionalLong.empty());
    seed.inNextTurn(() -> seed.service().submit(read, 5_000, reply -> answers.add(reply.answer())));
    fleet.runUntil(() -> !answers.isEmpty());
    return answers.get(0);
  }

  private SimulatedFolder.Image found() {
    fleet.expectRivalOrders();
    fleet.foundCluster();
    fleet.runFor(ofSeconds(2));
    return seed.image();
  }

  private void growAndGoBack(boolean staysBooted) {
    SimulatedFolder.Image early = found();
    fleet.ask(new Command.Resize(DirectoryApp.NAME, 3), A);
    fleet.runUntil(() -> fleet.directory().roster().size() == 3);
    fleet.createBoard("north", B, C, D);
    fleet.runFor(ofSeconds(2));
    fleet.network().partition(List.of(A));
    goBackTo(early, staysBooted);
  }

  private void goBackTo(SimulatedFolder.Image image, boolean staysBooted) {
    seed.stayBooted(staysBooted);
    seed.restoreDisk(image);
    fleet.restart(A);
    fleet.runFor(ofSeconds(20));
  }
}
