package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.directory.DirectoryApp;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** Tests placement, faults and commands in a fleet whose servers have several lanes. */
class HostsTest extends FleetScenario {
  private static final int ALL_KEEPERS = FleetSettings.DEFAULT.keepers();

  private List<SimulatedBoard> boards = List.of();

  @Test
  void boardsMadeAsSoonAsInitAnswersAreSpreadOverAllLanes() {
    start(1, 3, ALL_KEEPERS, 3);
    fleet.runUntil(fleet.requestInit()::isCreated);

    boards = makeBoards(6);

    fleet.serverIds().forEach(host -> assertThat(sharesOf(host)).containsExactly(2L, 2L, 2L));
    fleet.settle();
  }

  @Test
  void aPinNamesHostsAndPlacementPicksTheirLanes() {
    start(2, 4, ALL_KEEPERS, 2);

    boards = List.of(fleet.createBoard("north", D, B, C), fleet.createBoard("south", D, B, C));

    assertThat(boards).allMatch(board -> board.roster().equals(List.of(D, B, C)));
    assertThat(sharesOf(D)).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "partition", "wipe", "old disk", "replacement"})
  void everyBoardOutlivesAFaultOfAWholeHost(String fault) {
    beginWithBoards(3, 3, ALL_KEEPERS, 2, 3, 1);
    var before = fleet.server(B).image();
    confirmAll(A);

    switch (fault) {
      case "crash" -> fleet.crash(B);
      case "pause" -> fleet.pause(B);
      case "partition" -> fleet.isolate(B);
      case "wipe" -> fleet.wipe(B);
      case "old disk" -> fleet.server(B).restoreDisk(before);
      default -> fleet.server(B).replace(false).crash();
    }
    confirmAll(C);
    fleet.heal();
    fleet.settle();

    fleet.crash(A);
    confirmAll(B);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aLaneThatLostItsFilesIsRebuiltBesideItsSiblings(int lane) {
    beginWithBoards(4, 3, ALL_KEEPERS, 3);

    fleet.server(B).wipeLane(lane);
    fleet.restart(B);
    fleet.runUntil(fleet.server(B)::isReady);

    fleet.crash(A);
    confirmAll(B);
  }

  @Test
  void aGroupItselfRefusesASecondLaneOfAHost() {
    beginWithBoards(14, 3, ALL_KEEPERS, 2);
    Group group = boards.get(0).on(A).replica().group();
    ServerId sibling = A.withLane(1 - boards.get(0).on(A).replica().copy().server().lane());
    Roster crowded = group.roster().with(sibling);

    assertThat(crowded.follows(group.roster())).isFalse();
    assertThatIllegalArgumentException().isThrownBy(() -> group.intend(group.roster(), crowded));
  }

  @Test
  void lanesDoNotCountAsServers() {
    beginWithBoards(5, 3, ALL_KEEPERS, 3);

    assertTurnedDown(
        new Command.Resize("b0", 4), A, Answer.Invalid.Reason.NOT_POSSIBLE, "and 3 are up");
    assertTurnedDown(new Command.Drain(C), A, Answer.Invalid.Reason.NOT_POSSIBLE, "none is free");
  }

  @Test
  void aDrainEmptiesEveryLaneAndFailsNoEdit() {
    beginWithBoards(6, 4, ALL_KEEPERS, 3);
    boards.forEach(board -> keepEditing(board, B));

    order(new Command.Drain(C), A);
    await(() -> replicasOn(C) == 0);

    assertNoEditFailed();
    assertThat(fleet.directory().lanes()).containsExactlyInAnyOrder(A, B, D);
    fleet.settle();
  }

  @Test
  void theDirectoryGrowsOnlyOntoFirstLanes() {
    beginWithBoards(7, 5, ALL_KEEPERS, 3);

    order(new Command.Resize(DirectoryApp.NAME, 5), A);
    awaitRoster(fleet.directory(), 5);

    assertThat(fleet.directory().lanes()).containsExactlyInAnyOrder(A, B, C, D, E);
  }

  @Test
  void theReplicasOfAllLanesOfADeadHostAreRebuilt() {
    beginWithBoards(8, 4, ALL_KEEPERS, 3);

    fleet.crash(C);

    await(() -> boards.stream().noneMatch(board -> board.roster().contains(C)));
    confirmAll(D);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aHostThatReturnsWithFewerLanesIsReadyOnlyOnceTheirCopiesAreRebuilt(int servers) {
    start(9, servers, 1, 3);
    fleet.foundCluster();
    boards =
        IntStream.range(0, 6)
            .mapToObj(i -> fleet.requestBoard("b" + i, servers, List.of()))
            .toList();
    fleet.settle();
    ServerId shrunk = fleet.serverIds().get(servers - 1);

    fleet.server(shrunk).wipe(2);
    fleet.restart(shrunk);
    fleet.runUntil(fleet.server(shrunk)::isReady);

    assertThat(sharesOf(shrunk).stream().mapToLong(share -> share).sum()).isEqualTo(6);
    assertThat(boards).allMatch(board -> board.on(shrunk).seq() == board.seq());
    fleet.wipe(A);
    confirmAll(shrunk);
    fleet.heal();
    fleet.settle();
  }

  @Test
  void aHostThatShrankBesideADeadServerCanBeGivenItsLanesBack() {
    beginWithBoards(10, 3, ALL_KEEPERS, 3);
    fleet.crash(A); // Without it, no board can drop the lanes.
    fleet.server(C).wipe(1);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(20));

    fleet.server(C).folder().growTo(3);
    fleet.restart(A, C);

    fleet.settle();
  }

  @Test
  void newLanesAreFilledByWayOfOtherHostsAndNoBoardIsEverShortOfACopy() {
    start(11, 6, ALL_KEEPERS, 1);
    fleet.foundCluster();
    boards = makeBoards(18);

    for (ServerId host : fleet.serverIds()) {
      fleet.server(host).folder().growTo(3);
      fleet.restart(host);
      fleet.runUntil(fleet.server(host)::isReady);
    }

    await(
        () ->
            fleet.serverIds().stream()
                .flatMap(host -> sharesOf(host).stream())
                .allMatch(share -> share <= 4));
    fleet.settle();
  }

  @Test
  void withNoOtherHostALiveReplicaStaysOnItsLaneAndNewBoardsTakeTheNewOnes() {
    beginWithBoards(12, 3, ALL_KEEPERS, 1);

    fleet.server(C).wipe(3);
    fleet.restart(C);
    fleet.runFor(CALM.multipliedBy(3));

    assertThat(boards).allMatch(board -> board.epoch() == 0 && board.isCaughtUp());
    assertThat(fleet.createBoard("new", C, A, B).lanes().get(0).lane()).isPositive();
  }

  @Test
  void theLanesOfAServerWithAnExcerptLearnWhatChangedWhileItWasDown() {
    start(13, 5, 1, 3);
    boards = IntStream.range(0, 6).mapToObj(i -> fleet.createBoard("b" + i, A, B, E)).toList();
    fleet.crash(E);
    boards.subList(0, 3).forEach(board -> fleet.runUntil(fleet.requestDeletion(board, A)::isFinal));
    order(new Command.Drain(E), A);
    boards.subList(3, 6).forEach(board -> awaitRoster(board, 3, E));

    fleet.restart(E);

    await(() -> replicasOn(E) == 0);
    assertThat(fleet.server(E).directory().isWhole()).isFalse();
    fleet.settle();
  }

  private void start(long seed, int servers, int keepers, Integer... lanes) {
    var settings = new FleetSettings(REPLACE_AFTER.toNanos(), CALM.toNanos(), keepers);
    fleet = SimulatedFleet.withSeed(seed, FleetLayout.of(servers).with(settings).withLanes(lanes));
  }

  private void beginWithBoards(long seed, int servers, int keepers, Integer... lanes) {
    start(seed, servers, keepers, lanes);
    fleet.foundCluster();
    boards = makeBoards(6);
    fleet.settle();
  }

  private void confirmAll(ServerId via) {
    boards.forEach(board -> confirm(board, via));
  }

  /** Returns how many of the boards each lane of the host holds. */
  private List<Long> sharesOf(ServerId host) {
    return IntStream.range(0, fleet.server(host).folder().lanes())
        .mapToObj(host::withLane)
        .map(lane -> boards.stream().filter(board -> board.lanes().contains(lane)).count())
        .toList();
  }
}
