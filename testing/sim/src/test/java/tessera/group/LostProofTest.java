package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/** Beside a dead server, another restarts without a reboot, and is disturbed at a bad moment. */
@SuppressWarnings("NullAway.Init")
class LostProofTest extends GroupScenario {
  private SimulatedServer server;

  @BeforeEach
  void loseF() {
    begin(THREE);
    fleet.crash(F);
    fleet.runFor(ofSeconds(2));
    confirmVia(D);
    server = fleet.server(E);
    server.stayBooted(true);
  }

  @Test
  @ExpectedToFail(
      value = "the proof is given up before its keeper has it",
      withExceptions = AssertionFailedError.class)
  void aCutDuringACleanStopCostsNoProof() {
    fleet.network().partition(List.of(E));
    stopCleanly();
    network.heal();

    assertThatTheBoardGoesOnAfterARestart();
  }

  @Test
  @ExpectedToFail(
      value = "the log names the new process before the boot mark does",
      withExceptions = AssertionFailedError.class)
  void aCrashAtTheFirstSyncCostsNoProof() {
    var mark = server.disk().bootMark();
    server.crash();
    long writer = mark.writer();
    long batch = mark.batch();
    server.start();
    fleet.runUntil(() -> mark.writer() != writer);
    server.crash();
    mark.set(writer, batch); // The sync has ended, but the process never heard of it.

    assertThatTheBoardGoesOnAfterARestart();
  }

  @Test
  @ExpectedToFail(
      value = "the keeper forgets the proof before the heir has logged it",
      withExceptions = AssertionFailedError.class)
  void aCrashJustAfterACleanRestartCostsNoProof() {
    var links = fleet.server(D).node(0).stack().links();
    var depositor = links.sessionWith(E);
    stopCleanly();
    fleet.restart(E);
    fleet.runUntil(() -> !Objects.equals(links.sessionWith(E), depositor));

    assertThatTheBoardGoesOnAfterARestart();
  }

  private void stopCleanly() {
    server.terminate(0, () -> {});
    fleet.runUntil(() -> !server.isUp());
  }

  private void assertThatTheBoardGoesOnAfterARestart() {
    fleet.restart(E);
    Submission edit = submitVia(D);
    fleet.runFor(Duration.ofSeconds(40));
    assertThat(edit.isConfirmed()).isTrue();
  }
}
