package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import tessera.base.ServerId;

/**
 * Sectors of the logs are bad during a start, and recover later. The fleet's checkers fail a
 * scenario in which a confirmed edit is lost.
 */
final class RecoveredSectorsTest extends GroupScenario {
  private static final List<ServerId> MEMBERS = List.of(D, E, F);

  @ParameterizedTest
  @CsvSource({"0.5, 0.6", "0.8, 1", "0.02, 0.5", "0.02, 1"})
  void aBoardThatNoReplicaCouldReadComesBack(double from, double to) {
    beginWithEdits();
    MEMBERS.forEach(fleet::crash);
    MEMBERS.forEach(server -> spoil(server, from, to));
    MEMBERS.forEach(fleet::restart);
    fleet.runFor(AGES);

    assertWholeOnceTheSectorsRecover();
  }

  @Test
  @ExpectedToFail(
      value = "only a start reads the images of the log",
      withExceptions = AssertionFailedError.class)
  void itComesBackWithoutARestart() {
    beginWithEdits();
    MEMBERS.forEach(fleet::crash);
    MEMBERS.forEach(server -> spoil(server, 0.8, 1));
    MEMBERS.forEach(fleet::restart);

    MEMBERS.forEach(server -> fleet.server(server).disk().recoverSectors());
    fleet.runFor(ofSeconds(30));
    var edit = submitVia(D);
    fleet.runFor(AGES);

    assertThat(edit.isConfirmed()).isTrue();
  }

  @Test
  void aWholeClusterComesBack() {
    beginWithEdits();
    fleet.serverIds().forEach(fleet::crash);
    fleet.serverIds().forEach(server -> spoil(server, 0, 0.7));
    fleet.serverIds().forEach(fleet::restart);
    fleet.runFor(AGES);

    assertWholeOnceTheSectorsRecover();
  }

  @Test
  void sectorsThatRecoverUndoNoRepairByThePeers() {
    beginWithEdits();
    for (ServerId server : MEMBERS) {
      fleet.crash(server);
      spoil(server, 0.7, 0.8);
      fleet.restart(server);
      fleet.runFor(AGES);
      confirmManyVia(server, 10);
    }

    assertWholeOnceTheSectorsRecover();
  }

  @Test
  void anySectorsMayFailAndRecoverAmidCrashes() {
    beginWithEdits();
    RandomGenerator random = fleet.world().newRandom();
    for (int round = 0; round < 5; round++) {
      for (int step = 0; step < 12; step++) {
        ServerId server = MEMBERS.get(random.nextInt(MEMBERS.size()));
        fleet.crash(server);
        double from = random.nextDouble(0.8);
        switch (random.nextInt(3)) {
          case 0 -> spoil(server, from, from + random.nextDouble(0.1));
          case 1 -> fleet.server(server).disk().recoverSectors();
          default -> {}
        }
        fleet.restart(server);
        attemptVia(server);
        fleet.runFor(random.nextBoolean() ? ofNanos(random.nextInt(1_000_000)) : ofSeconds(2));
      }

      assertWholeOnceTheSectorsRecover();
      confirmManyVia(E, 10);
    }
  }

  private void beginWithEdits() {
    begin(THREE);
    confirmManyVia(D, 40);
    fleet.runFor(ofMillis(500));
  }

  private void spoil(ServerId server, double from, double to) {
    fleet.server(server).disk().spoilContent(from, to);
  }

  private void assertWholeOnceTheSectorsRecover() {
    fleet.serverIds().forEach(fleet::crash);
    fleet.servers().forEach(server -> server.disk().recoverSectors());
    fleet.serverIds().forEach(fleet::restart);

    assertThat(confirmVia(D).isConfirmed()).isTrue();
    recover();
    assertThat(fleet.servers()).allMatch(server -> server.disk().images().all().isEmpty());
  }
}
