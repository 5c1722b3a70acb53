package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.ServerId;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/**
 * Another program destroys the logs of running servers. The fleet's checkers fail a scenario in
 * which a confirmed edit is lost.
 */
final class DestroyedLogTest extends GroupScenario {
  @Test
  void anIdleFleetSavesItself() {
    begin(THREE);
    confirmManyVia(D, 20);

    fleet.serverIds().forEach(this::empty);
    fleet.runFor(ofMillis(500));

    assertSurvivesAPowerLoss();
  }

  @Test
  void theFirstEditThatIsConfirmedAfterwardsSurvivesWithAllBeforeIt() {
    begin(THREE);
    confirmManyVia(D, 20);

    List.of(D, E, F).forEach(this::empty);
    confirmVia(E);

    assertSurvivesAPowerLoss();
  }

  /** No peer can confirm the state of a server that is cut off. */
  @Test
  void serversThatAreCutOffSaveWhatTheyHave() {
    begin(THREE);
    confirmManyVia(D, 20);
    List.of(D, E, F).forEach(fleet::isolate);

    List.of(D, E, F).forEach(this::empty);
    fleet.runFor(AGES);

    assertSurvivesAPowerLoss();
  }

  @Test
  void aLaggingMemberCatchesUpFromPeersWhoseEntriesAreGone() {
    begin(THREE);
    fleet.crash(F);
    confirmManyVia(D, 40);
    fleet.runFor(AGES);

    List.of(D, E).forEach(this::empty);
    fleet.restart(F);
    recover();

    assertSurvivesAPowerLoss();
  }

  @Test
  void aServerThatIsToldToStopSavesItselfFirst() {
    begin(THREE);
    confirmManyVia(D, 20);
    var exited = new ArrayList<ServerId>();

    for (ServerId server : List.of(D, E, F)) {
      fleet.server(server).disk().slowDown(ofMillis(300).toNanos());
      empty(server);
      fleet.server(server).terminate(0, () -> exited.add(server));
    }
    fleet.runUntil(() -> exited.size() == 3);

    exited.forEach(server -> fleet.server(server).disk().slowDown(0));
    assertSurvivesAPowerLoss();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 10, 20, 50})
  void aBoardThatIsBeingFoundedIsSavedToo(int millis) {
    begin(THREE);
    board = fleet.requestBoard("south-quay", 3, List.of(D, E, F));
    fleet.runFor(ofMillis(millis));

    fleet.serverIds().forEach(this::empty);
    fleet.runFor(AGES);

    assertSurvivesAPowerLoss();
  }

  @Test
  void anyPartOfAnyLogMayGoUnderLoad() {
    begin(THREE);
    RandomGenerator random = fleet.world().newRandom();
    for (int round = 0; round < 8; round++) {
      var edits = new ArrayList<Submission>();
      for (int i = 0; i < 60; i++) {
        edits.add(submitVia(List.of(D, E, F).get(i % 3)));
        fleet.runFor(ofNanos(random.nextInt(2_000_000)));
        SimulatedDisk disk = fleet.servers().get(random.nextInt(6)).disk();
        if (random.nextInt(3) == 0) {
          long segment = disk.segments().get(random.nextInt(disk.segments().size()));
          disk.destroy(segment, random.nextInt(2) * random.nextInt(disk.sizeOf(segment)));
        }
      }
      fleet.runUntil(() -> edits.stream().allMatch(Submission::isConfirmed));
      fleet.runFor(ofMillis(500));

      assertSurvivesAPowerLoss();
    }
  }

  private void empty(ServerId server) {
    SimulatedDisk disk = fleet.server(server).disk();
    disk.segments().forEach(segment -> disk.destroy(segment, 0));
  }

  private void assertSurvivesAPowerLoss() {
    fleet.servers().stream().filter(SimulatedServer::isUp).forEach(SimulatedServer::crash);
    recover();
    assertThat(confirmVia(D).isConfirmed()).isTrue();
  }
}
