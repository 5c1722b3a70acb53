package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.EditId;
import tessera.api.HalfMove;
import tessera.api.MultiBoardStep;
import tessera.api.Report;
import tessera.backup.BackupArchive;
import tessera.backup.BackupOrigin;
import tessera.base.ServerId;
import tessera.board.machine.BoardMessage;
import tessera.control.fleet.FleetSettings;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedOperator;
import tessera.sim.fleet.Submission;

/**
 * Tests the list of half-applied moves after true losses. East decides the moves that name it, and
 * its survivor is F. West's survivor is I. North is on the directory's servers.
 */
@SuppressWarnings("NullAway.Init") // Every story calls beginWith first.
class HalfMoveListTest extends MovesAcrossLossScenario {
  private SimulatedBoard east;
  private SimulatedBoard north;
  private SimulatedBoard west;
  private boolean isMoving;

  /** With three keepers, the servers of east and west have only excerpts of the directory. */
  @ParameterizedTest
  @ValueSource(ints = {3, 64})
  void aLossOfTheVoterHalvesOnlyTheMovesThatItsSurvivorMissed(int keepers) {
    beginWith(keepers);
    edit("before", D, east, west);
    leaveBehind(I);
    edit("lost-1", D, east, west);
    edit("plain", D, east);
    edit("elsewhere", D, east, north);
    edit("lost-2", D, east, west);
    lose(G, H);
    edit("after", D, east, west);

    assertThat(boardsWith("before")).containsExactly("east", "west");
    assertThat(boardsWith("lost-1")).containsExactly("east");
    assertThat(boardsWith("lost-2")).containsExactly("east");
    assertThat(boardsWith("after")).containsExactly("east", "west");
    assertExactlyTheHalvesAreListed(F);
    assertThat(status(F).recovered()).containsExactly("west");
  }

  @Test
  void aRestoredBoardStillListsItsHalfMoves() {
    List<HalfMove> before = halveAMove();

    restore(BackupOfFleet.take(fleet));
    assertListedAre(before);

    edit("after", A, east, west);
    fleet.restart(A, B, C);
    fleet.runFor(AGES);
    assertListedAre(before);

    restore(BackupOfFleet.take(fleet));
    assertListedAre(before);
  }

  /** Each board shows its tally at another time, and both are beyond the cut. */
  @Test
  void noMoveThatFollowsTheCutIsListedAfterARestore() {
    List<HalfMove> before = halveAMove();
    edit("within", D, east, west);
    var operator = new SimulatedOperator(fleet, 1);
    var traces = new ArrayDeque<Runnable>();
    var isCut = new AtomicBoolean();
    List<BackupArchive> taken =
        BackupOfFleet.begin(
            (request, answer) -> {
              isCut.compareAndSet(false, request instanceof BackupRequest.ListServers);
              if (isCut.get() && request instanceof BackupRequest.Trace) {
                traces.add(() -> operator.ask(request, answer));
              } else {
                operator.ask(request, answer);
              }
            });
    for (int board = 0; board < 3; board++) {
      fleet.runUntil(() -> !traces.isEmpty());
      edit("beyond-" + board, D, east, west);
      traces.remove().run();
      fleet.runFor(NOTICED);
    }
    fleet.runUntil(() -> !taken.isEmpty());

    restore(taken.get(0));

    assertListedAre(before);
  }

  @Test
  void onlyABoardFromABackupWithoutTalliesSaysThatItsListMayBeIncomplete() {
    halveAMove();
    BackupArchive backup = BackupOfFleet.take(fleet);
    restore(
        new BackupArchive(
            backup.manifest().from(BackupOrigin.UNKNOWN), backup.records(), backup.apps()));
    fleet.createBoard("later", A, B, C);

    for (String board : List.of("east", "west")) {
      assertThat(show(board, A).unchecked()).singleElement().asString().contains("backup");
    }
    assertThat(show("later", A).unchecked()).isEmpty();

    restore(BackupOfFleet.take(fleet));
    assertThat(show("west", A).unchecked()).singleElement().asString().contains("backup");
  }

  @Test
  void aBoardWithUncountedMovesNamesABoardThatMayHaveLostThem() {
    beginWith(64);
    var id = new EditId("s", "c", 1);
    byte[] op = "[{\"op\":\"equip\",\"addBerths\":[\"old\"]}]".getBytes(UTF_8);
    long now = fleet.server(A).wallMillis();
    var ofFormat10 = new MultiBoardStep.Ask("north", id, now, List.of("east", "north"), 1, op);
    logOnNorth(ofFormat10);
    long vote = 1;
    logOnNorth(new MultiBoardStep.Commit("north", id, vote, vote));
    assertThat(stateOf("north", A)).contains("\"old\"");
    assertThat(show("north", A).unchecked()).isEmpty();

    leaveBehind(F);
    lose(D, E);

    assertThat(show("north", A).unchecked())
        .extracting(HalfMove.Unchecked::board)
        .containsExactly("east");
    assertThat(show("west", A).unchecked()).isEmpty();
  }

