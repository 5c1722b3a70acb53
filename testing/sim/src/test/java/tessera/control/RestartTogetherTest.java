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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.world.SimulatedFolder;

/** Two members are killed and started again, on the same boot, while the third is away. */
final class RestartTogetherTest extends TwoSidesScenario {
  @Test
  void aClusterOfThreeWaitsForAVouchBecauseItsDirectoryMayHaveBeenRecovered() {
    beginOn(3, A, B, C);
    fleet.crash(C);
    await(() -> add("beside", A) instanceof Answer.Confirmed);

    fleet.restart(A, B);

    assertNoEditVia(A, B);
    order(new Command.Vouch(A, DirectoryApp.NAME, true), A);
    fleet.runFor(NOTICED.multipliedBy(2));
    assertThat(add("after", B)).isInstanceOf(Answer.Confirmed.class);
    fleet.restart(C);
    fleet.runFor(NOTICED);
    assertNorthGoesOnWith("before", "beside", "after");
  }

  @Test
  void aBoardWaitsIfOneOfThemHasAnOldDisk() {
    beginOn(6, D, E, F);
    SimulatedFolder.Image old = fleet.server(E).image();
    fleet.crash(D);
    await(() -> add("beside", E) instanceof Answer.Confirmed);
    fleet.crash(E, F);

    fleet.server(E).restoreDisk(old);
    fleet.restart(D, E);

    assertNoEditVia(D, E);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thoseThatWereDeclaredLostConfirmNothing(boolean reachTheDirectory) {
    beginOn(6, D, E, F);
    fleet.crash(D, E);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    await(() -> add("after", F) instanceof Answer.Confirmed);

    fleet.network().partition(reachTheDirectory ? List.of(F) : List.of(D, E));
    fleet.restart(D, E);

    assertNoEditVia(D, E);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60, 3_600})
  void aDirectoryThatWasDeclaredLostDoesNotGoOnInReachOfItsSuccessor(int secondsLater) {
    beginOn(3, A, B, C);
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    fleet.runFor(Duration.ofSeconds(secondsLater));

    fleet.restart(A, B);

    assertNoEditVia(A, B);
    order(new Command.AdoptServers(List.of(A, B), false, true), C);
    fleet.runFor(AGES);
    await(() -> add("after", C) instanceof Answer.Confirmed);
    assertNorthGoesOnWith("before", "after");
  }

  @Test
  void aDirectoryThatWasDeclaredLostDoesNotGoOnBesideASuccessorThatIsPaused() {
    beginOn(3, A, B, C);
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B), Command.ALL_BOARDS, true), C);
    await(() -> add("after", C) instanceof Answer.Confirmed);

    fleet.pause(C);
    fleet.restart(A, B);
    assertNoEditVia(A, B);
    fleet.resume(C);

    assertNoEditVia(A, B);
    assertThat(stateVia(C)).contains("after");
  }

  private void beginOn(int servers, ServerId... roster) {
    beginUnchecked(FleetLayout.of(servers));
    fleet.createBoard("north", roster);
    assertThat(add("before", roster[0])).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(NOTICED);
    fleet.servers().forEach(server -> server.stayBooted(true));
  }

  private void assertNoEditVia(ServerId... servers) {
    for (int round = 0; round < 40; round++) {
      assertThat(add("stray" + round, servers[round % servers.length]))
          .isNotInstanceOf(Answer.Confirmed.class);
      fleet.runFor(Duration.ofMillis(500));
    }
  }
}
