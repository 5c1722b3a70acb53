package tessera.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.log.Log;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** Tests the status of boards that have lost their quorum, and the two ways to recover them. */
class QuorumLossRecoveryTest extends FleetScenario {
  @Test
  void aFounderThatNeverSyncedTheBoardHidesNoEditAndTheBoardWaitsForTheOthers() {
    var board = confirmAnEditThatOnlyDAndFHaveSynced();
    fleet.crash(F);
    fleet.restart(E);
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(status(A).troubles()).extracting(Report.Trouble::board).containsExactly("north");

    fleet.crash(D);
    fleet.restart(D, F);

    confirm(board, E);
    assertThat(board.seq()).isEqualTo(2);
  }

  @Test
  void aFounderThatNeverSyncedTheBoardCountsAsALostDiskForProgress() {
    var board = confirmAnEditThatOnlyDAndFHaveSynced();
    fleet.crash(F);
    fleet.restart(E);
    fleet.runFor(Duration.ofSeconds(3));

    // A server that answers with a copy could not be named as lost.
    order(new Command.AcceptLoss(List.of(E, F), "north", false), A);
    order(new Command.AcceptLoss(List.of(F), "north", true), A);

    confirm(board, D);
    assertThat(board.appliedEdits()).hasSize(2);
  }

  @Test
  void aBoardThatWaitsForALostDiskGoesOnOnceTheOthersAreVouchedFor() {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.settle(); // Until E has the new board on its disk, it would restart with no copy.
    fleet.crash(F);
    fleet.restart(E);
    fleet.runFor(Duration.ofSeconds(3));
    var stalled = new Report.Trouble("north", "no_majority", List.of(D, E, F), List.of("F"));
    assertThat(status(A).troubles()).containsExactly(stalled);

    var told = (Report.Rescue) ask(new Command.Vouch(E, "north", false), A);
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(told.applied()).isFalse();
    assertThat(status(A).troubles()).containsExactly(stalled);

    order(new Command.Vouch(E, "north", true), A);
    confirm(board, D);
  }

  @Test
  void theDirectoryAndItsBoardsGoOnFromOneSurvivorAndGrowWholeAgain() {
    begin(2, 7);
    var board = fleet.createBoard("north", A, B, C);
    confirm(board, A);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.wipe(A, B);
    fleet.runFor(Duration.ofSeconds(3));

    assertTurnedDown(
        new Command.AcceptLoss(List.of(A), Command.ALL_BOARDS, true),
        G,
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "also waits for [B]");
    var done =
        (Report.Rescue) ask(new Command.AcceptLoss(List.of(A, B), Command.ALL_BOARDS, true), G);
    assertThat(done.boards()).containsExactly(".directory", "north");

    awaitRoster(board, 3, A, B);
    confirm(board, G);
    await(() -> status(G).directory().size() == 3 && !status(G).directory().contains(A));
    fleet.createBoard("south", D, E, F);
  }

  @Test
  void theDirectoryGoesOnFromANewcomerThatItHadNotYetRecorded() {
    begin(7, 7);
    var directory = fleet.directory();
    fleet.order(new Command.Drain(A), G, 1);
    fleet.runUntil(() -> !directory.roster().contains(A) && directory.isCaughtUp());
    fleet.wipe(A, B, C);
    fleet.runFor(Duration.ofSeconds(3));

    order(new Command.AcceptLoss(List.of(A, B, C), Command.ALL_BOARDS, true), G);
    order(new Command.Remove(A), G); // It had left the directory, so the recovery waits for it.

    fleet.createBoard("south", D, E, F);
  }