  private void logOnNorth(MultiBoardStep step) {
    byte[] message = new BoardMessage.Asked(step).toBytes();
    fleet.server(A).inNextTurn(() -> north.on(A).replica().group().multicast(message));
    fleet.runFor(Duration.ofMillis(50));
  }

  private List<HalfMove> halveAMove() {
    beginWith(64);
    leaveBehind(I);
    edit("lost", D, east, west);
    lose(G, H);
    assertThat(show("west", A).halfMoves()).hasSize(1);
    return show("west", A).halfMoves();
  }

  private void restore(BackupArchive backup) {
    long nowMillis = fleet.server(A).wallMillis() + 1_000;
    beginUnchecked(FleetLayout.of(3));
    fleet.servers().forEach(server -> server.setClock(nowMillis - server.wallMillis()));
    BackupOfFleet.restore(backup, fleet);
    fleet.runFor(AGES);
  }

  private void assertListedAre(List<HalfMove> halves) {
    for (String board : List.of("east", "west", "north")) {
      assertThat(show(board, A).halfMoves()).isEqualTo(board.equals("north") ? List.of() : halves);
      assertThat(show(board, A).unchecked()).isEmpty();
    }
  }

  @Test
  void aDeciderListsTheMovesOfAPartnerThatItHasForgottenAltogether() {
    beginWith(64);
    leaveBehind(F);
    edit("lost", D, east, west);
    lose(D, E);

    assertThat(boardsWith("lost")).containsExactly("west");
    assertExactlyTheHalvesAreListed(A);
  }

  @Test
  void aLossOfBothBoardsHalvesTheMovesThatOnlyOneSurvivorMissed() {
    beginWith(64);
    edit("before", D, east, west);
    leaveBehind(F);
    edit("half", D, east, west);
    leaveBehind(F, I);
    edit("gone", D, east, west);
    lose(D, E, G, H);

    assertThat(boardsWith("half")).containsExactly("west");
    assertThat(boardsWith("gone")).isEmpty();
    assertExactlyTheHalvesAreListed(A);
  }

  @Test
  void allThreeBoardsOfAMoveListItWithBothSeqs() {
    beginWith(64);
    leaveBehind(I);
    edit("plain", A, north);
    edit("lost", D, east, north, west);
    lose(G, H);
    edit("after", D, east, north, west);

    assertThat(boardsWith("lost")).containsExactly("east", "north");
    assertExactlyTheHalvesAreListed(A);
  }

  /** North never has a loss, but drops its hold on the word of east's survivor. */
  @Test
  void aVoterThatNeverHeardALostDecisionListsTheMoveEvenAfterTheDeciderIsDeleted() {
    beginWith(64);
    leaveBehind(F);
    submit("lost", D, east, north, west);
    fleet.runUntil(() -> east.on(D).seq() > 0);
    fleet.network().partition(List.of(A, B, C));
    fleet.runUntil(() -> west.on(G).seq() > 0);
    lose(D, E);
    edit("after", A, north, west);

    assertThat(boardsWith("lost")).containsExactly("west");
    assertExactlyTheHalvesAreListed(A);

    order(new Command.Delete("east"), A);
    assertThat(show("north", A).halfMoves())
        .singleElement()
        .extracting(HalfMove::missingFrom, HalfMove::unknownOn)
        .containsExactly(List.of("north"), List.of("east"));
  }

  @Test
  void theListOutlivesASecondLossTheOutcomesAndARestartOfEveryServer() {
    beginWith(64);
    leaveBehind(I);
    edit("first", D, east, west);
    lose(G, H);
    edit("between", D, east, west);
    leaveBehind(F);
    edit("second", D, east, west);
    lose(D, E);
    edit("after", F, east, west);

    fleet.runFor(Duration.ofMinutes(11));
    edit("later", F, east, west);
    fleet.crash(fleet.serverIds().toArray(ServerId[]::new));
    fleet.restart(fleet.serverIds().toArray(ServerId[]::new));
    fleet.runFor(AGES);

    assertThat(boardsWith("first")).containsExactly("east");
    assertThat(boardsWith("second")).containsExactly("west");
    assertExactlyTheHalvesAreListed(A);
  }

