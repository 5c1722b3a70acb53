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
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/**
 * Tests recovery of the directory from C, which has missed its latest edits. With one keeper, every
 * server that is not a seed has only an excerpt.
 */
class DirectoryLossTest extends FleetScenario {
  private static final Duration MOMENT = Duration.ofSeconds(1);
  private static final Duration RECOVERY = Duration.ofSeconds(10);

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void aForgottenBoardIsAdoptedAndANewOneGetsAnotherGroup(int keepers) {
    beginWithoutC(1, 6, keepers);
    var rotterdam = fleet.createBoard("rotterdam", D, E, F);
    confirm(rotterdam, D);
    fleet.runFor(MOMENT);

    goOnFromC();
    var hamburg = fleet.createBoard("hamburg", D, E, F);

    assertThat(hamburg.group()).isNotEqualTo(rotterdam.group());
    assertThat(isUnedited("hamburg", C)).isTrue();
    assertThat(seqOf("rotterdam", C)).isOne();
    assertThat(entryOf("rotterdam").pinned()).isTrue();
    fleet.heal();
    fleet.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void aBoardThatNoMirrorRemembersKeepsItsNameUntilItsServersReturn(int keepers) {
    beginWithoutC(2, 6, keepers);
    var rotterdam = fleet.createBoard("rotterdam", D, E, F);
    confirm(rotterdam, D);
    fleet.crash(D, E, F); // Too soon for them to have saved their mirrors.
    goOnFromC();
    fleet.restart(A, B);
    fleet.runFor(RECOVERY);

    for (Request request :
        List.of(
            creationOf("rotterdam", A, B, C),
            new Request.Read("rotterdam", OptionalLong.empty()),
            new Command.Describe("rotterdam"),
            new Command.Resize("rotterdam", 5),
            new Command.Delete("rotterdam"))) {
      assertThat(ask(request, C))
          .isInstanceOfSatisfying(
              Answer.Refused.class, refused -> assertThat(refused.message()).contains("[D, E, F]"));
    }
    fleet.heal();
    var hamburg = fleet.createBoard("hamburg", A, B, C);
    assertThat(boardNames()).contains("rotterdam");

    assertThat(hamburg.group()).isNotEqualTo(rotterdam.group());
    assertThat(seqOf("rotterdam", A)).isOne();
    assertThat(entryOf("rotterdam").pinned()).as("what only a mirror knew").isTrue();
    assertThat(ask(rotterdam.creation().request(), C)).isEqualTo(new Answer.Created(false));
    fleet.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void aPinOutlastsRestartsOfAllServersThatHaveYetToOfferIt(int keepers) {
    beginWithoutC(2, 6, keepers);
    confirm(fleet.createBoard("rotterdam", D, E, F), D);
    fleet.runFor(MOMENT);
    fleet.crash(D, E, F);
    goOnFromC();
    fleet.restart(A, B);
    fleet.runFor(RECOVERY);

    for (ServerId server : List.of(D, E, F)) {
      fleet.restart(server);
      fleet.runUntil(() -> fleet.server(server).directory().eraNumber() > 0);
      fleet.network().partition(List.of(server));
      fleet.runFor(MOMENT);
      fleet.crash(server);
      fleet.network().heal();
    }
    assertThat(fleet.server(C).directory().board("rotterdam")).isNull();
    fleet.heal();
    fleet.runFor(RECOVERY);

    assertThat(entryOf("rotterdam").pinned()).isTrue();
    fleet.settle();
  }

  @Test
  void theNameOfABoardWhoseServersAreDownIsKeptByAnyMirrorThatRemembersIt() {
    beginWithoutC(3, 7, 64);
    var rotterdam = fleet.createBoard("rotterdam", D, E, F);
    confirm(rotterdam, D);
    fleet.runFor(MOMENT);
    fleet.crash(D, E, F);

    goOnFromC();
    fleet.restart(A);
    assertThat(ask(creationOf("rotterdam", C, G, A), C)).isInstanceOf(Answer.Refused.class);
    fleet.runFor(RECOVERY);

    assertTurnedDown(
        creationOf("rotterdam", C, G, A), C, Answer.Invalid.Reason.CONFLICT, "other settings");
    fleet.heal();
    fleet.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void groupsDoNotRepeatAfterTwoLossesInARow(int keepers) {
    beginWithoutC(4, 6, keepers);
    var first = fleet.createBoard("first", D, E, F);
    confirm(first, D);
    fleet.wipe(A, B);
    fleet.restart(A, B, C);
    fleet.runFor(Duration.ofSeconds(3));
    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    await(() -> fleet.directory().roster().size() == 3 && fleet.directory().isCaughtUp());
    List<ServerId> lost = fleet.directory().roster().stream().filter(id -> !id.equals(C)).toList();
    assertThat(lost).containsExactlyInAnyOrder(A, B);
    fleet.runFor(RECOVERY);
    stopC();
    var second = fleet.createBoard("second", D, E, F);
    confirm(second, D);

    goOnFromC();
    var third = fleet.createBoard("third", D, E, F);

    assertThat(List.of(first.group(), second.group(), third.group())).doesNotHaveDuplicates();
    assertThat(boardNames()).containsExactly("first", "second", "third");
    fleet.heal();
    fleet.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void serversThatRegisteredInTheLostEditsRegisterAgain(int keepers) {
    beginWithoutC(5, 5, keepers);
    fleet.restart(D);
    fleet.addServer();
    await(() -> fleet.server(D).isReady() && fleet.server(F).isReady());
    confirm(fleet.createBoard("rotterdam", D, E, F), F);

    goOnFromC();
    fleet.addServer();
    fleet.heal();
    fleet.settle();

    assertThat(status(C).servers()).extracting(Report.Server::name).contains(D, F, G);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void boardsThatWereDeletedMovedOrResizedInTheLostEditsStaySo(int keepers) {
    begin(6, 9, keepers);
    var deleted = fleet.createBoard("deleted", D, E, F);
    var moved = fleet.createBoard("moved", G, H, I);
    var resized = fleet.createBoard("resized", D, E, F);
    confirm(moved, G);
    stopC();
    fleet.requestDeletion(deleted, D);
    order(new Command.Resize("resized", 4), D);
    order(new Command.Drain(I), D);
    awaitRoster(resized, 4);
    awaitRoster(moved, 3, I);
    await(deleted::isDeleted);
    fleet.runFor(MOMENT);

    goOnFromC();
    fleet.runFor(RECOVERY);

    assertThat(boardNames()).containsExactly("moved", "resized");
    assertThat(entryOf("resized").size()).isEqualTo(4);
    assertThat(entryOf("moved").roster()).isEqualTo(moved.roster());
    assertThat(ask(deleted.creation().request(), C)).isInstanceOf(Answer.Invalid.class);
    confirm(moved, C);
  }

  @Test
  void aMirrorThatWasBehindTheSurvivorDoesNotUndoAResize() {
    begin(10, 7);
    var board = fleet.createBoard("north", D, E, F);
    fleet.runFor(MOMENT);
    fleet.isolate(G);
    fleet.pause(D, E, F);
    order(new Command.Resize("north", 4), A);
    stopC();
    fleet.wipeDirectoryExcept(C);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(3));

    acceptLossVia(C);
    fleet.network().heal();
    fleet.runFor(RECOVERY);

    assertThat(entryOf(board.name()).size()).isEqualTo(4);
  }

  @Test
  void aFoundingThatOnlyTheSurvivorLoggedIsNotCarriedOut() {
    begin(7, 9);
    fleet.runUntil(() -> fleet.directory().hasSequencer(A));
    fleet.isolate(A, G, H, I);
    fleet.planner("admin").withAttempts(1).send(creationOf("hamburg", G, H, I), A);
    fleet.runFor(MOMENT);
    var rotterdam = fleet.requestBoard("rotterdam", 3, List.of(D, E, F));
    await(rotterdam::isCreated);
    confirm(rotterdam, D);
    fleet.wipeDirectoryExcept(A);
    fleet.network().heal();
    fleet.runFor(MOMENT);

    acceptLossVia(A);
    fleet.runFor(RECOVERY);

    assertThat(boardNames()).containsExactly("rotterdam");
    assertThat(List.of(G, H, I)).allMatch(id -> !rotterdam.isOn(id));
    assertThat(seqOf("rotterdam", G)).isOne();
  }

  /** The checkers know a board by its name, so this scenario checks for itself. */
  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void aNameThatIsTakenAgainLeavesBothBoardsWholeAndApart(int keepers) {
    var settings = new FleetSettings(REPLACE_AFTER.toNanos(), CALM.toNanos(), keepers);
    fleet = SimulatedFleet.unchecked(8, FleetLayout.of(6).with(settings));
    fleet.foundCluster();
    stopC();
    var old = fleet.createBoard("rotterdam", D, E, F);
    confirm(old, D);
    confirm(old, D);
    String displaced = "recovered-" + old.group().orElseThrow().number() + ".rotterdam";
    fleet.crash(D, E, F);
    goOnFromC();
    fleet.restart(A, B);
    fleet.runFor(RECOVERY);
    removeVia(C, D, E, F);
    SimulatedBoard anew = fleet.createBoard("rotterdam", A, B, C);
    long firstSeq = seqOf("rotterdam", A);
    confirm(anew, A);

    fleet.heal();
    fleet.runFor(RECOVERY);
    assertThat(ask(new Request.Read("rotterdam", OptionalLong.empty()), D))
        .isInstanceOf(Answer.Refused.class);
    order(new Command.AdoptServers(List.of(D, E, F), false, true), C);
    await(() -> boardNames().size() == 2);
    fleet.runFor(RECOVERY);

    assertThat(boardNames()).containsExactly(displaced, "rotterdam");
    for (ServerId via : fleet.serverIds()) {
      assertThat(seqOf("rotterdam", via)).isEqualTo(firstSeq + 1);
      assertThat(seqOf(displaced, via)).isEqualTo(2);
    }
    assertThat(((Report.Board) ask(new Command.Describe(displaced), C)).unchecked())
        .as("why its half moves cannot be listed")
        .hasSize(1);
    var part = new Request.Part(displaced, "[]".getBytes(UTF_8));
    var edit = new Request.Edit("s", "c", 1, fleet.server(D).wallMillis(), 0, List.of(part));
    assertTurnedDown(edit, D, Answer.Invalid.Reason.NOT_POSSIBLE, "can only be read");
    fleet.createBoard("antwerp", A, B, C);
    byte[] ops = "[{\"op\":\"equip\"}]".getBytes(UTF_8);
    var parts = List.of(new Request.Part("antwerp", ops), new Request.Part(displaced, ops));
    var move = new Request.Edit("s", "c", 2, fleet.server(D).wallMillis(), 0, parts);
    assertTurnedDown(move, D, Answer.Invalid.Reason.NOT_POSSIBLE, "can only be read");
    assertThat(BackupOfFleet.take(fleet).manifest().boards())
        .anyMatch(board -> board.spec().name().equals(displaced) && board.seq() == 2);
    assertThat(((Answer.Edits) ask(new Request.History(displaced, 0, 9), A)).events())
        .hasSize(2)
        .allMatch(it -> it.board().equals(displaced));
    assertThat(ask(new BackupRequest.ReadHistory(displaced, 0, 9), A))
        .isInstanceOf(Answer.Edits.class);
    assertThat(((Report.Fleet) ask(new Command.Status(), C)).recovered()).contains(displaced);
    var deletion = new CatalogRequest.SetDeleted(displaced, true, true);
    assertTurnedDown(deletion, D, Answer.Invalid.Reason.NOT_POSSIBLE, "purge");
    order(new Command.Delete(displaced), A);
    assertThat(seqOf("rotterdam", D)).isEqualTo(firstSeq + 1);
  }

  /** The operator must name every absent server, since the directory cannot wait for any other. */
  @Test
  void aBoardOnServersThatNobodyNamedIsDeniedOnlyUntilTheyReturn() {
    fleet = SimulatedFleet.unchecked(6, FleetLayout.of(3));
    fleet.foundCluster();
    stopC();
    Stream.generate(fleet::addServer)
        .limit(3)
        .toList()
        .forEach(server -> await(() -> server.isReady()));
    confirm(fleet.createBoard("rotterdam", D, E, F), D);
    fleet.crash(D, E, F);
    goOnFromC();
    fleet.runFor(RECOVERY);

    var read = new Request.Read("rotterdam", OptionalLong.empty());
    assertTurnedDown(read, C, Answer.Invalid.Reason.NO_SUCH_BOARD, "rotterdam");

    fleet.heal();

    await(() -> ask(read, C) instanceof Answer.Found);
    assertThat(seqOf("rotterdam", C)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, .directory", "true, .directory", "false, ''", "true, ''"})
  void serversThatOnlyTheOperatorKnowsOfAreAwaitedUntilTheyReturnOrAreRemoved(
      boolean doReturn, String board) {
    fleet = SimulatedFleet.unchecked(6, FleetLayout.of(3));
    fleet.foundCluster();
    stopC();
    Stream.generate(fleet::addServer)
        .limit(3)
        .toList()
        .forEach(server -> await(() -> server.isReady()));
    confirm(fleet.createBoard("rotterdam", D, E, F), D);
    fleet.crash(D, E, F);
    fleet.wipeDirectoryExcept(C);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(3));

    order(new Command.AcceptLoss(List.of(A, B, D, E, F), board, true), C);
    fleet.restart(A, B);
    fleet.runFor(RECOVERY);

    var read = new Request.Read("rotterdam", OptionalLong.empty());
    for (Request request : List.of(read, creationOf("rotterdam", A, B, C))) {
      assertThat(ask(request, C))
          .isInstanceOfSatisfying(
              Answer.Refused.class, refused -> assertThat(refused.message()).contains("[D, E, F]"));
    }
    if (doReturn) {
      fleet.restart(D, E, F);
    } else {
      removeVia(C, D, E, F);
    }
    fleet.runFor(RECOVERY);
    assertThat(ask(read, C)).isInstanceOf(doReturn ? Answer.Found.class : Answer.Invalid.class);
    assertThat(ask(creationOf("hamburg", A, B, C), C)).isEqualTo(new Answer.Created(true));
  }

  @Test
  void serversThatTheOperatorNamedAreAwaitedThoughTheServerThatWasToldStopsAtOnce() {
    fleet = SimulatedFleet.unchecked(6, FleetLayout.of(3));
    fleet.foundCluster();
    stopC();
    Stream.generate(fleet::addServer)
        .limit(3)
        .toList()
        .forEach(server -> await(() -> server.isReady()));
    confirm(fleet.createBoard("rotterdam", D, E, F), D);
    fleet.crash(D, E, F);
    fleet.wipeDirectoryExcept(C);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(3));

    order(new Command.AcceptLoss(List.of(A, B, D, E, F), DirectoryApp.NAME, true), C);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(3));
    ask(new Command.Vouch(C, DirectoryApp.NAME, true), C);
    fleet.runFor(RECOVERY);

    assertThat(ask(new Request.Read("rotterdam", OptionalLong.empty()), C))
        .isInstanceOfSatisfying(
            Answer.Refused.class, refused -> assertThat(refused.message()).contains("[D, E, F]"));
  }

  @Test
  void aRestoreThatWasTriedWhileBoardsWereAwaitedDoesNotHinderTheCluster() {
    fleet = SimulatedFleet.unchecked(6, FleetLayout.of(6));
    fleet.foundCluster();
    stopC();
    confirm(fleet.createBoard("rotterdam", D, E, F), D);
    fleet.crash(D, E, F);
    fleet.wipeDirectoryExcept(C);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(3));
    order(new Command.AcceptLoss(List.of(A, B, D, E, F), DirectoryApp.NAME, true), C);
    fleet.restart(A, B);
    fleet.runFor(RECOVERY);

    ask(new Request.FoundCluster(Request.FoundCluster.Step.BEGIN_RESTORE, 0), C);
    fleet.restart(D, E, F);
    fleet.runFor(RECOVERY);

    assertThat(ask(creationOf("hamburg", A, B, C), C)).isEqualTo(new Answer.Created(true));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void aRestoreThatEndedWhileTheSurvivorWasDownStaysEnded(int keepers) {
    begin(1, 6, keepers);
    ask(new Request.FoundCluster(Request.FoundCluster.Step.BEGIN_RESTORE, 0), A);
    stopC();
    ask(new Request.FoundCluster(Request.FoundCluster.Step.END_RESTORE, 0), A);
    confirm(fleet.createBoard("rotterdam", D, E, F), D);
    fleet.runFor(MOMENT);

    goOnFromC();
    fleet.runFor(RECOVERY);

    assertThat(ask(creationOf("hamburg", D, E, F), C)).isEqualTo(new Answer.Created(true));
  }

  @Test
  void aNameThatWasMistypedInARefusedCommandIsNotAwaited() {
    fleet = SimulatedFleet.unchecked(6, FleetLayout.of(3));
    fleet.foundCluster();
    stopC();
    fleet.wipeDirectoryExcept(C);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(3));
    var mistyped = new Command.AcceptLoss(List.of(A, new ServerId("V")), DirectoryApp.NAME, true);
    assertThat(ask(mistyped, C)).isInstanceOf(Answer.Invalid.class);

    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    fleet.restart(A, B);
    fleet.runFor(RECOVERY);

    assertThat(ask(creationOf("hamburg", A, B, C), C)).isEqualTo(new Answer.Created(true));
  }

  /** D, E and F have taken the first survivor's id, so only they can go on from its directory. */
  @Test
  void groupsDoNotRepeatWhenAFormerMemberNeverHeardOfTheFirstLoss() {
    SimulatedBoard first = makeABoardUnderASoleSurvivorAndLoseThat();
    long seq = seqOf("first", D);

    acceptLossVia(D);
    await(() -> fleet.server(C).isReady());
    removeVia(D, B);
    var second = fleet.createBoard("second", D, E, F);

    assertThat(second.group()).isNotEqualTo(first.group());
    assertThat(seqOf("first", C)).isEqualTo(seq);
    assertThat(isUnedited("second", C)).isTrue();
  }

  @Test
  void aBoardOfTheFirstSurvivorIsKeptIfTheSecondNeverHeardOfTheFirstLoss() {
    makeABoardUnderASoleSurvivorAndLoseThat();
    long seq = seqOf("first", D);

    acceptLossVia(C);
    order(new Command.AdoptServers(List.of(D, E, F, G), false, true), C);
    removeVia(C, H, I);
    fleet.createBoard("second", D, E, F);

    assertThat(isUnedited("second", C)).isTrue();
    assertThat(status(C).keptCopies())
        .isNotEmpty()
        .allSatisfy(
            copy -> {
              assertThat(copy.original()).isEqualTo("first");
              assertThat(seqOf(copy.board(), C)).isEqualTo(seq);
            });
  }

  /** C is running again, and knows nothing of that. */
  private SimulatedBoard makeABoardUnderASoleSurvivorAndLoseThat() {
    fleet = SimulatedFleet.unchecked(9, FleetLayout.of(9));
    fleet.expectRivalOrders();
    fleet.foundCluster();
    fleet.createBoard("ballast", D, E, F); // So the directory grows onto H and I.
    fleet.runFor(MOMENT);
    fleet.crash(B, C);
    fleet.runFor(Duration.ofSeconds(3));
    acceptLossVia(A);
    var first = fleet.createBoard("first", D, E, F);
    confirm(first, D);
    fleet.runFor(MOMENT);
    assertThat(fleet.directory().roster()).containsExactlyInAnyOrder(A, H, I);
    fleet.wipe(A, H, I);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(3));
    return first;
  }

  /** The checkers know one order for the directory, so this scenario checks for itself. */
  @Test
  void boardsWithOneNumberStayApartWhenBothSidesOfAPartitionAcceptALoss() {
    fleet = SimulatedFleet.unchecked(11, FleetLayout.of(9));
    fleet.expectRivalOrders();
    fleet.foundCluster();
    fleet.runFor(MOMENT);
    fleet.crash(B);
    fleet.network().partition(List.of(A, D, E, F));
    fleet.runFor(Duration.ofSeconds(3));
    acceptLossVia(A);
    acceptLossVia(C);
    fleet.runFor(RECOVERY);
    removeVia(A, G, H, I);
    removeVia(C, D, E, F);
    fleet.runFor(RECOVERY);
    assertThat(ask(creationOf("west", D, E, F), A)).isEqualTo(new Answer.Created(true));
    assertThat(ask(creationOf("east", G, H, I), C)).isEqualTo(new Answer.Created(true));
    var part =
        new Request.Part("east", "[{\"op\":\"equip\",\"addBerths\":[\"X\"]}]".getBytes(UTF_8));
    var edit = new Request.Edit("s", "c", 1, fleet.server(G).wallMillis(), 0, List.of(part));
    assertThat(ask(edit, G)).isInstanceOf(Answer.Confirmed.class);
    long seq = seqOf("east", G);
    assertThat(fleet.server(A).directory().nextGroup())
        .isEqualTo(fleet.server(C).directory().nextGroup());

    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(30));
    order(new Command.AdoptServers(List.of(C, G, H, I), false, true), A);
    fleet.runFor(RECOVERY);

    List<Report.KeptCopy> copies = status(A).keptCopies();
    assertThat(copies).isNotEmpty().allMatch(copy -> copy.original().equals("east"));
    for (ServerId via : List.of(A, C, D, G)) {
      assertThat(isUnedited("west", via)).isTrue();
      assertThat(seqOf(copies.get(0).board(), via)).isEqualTo(seq);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void aRecoveryEndsThoughEveryServerRestartsDuringIt(int keepers) {
    beginWithoutC(12, 6, keepers);
    confirm(fleet.createBoard("rotterdam", D, E, F), D);
    goOnFromC();
    fleet.runFor(Duration.ofSeconds(2));

    fleet.restart(A, B, C, D, E, F);
    fleet.runFor(MOMENT);
    ask(new Command.Vouch(C, DirectoryApp.NAME, true), C); // Needed if it is still alone.

    fleet.createBoard("hamburg", D, E, F);
    assertThat(seqOf("rotterdam", C)).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"C", "E"})
  void theOnlyKeeperThatIsLeftAcceptsTheLossThoughItNeverSavedItsMirror(String via) {
    begin(13, 6, 1);
    fleet.crash(C);
    var rotterdam = fleet.createBoard("rotterdam", D, E, F);
    confirm(rotterdam, D);
    fleet.wipeDirectoryExcept(C);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(3));

    acceptLossVia(new ServerId(via));
    fleet.runFor(RECOVERY);

    assertThat(seqOf("rotterdam", C)).isOne();
    fleet.heal();
    fleet.settle();
  }