  @Test
  void aSeedThatIsLostBeforeItHasRegisteredCanBeGivenUp() {
    fleet = SimulatedFleet.withSeed(8, FleetLayout.of(6));
    fleet.requestInit();
    fleet.runUntil(() -> fleet.directory().isOn(A) && fleet.directory().on(A).seq() > 0);
    fleet.wipe(A);
    fleet.runUntil(() -> Stream.of(B, D).allMatch(id -> fleet.server(id).isReady()));
    fleet.wipe(C);
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(status(D).servers()).noneMatch(server -> server.name().equals(A));

    order(new Command.AcceptLoss(List.of(A, C), Command.ALL_BOARDS, true), D);

    fleet.createBoard("south", D, E, F);
  }

  /** Seed 1071009. The mirror is saved a tenth of a second after it changes. */
  @Test
  void aSurvivorWhoseMirrorNeverReachedItsDiskStillAcceptsALoss() {
    fleet = SimulatedFleet.withSeed(9, FleetLayout.of(6));
    fleet.requestInit();
    fleet.runUntil(() -> fleet.directory().isOn(B) && fleet.directory().on(B).seq() > 1);
    fleet.runFor(Duration.ofMillis(20));
    fleet.wipe(A, C);
    fleet.restart(B, D, E, F);
    fleet.runFor(Duration.ofSeconds(3));

    order(new Command.AcceptLoss(List.of(A, C), Command.ALL_BOARDS, true), B);

    fleet.createBoard("south", D, E, F);
  }

  @Test
  void aSurvivorThatLosesItsMirrorAsItsEraBeginsCanBeVouchedFor() {
    fleet = SimulatedFleet.withSeed(9, FleetLayout.of(3));
    fleet.foundCluster();
    fleet.runFor(Duration.ofSeconds(1));
    long former = fleet.server(A).identity().cluster();
    fleet.wipe(B, C);
    fleet.runFor(Duration.ofSeconds(3));
    fleet.order(new Command.AcceptLoss(List.of(B, C), DirectoryApp.NAME, true), A, 1);
    fleet.runUntil(() -> fleet.server(A).identity().cluster() != former);

    // A start does this to a damaged mirror that has the former id.
    fleet.server(A).node(0).stack().log().ledger(Log.Namespace.SERVER, 1).erase();
    fleet.runUntil(() -> fleet.directory().on(A).replica().group().view().roster().era() > 0);
    fleet.restart(A);
    fleet.runFor(Duration.ofSeconds(3));
    order(new Command.Vouch(A, DirectoryApp.NAME, true), A);
    fleet.restart(B, C);

    fleet.createBoard("south", A, B, C);
  }

  @Test
  void aSurvivingSeedIsSurveyedThoughItHasNotRegistered() {
    fleet = SimulatedFleet.withSeed(8, FleetLayout.of(6));
    fleet.requestInit();
    fleet.runUntil(() -> fleet.directory().isOn(A) && fleet.directory().on(A).seq() > 0);
    fleet.isolate(A);
    fleet.runUntil(() -> Stream.of(B, D).allMatch(id -> fleet.server(id).isReady()));
    fleet.wipe(B, C);
    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(status(D).servers()).noneMatch(server -> server.name().equals(A));

    assertThat(status(D).silent()).containsExactlyInAnyOrder(B, C);
    var trial = ask(new Command.AcceptLoss(List.of(B, C), Command.ALL_BOARDS, false), D);
    assertThat(trial).isInstanceOf(Report.Rescue.class);
  }

