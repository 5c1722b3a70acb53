package tessera.group;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedFolder;

/** A board should go on if a majority is connected and has every confirmed edit. */
final class ConnectedMajorityTest extends GroupScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBoardGoesOnAfterACrashOfAllThoughOneServerReturnsEmptyWithFewerLanes(boolean reboots) {
    beginOnSecondLaneOfF();

    Stream.of(D, E, F).forEach(server -> fleet.server(server).stayBooted(!reboots));
    fleet.crash(D, E, F);
    fleet.server(F).wipe(1);
    fleet.restart(D, E, F);

    requireProgress();
    recover();
  }

  @Test
  void aLaneThatIsOnlySilentIsNotTakenForMissing() {
    beginOnSecondLaneOfF();

    fleet.server(F).folder().disk(1).stall(true);
    confirmVia(D);
    fleet.runFor(AGES);
    fleet.restart(D, E);
    fleet.runFor(AGES);

    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Refused.class);
  }

  /** The host may have restarted with the lane since, and that may have confirmed edits. */
  @Test
  void theWordOfAHostCountsOnlyIfItIsRepeatedAfterTheReports() {
    beginOnSecondLaneOfF();
    fleet.crash(D, E, F);
    fleet.server(F).wipe(1);
    fleet.restart(D, E, F);
    fleet.runUntil(() -> Stream.of(D, E).anyMatch(this::hasProposedOnSecondLane));

    network.partition(List.of(F));
    fleet.runFor(AGES);

    assertStuck(D, E);
    network.heal();
    requireProgress();
  }

  private boolean hasProposedOnSecondLane(ServerId server) {
    return fleet.server(server).node(1).metrics().all().stream()
        .anyMatch(it -> it.name().equals("views_proposed_total") && it.value().getAsLong() > 0);
  }

  private void beginOnSecondLaneOfF() {
    begin(THREE.withLanes(2));
    board =
        Stream.of(board, fleet.createBoard("south-quay", D, E, F))
            .filter(it -> it.lanes().contains(F.withLane(1)))
            .findAny()
            .orElseThrow();
    confirmVia(D);
  }

  @Test
  void twoOfThreeGoOnAfterTheyRestartTogether() {
    begin(THREE);
    fleet.crash(F);
    fleet.runFor(AGES);
    confirmVia(D);

    killWithoutAReboot(D, E);
    fleet.restart(D, E);

    requireProgress();
  }

  @Test
  @ExpectedToFail(
      value = "a supplanted log completes no quorum, although the directory lists its server",
      withExceptions = Violation.class)
  void aBoardGoesOnWithADiskFromBeforeAWipeBesideARestart() {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(F).image();
    fleet.wipe(F);
    recover();
    confirmVia(F);
    fleet.runFor(AGES);

    fleet.server(F).restoreDisk(before);
    fleet.restart(F, D);

    requireProgress();
  }

  @Test
  void twoOfThreeGoOnIfTheNewcomerThatTheyHaveJustAdmittedFails() {
    begin(THREE);
    confirmVia(D);
    fleet.crash(F);
    fleet.runFor(AGES);

    assertThat(fleet.ask(new Command.Drain(F), A)).isInstanceOf(Report.class);
    fleet.runUntil(() -> !List.of(D, E, F).containsAll(board.roster()));
    board.roster().stream().filter(it -> !List.of(D, E, F).contains(it)).forEach(fleet::crash);

    requireProgress();
  }

  @Test
  @ExpectedToFail(
      value = "no member relays, so a sequencer must reach a majority by itself",
      withExceptions = Violation.class)
  void sevenMembersGoOnIfEachReachesOnlyItsTwoNeighbours() {
    begin(FleetLayout.of(10));
    List<ServerId> chain = board.roster();

    for (int near = 0; near < chain.size(); near++) {
      for (int far = near + 2; far < chain.size(); far++) {
        network.cut(chain.get(near), chain.get(far));
      }
    }

    requireProgress();
  }

  private void killWithoutAReboot(ServerId... servers) {
    Stream.of(servers).forEach(server -> fleet.server(server).stayBooted(true));
    fleet.crash(servers);
  }

  private void requireProgress() {
    Submission edit = submitVia(E);
    fleet.runFor(ofMinutes(1));
    Violation.require(edit.isConfirmed(), "a connected majority takes edits", "%s", edit);
  }
}