  @Test
  void theListOutlivesARecoveryOfTheDirectory() {
    beginWith(64);
    leaveBehind(I);
    edit("lost", D, east, west);
    lose(A, B, G, H);
    edit("after", D, east, west);

    assertThat(boardsWith("lost")).containsExactly("east");
    assertExactlyTheHalvesAreListed(C);
  }

  @Test
  void aDirectoryThatHasHadNoLossListsAMoveWhoseShareAnAdoptionHasSetAside() {
    beginWith(64);
    leaveBehind(D, E, G);
    List<ServerId> away = List.of(A, B, C, F, H, I);
    order(new Command.AcceptLoss(away, DirectoryApp.NAME, true), D);
    order(new Command.AcceptLoss(away, "west", true), D);
    edit("astride", D, east, west);
    fleet.network().heal();
    fleet.runFor(AGES);

    order(new Command.AdoptServers(List.of(D, E, G), false, true), A);
    fleet.runFor(AGES);

    assertThat(boardsWith("astride")).containsExactly("east");
    assertExactlyTheHalvesAreListed(A);
  }

  @Test
  void noMoveThatIsUnderWayIsListed() {
    beginWith(64);
    leaveBehind(I);
    edit("lost", D, east, west);
    lose(G, H);
    isMoving = true;
    keepMoving(fleet.planner("ines").via(D));

    for (int i = 0; i < 60; i++) {
      Report.Board report = show(List.of("east", "north", "west").get(i % 3), A);
      assertThat(report.unchecked()).isEmpty();
      assertThat(report.halfMoves()).hasSize(i % 3 == 1 ? 0 : 1);
    }
    isMoving = false;
    assertThat(edits).filteredOn(Submission::isConfirmed).hasSizeGreaterThan(100);
  }

  private void keepMoving(SimulatedClient planner) {
    if (isMoving) {
      edits.add(planner.submit(east.part(), west.part()));
      edits.add(planner.submit(east.part(), north.part(), west.part()));
      fleet.world().after(1_000_000, () -> keepMoving(planner));
    }
  }

  @Test
  void aBoardThatDoesNotAnswerIsNamedAndTheOthersAreStillCompared() {
    beginWith(64);
    leaveBehind(I);
    edit("with-east", D, east, west);
    edit("with-north", A, north, west);
    lose(G, H);
    fleet.crash(D, E);
    fleet.runFor(NOTICED);

    Report.Board report = show("west", A);

    assertThat(report.halfMoves())
        .singleElement()
        .matches(it -> it.appliedOn().containsKey("north"));
    assertThat(report.unchecked()).extracting(HalfMove.Unchecked::board).containsExactly("east");
    assertThat(show("east", A).unchecked())
        .extracting(HalfMove.Unchecked::board)
        .containsExactly("east");
  }

  @Test
  void aPartnerThatIsWrittenOffIsNamed() {
    beginWith(64);
    edit("whole", D, east, west);
    fleet.crash(G, H, I);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(G, H, I), "west", true), A);

    assertThat(show("east", A).unchecked())
        .containsExactly(new HalfMove.Unchecked("west", "it was lost with all of its copies"));
  }

  @Test
  void aBoardWithManyPartnersListsAHalfWithEach() {
    beginWith(64);
    List<SimulatedBoard> quays =
        IntStream.range(0, 300).mapToObj(i -> fleet.createBoard("quay-" + i, D, E, F)).toList();
    leaveBehind(I);
    quays.forEach(quay -> edit("lost-" + quay.name(), D, quay, west));
    lose(G, H);

    Report.Board report = show("west", A);

    assertThat(report.unchecked()).isEmpty();
    assertThat(report.halfMoves())
        .flatExtracting(half -> half.appliedOn().keySet())
        .containsExactlyInAnyOrderElementsOf(quays.stream().map(SimulatedBoard::name).toList());
  }

  private void beginWith(int keepers) {
    var settings = new FleetSettings(Duration.ofHours(1).toNanos(), CALM.toNanos(), keepers);
    beginUnchecked(FleetLayout.of(9).with(settings));
    east = fleet.createBoard("east", D, E, F);
    north = fleet.createBoard("north", A, B, C);
    west = fleet.createBoard("west", G, H, I);
  }

  private void leaveBehind(ServerId... survivors) {
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(survivors));
    fleet.runFor(NOTICED);
  }

  /** The servers lose their disks, and come back empty once the loss has been accepted. */
  private void lose(ServerId... lost) {
    fleet.wipe(lost);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(lost), Command.ALL_BOARDS, true), C);
    fleet.restart(lost);
    fleet.runFor(AGES);
  }
}