  @Test
  void aDecreeThatWasReportedDoneOutlivesACrash() {
    begin(6, 7);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.crash(E, F);
    fleet.runFor(Duration.ofSeconds(3));
    fleet.server(D).stallDisk(true);

    var order =
        fleet
            .planner("admin")
            .withAttempts(1)
            .send(new Command.AcceptLoss(List.of(E, F), "north", true), D);
    fleet.runUntil(order::isAnswered);

    assertThat(order.lastAnswer()).isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void aLoneSurvivorWithdrawsTheRosterOfANewcomerThatDiesHalfWay() {
    begin(7, 7);
    var board = fleet.createBoard("north", D, E, F);
    loseTheNewcomerOfALoneSurvivor(board);
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(fleet.server(D).metric("rosters_withdrawn_total")).isPositive();
    confirm(board, D);
  }

  @Test
  void aLoneSurvivorWhoseNewcomerDiesHalfWayIsRescuedAgain() {
    begin(7, 7);
    var board = fleet.createBoard("north", D, E, F);
    ServerId newcomer = loseTheNewcomerOfALoneSurvivor(board);
    fleet.restart(D); // Otherwise it would withdraw the roster, and need no rescue.
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(status(D).troubles())
        .containsExactly(
            new Report.Trouble("north", "no_majority", List.of(D), List.of(newcomer.name())));
    order(new Command.AcceptLoss(List.of(newcomer), "north", true), D);
    confirm(board, D);
  }

  private ServerId loseTheNewcomerOfALoneSurvivor(SimulatedBoard board) {
    confirm(board, D);
    fleet.crash(E, F);
    fleet.runFor(Duration.ofSeconds(3));
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);

    fleet.runUntil(() -> board.hasView(D));
    long proposed = fleet.server(D).metric("views_proposed_total");
    fleet.runUntil(() -> fleet.server(D).metric("views_proposed_total") > proposed);
    ServerId newcomer = Stream.of(A, B, C, G).filter(board::isOn).findFirst().orElseThrow();
    fleet.server(newcomer).stallDisk(true);
    fleet.runFor(Duration.ofMillis(50));
    fleet.crash(newcomer);
    return newcomer;
  }

  @Test
  void theStatusNamesABoardWhoseServersHaveAllLostIt() {
    begin(8, 6);
    fleet.createBoard("north", D, E, F);
    fleet.wipe(D, E, F);
    fleet.restart(D, E, F);
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(status(A).troubles())
        .containsExactly(
            new Report.Trouble("north", "no_majority", List.of(D, E, F), List.of("D", "E", "F")));
    assertTurnedDown(
        new Command.AcceptLoss(List.of(D, E), "north", true),
        A,
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "no copy left");
  }

  @Test
  void aBoardWithNoCopyLeftIsDeletedOnlyByNameAndOnceAllItsServersAreGivenUp() {
    begin(9, 7);
    fleet.createBoard("north", D, E, F);
    fleet.wipe(D, E, F);
    fleet.restart(D);
    fleet.runFor(Duration.ofSeconds(3));
    List<ServerId> lost = List.of(D, E, F);
    assertTurnedDown(
        new Command.AcceptLoss(lost, Command.ALL_BOARDS, true),
        A,
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "to delete it");
    order(new Command.AcceptLoss(lost, "north", false), A);
    assertThat(status(A).boards()).isOne();

    order(new Command.AcceptLoss(lost, "north", true), A);

    assertThat(status(A).boards()).isZero();
    assertThat(status(A).troubles()).isEmpty();
  }

  @Test
  void aMoveTargetWithoutACopyNeedNotBeNamedAsLost() {
    begin(9, 7);
    fleet.createBoard("north", D, E, F);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.pause(D, E, F);
    order(new Command.Resize("north", 4), A);
    fleet.runFor(Duration.ofMillis(100));
    fleet.wipe(D, E, F);
    fleet.runFor(Duration.ofSeconds(3));

    order(new Command.AcceptLoss(List.of(D, E, F), "north", true), A);

    assertThat(status(A).boards()).isZero();
  }

  @Test
  void aLearnerWithACopyIsASurvivorSinceItsLogMayBeAheadOfItsSeq() {
    var board = loseDAndEWhileGIsALearner();

    Answer answer = ask(new Command.AcceptLoss(List.of(D, E), "north", true), A);

    assertThat(((Report.Rescue) answer).warning()).contains("It goes on with [F, G]");
    confirm(board, F);
    fleet.heal();
    fleet.settle();
  }