  /** The checkers expect a survivor with a replica, so this scenario checks for itself. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDirectoryWithNoReplicaLeftIsRebuiltFromAMirror(boolean doSeedsReturnFirst) {
    fleet = SimulatedFleet.unchecked(14, FleetLayout.of(7));
    fleet.expectRivalOrders();
    fleet.foundCluster();
    fleet.runFor(MOMENT);
    fleet.isolate(G);
    confirm(fleet.createBoard("rotterdam", D, E, F), D);
    fleet.runFor(MOMENT);
    fleet.wipe(A, B, C);
    fleet.network().heal();
    if (doSeedsReturnFirst) {
      fleet.restart(A, B, C);
    }
    fleet.runFor(RECOVERY);

    order(new Command.AcceptLoss(List.of(A, B, C), DirectoryApp.NAME, true), G);
    fleet.runFor(RECOVERY);

    assertThat(seqOf("rotterdam", G)).isOne();
    assertThat(ask(creationOf("hamburg", E, F, G), D)).isEqualTo(new Answer.Created(true));
    await(() -> fleet.directory().roster().size() == 3);
    fleet.restart(A, B, C, D, E, F, G);
    fleet.runFor(RECOVERY);
    assertThat(boardNames()).containsExactly("hamburg", "rotterdam");
    assertThat(seqOf("rotterdam", D)).isOne();
    await(() -> fleet.servers().stream().allMatch(server -> server.isReady()));
    assertThat(seqOf("rotterdam", A)).isOne();
  }

  private void beginWithoutC(long seed, int servers, int keepers) {
    begin(seed, servers, keepers);
    stopC();
  }

  /** C has had time to save its mirror. */
  private void stopC() {
    fleet.runFor(MOMENT);
    fleet.crash(C);
  }

