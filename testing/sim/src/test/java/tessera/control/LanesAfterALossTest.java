package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.NOT_POSSIBLE;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.node.Lane;
import tessera.sim.fleet.FleetLayout;

/** Tests the recovery commands on servers with three lanes. The board "north" is on no lane 0. */
final class LanesAfterALossTest extends TwoDirectoriesScenario {
  private static final int LANES = 3;
  private static final Command LOSS_OF_DIRECTORY =
      new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true);

  private int laneOfNorth;

  @Test
  void aCopyOnAnyLaneKeepsItsServerFromBeingGivenUp() {
    beginWithNorthOn(6, D, E, F);
    fleet.wipe(E, F);
    fleet.runFor(NOTICED);

    assertTurnedDown(lossOf(D, E, F), A, NOT_POSSIBLE, "has a copy on D,");
    assertTurnedDown(lossOf(E), A, NOT_POSSIBLE, "also waits for [F]");
    order(lossOf(E, F), A);

    assertThat(stateVia(A)).contains("before");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBoardGoesOnWithoutLanesThatItsServersNoLongerHave(boolean namesBoth) {
    beginWithNorthOn(6, D, E, F);
    fleet.server(E).wipe(1);
    fleet.server(F).wipe(1);
    fleet.restart(E, F);
    fleet.runFor(NOTICED);

    assertThat(status(A).silent()).isEmpty();
    assertThat(status(A).troubles())
        .filteredOn(trouble -> trouble.board().equals("north"))
        .map(Report.Trouble::waitingFor)
        .containsExactly(List.of("E", "F"));
    order(namesBoth ? lossOf(E, F) : lossOf(E), A);
    fleet.runFor(AGES);
    confirm("after", A);

    assertNorthGoesOnWith("before", "after");
  }

  @Test
  void aServerJoinsByItselfOnlyIfThatChangesNoBoardOnAnyLane() {
    beginWithNorthOn(5, A, B, C);
    fleet.network().partition(List.of(A, B));
    fleet.runFor(NOTICED);
    confirm("cut off", A);
    fleet.crash(B);
    goOnWithout(List.of(A, B), C);
    confirm("recovered", C);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertThat(lanesOf(A)).allMatch(lane -> lane.metrics().value("fenced") == 1);
    assertThat(clustersOf(A)).hasSize(1).doesNotContainAnyElementsOf(clustersOf(C));
    assertThat(status(C).unadopted()).map(Report.Foreigner::name).containsExactly(A);
    var effects = (Report.Adoption) ask(new Command.AdoptServers(List.of(A), false, false), C);
    assertThat(effects.effects()).containsExactly(new Report.Adoption.Effect(A, "north", "frozen"));

    fleet.restart(B);
    fleet.runFor(NOTICED);
    adopt(List.of(A, B), C);
    assertReunitedWith("before", "recovered");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 300, 600, 1_000, 2_000, 5_000})
  void aRepeatedCommandAdoptsTheLanesThatACrashHasLeftBehind(int micros) {
    strayC();
    var order = new Command.AdoptServers(List.of(C), true, true);
    fleet.order(order, A, 1);
    fleet.runUntil(() -> clustersOf(C).containsAll(clustersOf(A)));
    fleet.runFor(Duration.ofNanos(1_000L * micros));
    fleet.restart(C);
    fleet.runFor(NOTICED);

    order(order, A);
    fleet.runFor(AGES);

    assertThat(clustersOf(C)).isEqualTo(clustersOf(A));
    assertReunitedWith("before", "working");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneLaneFromBeforeAnAdoptionFencesItsWholeServerAndNoOther(boolean isFirstLane) {
    strayC();
    int lane = isFirstLane ? 0 : laneOfNorth;
    var unadopted = fleet.server(C).folder().disk(lane).image();
    adopt(List.of(C), A);

    fleet.server(C).restoreLane(lane, unadopted);
    fleet.restart(C);
    fleet.runFor(AGES);

    allBut(C).forEach(via -> assertThat(stateVia(via)).contains("working"));
    assertThat(add("refused", C)).asString().contains("C is fenced");
    assertThat(lanesOf(C)).allMatch(it -> it.metrics().value("fenced") == 1);
    assertThat(status(A).unadopted()).map(Report.Foreigner::name).containsExactly(C);

    adopt(List.of(C), A);
    assertThat(clustersOf(C)).isEqualTo(clustersOf(A));
    assertReunitedWith("before", "working");
  }

  @Test
  void aWipedFirstLaneDoesNotHideWhatTheOtherLanesConfirmedUnderAnotherDirectory() {
    strayC();

    fleet.server(C).wipeLane(0);
    fleet.restart(C);
    fleet.runFor(AGES);

    assertNeitherServes();
    adopt(List.of(C), A);
    assertReunitedWith("before", "working");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLaneThatMissedARecoveryOfTheDirectoryJoinsByItself(int lane) {
    beginWithNorthOn(6, D, E, F);
    var earlier = fleet.server(D).folder().disk(lane).image();
    fleet.wipe(A, B);
    fleet.runFor(NOTICED);
    order(LOSS_OF_DIRECTORY, C);
    fleet.runFor(NOTICED);

    fleet.server(D).restoreLane(lane, earlier);
    fleet.restart(A, B, D);
    fleet.runFor(AGES);

    assertThat(clustersOf(D)).isEqualTo(clustersOf(C));
    assertThat(fleet.server(D).isReady()).isTrue();
    assertReunitedWith("before");
  }

  @Test
  void theDirectorysLastCopyIsRecoveredBesideALaneThatAwaitsAdoption() {
    beginWithNorthOn(6, D, E, F);
    var earlier = fleet.server(C).folder().disk(1).image();
    interruptARecovery();
    fleet.server(C).restoreLane(1, earlier);
    fleet.restart(C);
    fleet.runFor(NOTICED);
    assertThat(clustersOf(C)).hasSize(2);

    order(LOSS_OF_DIRECTORY, C);
    fleet.restart(A, B);
    fleet.runFor(AGES);

    assertThat(clustersOf(C)).isEqualTo(clustersOf(D));
    assertReunitedWith("before");
  }

  @Test
  void aServerThatIsWipedDuringARecoveryTakesOneIdOnAllLanes() {
    beginUnchecked(FleetLayout.of(6).withLanes(LANES));
    assertThat(fleet.createBoard("first", D, E, F).lanes()).contains(D);
    fleet.runFor(NOTICED);
    interruptARecovery();

    fleet.wipe(D);
    fleet.restart(D);
    fleet.runFor(AGES);

    assertThat(clustersOf(D)).isEqualTo(clustersOf(C));
    assertThat(isFenced(D)).isFalse();
  }

  @Test
  void soDoesOneThatNoBoardTellsOfItsCluster() {
    beginUnchecked(FleetLayout.of(6).withLanes(LANES));
    fleet.runFor(NOTICED);
    interruptARecovery();

    fleet.wipe(D);
    fleet.restart(D);
    fleet.runFor(AGES);

    assertThat(clustersOf(D)).isEqualTo(clustersOf(C));
    assertThat(isFenced(D)).isFalse();
  }

  @Test
  void aKeptCopyOnAnyLaneCanBeReadAndDeletedThroughAnyServer() {
    strayC();
    adopt(List.of(C), A);
    String copy =
        status(A).keptCopies().stream()
            .filter(it -> it.original().equals("north"))
            .findAny()
            .orElseThrow()
            .board();

    fleet.serverIds().forEach(via -> assertThat(stateOf(copy, via)).contains("alone"));
    order(new Command.Delete(copy), D);

    assertThat(keptStatesOf("north", A)).isEmpty();
  }

  /** Returns with C fenced, after both sides have confirmed an edit. */
  private void strayC() {
    beginWithNorthOn(4, A, B, C);
    fleet.network().partition(List.of(C));
    fleet.runFor(NOTICED);
    goOnWithout(allBut(C), C);
    confirm("alone", C);
    confirm("working", A);
    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(10));
  }

  /** Only the process that was chosen may begin the era, so the mirrors keep the former id. */
  private void interruptARecovery() {
    long former = fleet.server(C).identity().cluster();
    fleet.wipe(A, B);
    fleet.runFor(NOTICED);
    fleet.order(LOSS_OF_DIRECTORY, E, 1);
    fleet.runUntil(() -> fleet.server(E).identity().cluster() != former);
    fleet.restart(C);
    fleet.runFor(AGES);
    assertThat(clustersOf(C)).doesNotContain(former);
    assertThat(status(E).troubles()).map(Report.Trouble::board).contains(DirectoryApp.NAME);
  }

  private void beginWithNorthOn(int servers, ServerId... roster) {
    beginUnchecked(FleetLayout.of(servers).withLanes(LANES));
    fleet.createBoard("first", roster);
    List<ServerId> lanes = fleet.createBoard("north", roster).lanes();
    assertThat(lanes).allMatch(lane -> lane.lane() > 0);
    laneOfNorth = lanes.get(lanes.size() - 1).lane();
    order(new Command.Delete("first"), A);
    confirm("before", A);
    fleet.runFor(NOTICED);
  }

  private static Command lossOf(ServerId... lost) {
    return new Command.AcceptLoss(List.of(lost), "north", true);
  }

  private List<Lane> lanesOf(ServerId server) {
    return IntStream.range(0, LANES).mapToObj(fleet.server(server)::node).toList();
  }

  private List<Long> clustersOf(ServerId server) {
    return lanesOf(server).stream().map(it -> it.stack().identity().cluster()).distinct().toList();
  }
}
