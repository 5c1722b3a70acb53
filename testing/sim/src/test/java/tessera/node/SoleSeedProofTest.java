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
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itDeniesNoBoard(boolean staysBooted) {
    growAndGoBack(staysBooted);

    assertThat(seed.isReady()).isFalse();
    assertThat(readNorth()).isInstanceOf(Answer.Refused.class);

    fleet.heal();
    fleet.runUntil(seed::isReady);
    assertThat(readNorth()).isInstanceOf(Answer.Found.class);
  }

  @Test
  void aRestartWithoutARebootNeedsNoOperator() {
    found();
    seed.stayBooted(true);

    fleet.restart(A);

    fleet.runUntil(seed::isReady);
  }

  @Test
  void theDirectoryGrowsByItselfSoThatARebootNeedsNoOperator() {
    fleet.foundCluster();
    fleet.createBoard("north", B, C, D);
    fleet.runFor(ofSeconds(5));
    assertThat(fleet.directory().roster()).hasSize(3);

    fleet.restart(A, B, C, D);

    fleet.runUntil(() -> fleet.servers().stream().allMatch(SimulatedServer::isReady));
    assertThat(readNorth()).isInstanceOf(Answer.Found.class);
  }

  @Test
  void aRebootAtAnyMomentOfTheFoundingLeavesACommandThatEndsIt() {
    for (int steps = 0; ; steps++) {
      var alone = SimulatedFleet.unchecked(7, FleetLayout.of(1).withSeeds(1));
      SimulatedServer server = alone.server(A);
      alone.requestInit();
      alone.runUntil(() -> server.isRunning() && server.metric("replicas") > 0);
      var left = new AtomicInteger(steps);
      alone.runUntil(() -> left.getAndDecrement() <= 0);
      if (server.isReady()) {
        return;
      }

      alone.restart(A);
      alone.runFor(ofSeconds(10));
      alone.ask(new Command.Vouch(A, DirectoryApp.NAME, true), A);

      alone.foundCluster();
    }
  }

  @Test
  void aDirectoryThatNeverGrewGoesOnAfterARebootOnlyAtAnOperatorsWord() {
    goBackWithoutGrowing(false);

    fleet.ask(new Command.Vouch(A, DirectoryApp.NAME, true), A);

    fleet.runUntil(() -> fleet.directory().hasView(A));
  }

  @Test
  void aDiskThatIsKnownToBeOldTakesNoVouchAndTheDirectoryIsRebuiltFromAMirror() {
    goBackWithoutGrowing(true);
    assertThat(((Report.Fleet) fleet.ask(new Command.Status(), B)).troubles())
        .singleElement()
        .returns(List.of(A), Report.Trouble::oldDisks);

    fleet.ask(new Command.Vouch(A, DirectoryApp.NAME, true), A);
    fleet.runFor(ofSeconds(5));
    assertThat(seed.isRunning()).isTrue();
    assertThat(fleet.directory().hasView(A)).isFalse();

    fleet.wipe(A);
    fleet.runFor(ofSeconds(5));
    fleet.ask(new Command.AcceptLoss(List.of(A), DirectoryApp.NAME, true), B);
    fleet.restart(A);
    fleet.runUntil(seed::isReady);
    assertThat(readNorth()).isInstanceOf(Answer.Found.class);
  }

  private void goBackWithoutGrowing(boolean staysBooted) {
    SimulatedFolder.Image early = found();
    seed.stayBooted(true);
    fleet.restart(A);
    startOthers();
    fleet.createBoard("north", B, C, D);
    goBackTo(early, staysBooted);
    assertThat(fleet.directory().hasView(A)).isFalse();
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
    fleet.crash(B, C, D);
    fleet.foundCluster();
    fleet.runFor(ofSeconds(2));
    return seed.image();
  }

  private void startOthers() {
    fleet.restart(B, C, D);
    fleet.runUntil(() -> fleet.servers().stream().allMatch(SimulatedServer::isReady));
  }

  private void growAndGoBack(boolean staysBooted) {
    SimulatedFolder.Image early = found();
    startOthers();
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