  private void goOnFromC() {
    fleet.wipeDirectoryExcept(C);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(3));
    acceptLossVia(C);
  }

  /** Any server that is down may have a copy of the directory, and so must be named as lost. */
  private void acceptLossVia(ServerId via) {
    List<ServerId> lost = status(via).silent();
    order(new Command.AcceptLoss(lost, DirectoryApp.NAME, true), via);
  }

  /** The recovery waits for a silent server until it is removed. */
  private void removeVia(ServerId via, ServerId... servers) {
    List.of(servers).forEach(server -> order(new Command.Remove(server), via));
  }

  private static Request creationOf(String name, ServerId... pinned) {
    return new Request.CreateBoard(
        name, "berth-plan", pinned.length, "", List.of(pinned), Ops.INIT.getBytes(UTF_8));
  }

  /** A board that a recovered directory has made starts at that directory's first number. */
  private boolean isUnedited(String board, ServerId via) {
    Directory copy = fleet.server(via).directory();
    return seqOf(board, via) == ((long) copy.boardErasAbove() << 40) + copy.seqOffset();
  }

  private long seqOf(String board, ServerId via) {
    Answer answer = ask(new Request.Read(board, OptionalLong.empty()), via);
    assertThat(answer).isInstanceOf(Answer.Found.class);
    var found = (Answer.Found) answer;
    assertThat(found.snapshot().board()).isEqualTo(board);
    return found.snapshot().seq();
  }

  private List<Report.Entry> entries() {
    return ((Report.Boards) ask(new Command.ListBoards(), fleet.directory().roster().get(0)))
        .boards();
  }

  private List<String> boardNames() {
    return entries().stream().map(Report.Entry::board).toList();
  }

  private Report.Entry entryOf(String board) {
    return entries().stream().filter(entry -> entry.board().equals(board)).findAny().orElseThrow();
  }
}
