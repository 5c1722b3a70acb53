package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.PROOFS_DEPOSITED;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  void aCutDuringACleanStopCostsNoProof() {
    fleet.network().partition(List.of(E));
    stopCleanly();
    network.heal();

    assertThatTheBoardGoesOnAfterARestart();
  }

  @Test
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
  void aCrashJustAfterACleanRestartCostsNoProof() {
    var links = fleet.server(D).node(0).stack().links();
    var depositor = links.sessionWith(E);
    stopCleanly();
    fleet.restart(E);
    fleet.runUntil(() -> !Objects.equals(links.sessionWith(E), depositor));

    assertThatTheBoardGoesOnAfterARestart();
  }

  @Test
  void aCutDuringACleanStopCostsNoProofAfterARebootEither() {
    server.stayBooted(false);
    fleet.network().partition(List.of(E));
    stopCleanly();
    network.heal();

    assertThatTheBoardGoesOnAfterARestart();
  }

  @Test
  void noMomentOfACleanStopIsABadOneForACrash() {
    for (int micros = 0; micros < 6_000; micros += 300) {
      server.terminate(0, () -> {});
      runUntilNext(E, PROOFS_DEPOSITED);
      fleet.runFor(Duration.ofNanos(1_000L * micros));
      fleet.restart(E);
      confirmVia(E);
      fleet.runFor(AGES);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMomentAfterARebootIsABadOneForACrashOrForAnotherReboot(boolean rebootsAgain) {
    for (int micros = 0; micros < 15_000; micros += 500) {
      server.stayBooted(false);
      stopCleanly();
      server.start();
      fleet.runFor(Duration.ofNanos(1_000L * micros));
      server.stayBooted(!rebootsAgain);
      if (rebootsAgain) {
        stopCleanly();
      }
      fleet.restart(E);
      confirmVia(E);
      fleet.runFor(AGES);
    }
  }

  @Test
  void aCleanStopBesideASlowPeerCostsNoProofAfterAReboot() {
    fleet.server(D).inNextTurn(() -> fleet.server(D).node(0).stack().setProcessors(0, 50));
    fleet.runUntil(() -> server.node(0).stack().liveness().isSlow(D));
    server.stayBooted(false);
    stopCleanly();

    assertThatTheBoardGoesOnAfterARestart();
  }

  @Test
  @ExpectedToFail(
      value = "a process that has met no peer knows no keeper to name",
      withExceptions = AssertionFailedError.class)
  void norDoesACleanStopBeforeAnyPeerWasMet() {
    network.partition(List.of(E));
    fleet.restart(E);
    server.stayBooted(false);
    stopCleanly();
    network.heal();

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