  @Test
  void aLearnerThatIsNamedAsLostIsNotWaitedFor() {
    var board = loseDAndEWhileGIsALearner();

    Answer answer = ask(new Command.AcceptLoss(List.of(D, E, G), "north", true), A);
    fleet.crash(G);

    assertThat(((Report.Rescue) answer).warning()).contains("It goes on with [F],");
    confirm(board, F);
  }

  private SimulatedBoard loseDAndEWhileGIsALearner() {
    begin(9, 7);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, F);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.order(new Command.Resize("north", 4), A, 1);
    fleet.runUntil(() -> board.isOn(G) && board.on(G).seq() == 1);
    fleet.wipe(D, E);
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(board.on(G).replica().group().roster().contains(G)).isFalse();
    return board;
  }

  @Test
  void aBoardThatWorksIsNotRescued() {
    begin(3, 6);
    fleet.createBoard("north", D, E, F);
    fleet.crash(F);
    fleet.runFor(Duration.ofSeconds(3));

    assertTurnedDown(
        new Command.AcceptLoss(List.of(F), "north", true),
        A,
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "has a majority");
    assertTurnedDown(
        new Command.Vouch(E, Command.ALL_BOARDS, true),
        A,
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "no board");
  }

  @Test
  void theStatusNamesTheDeciderThatABoardInDoubtWaitsFor() {
    begin(4, 6);
    var decider = fleet.createBoard("east", D, E, F);
    var voter = fleet.createBoard("west", A, B, C);
    fleet.planner("ines").withAttempts(1).submit(decider.part(), voter.part());
    fleet.runUntil(() -> !voter.on(A).replica().holds().isEmpty());

    fleet.crash(D, E, F);
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(status(A).troubles())
        .containsExactly(
            new Report.Trouble("east", "no_majority", List.of(D, E, F), List.of("D", "E", "F"))
                .unlessItWorksOn(List.of(D, E, F)),
            new Report.Trouble("west", "in_doubt", List.of(A, B, C), List.of("east")));
  }

  @Test
  void aWatchIsToldOfAStallWhileTheSurvivorsCannotFormTheirFirstView() {
    begin(1, 6);
    confirm(fleet.createBoard("north", D, E, F), D);
    fleet.crash(F);
    fleet.network().cut(D, E);
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(ask(new Command.AcceptLoss(List.of(F), "north", true), A))
        .isInstanceOfSatisfying(
            Answer.Unknown.class, it -> assertThat(it.message()).contains("has not begun"));
    assertThat(status(A).troubles()).singleElement().matches(Report.Trouble::eraPending);

    var events = new ArrayList<Event>();
    fleet
        .server(D)
        .connect(() -> {})
        .orElseThrow()
        .watch("north", OptionalLong.empty(), false, answer -> {}, events::add);
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(events).hasAtLeastOneElementOfType(Event.Stalled.class);
    fleet.heal();
    fleet.runUntil(() -> events.contains(new Event.Live("north")));
    assertThat(events).hasAtLeastOneElementOfType(Event.Snapshot.class);
  }

  @Test
  void theStatusCountsEditsAndTokens() {
    begin(5, 6);
    keepEditing(fleet.createBoard("north", D, E, F), D);
    fleet.runFor(Duration.ofSeconds(12));

    Report.Vitals vitals = requireNonNull(status(A).servers().get(3).vitals());

    assertThat(vitals.tokens()).isOne();
    assertThat(vitals.editsPerSecond()).isBetween(49L, 51L);
    assertThat(vitals.p99Micros()).isBetween(1L, 100_000L);
  }

  private SimulatedBoard confirmAnEditThatOnlyDAndFHaveSynced() {
    begin(1, 7);
    fleet.settle();
    var synced = fleet.server(E).image();
    fleet.server(E).stallDisk(true);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.crash(E);
    fleet.server(E).stallDisk(false);
    fleet.server(E).restoreDisk(synced); // A crash may also keep the write that was under way.
    return board;
  }
}
