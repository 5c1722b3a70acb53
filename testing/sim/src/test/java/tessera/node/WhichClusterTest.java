package tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.api.Request.FoundCluster.Step.BEGIN_RESTORE;
import static tessera.api.Request.FoundCluster.Step.END_RESTORE;
import static tessera.node.Machines.NOWHERE;
import static tessera.node.Machines.name;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.backup.Backup;
import tessera.backup.BackupArchive;
import tessera.backup.BackupManifest;
import tessera.base.ClusterId;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;

/** Tests that a board has one cluster, and that every server finds it, stops or is fenced. */
final class WhichClusterTest {
  private static final List<Integer> SEEDS = List.of(1, 2, 3);
  private static final Answer FOUNDED = new Answer.Created(true);

  private final Machines machines = new Machines();

  @Test
  void aWipedSeedWhoseGreetingsAreReflectedFoundsNothingAndRejoins() {
    foundSix();
    machines.route((from, to) -> from == 1 ? 1 : to == 1 ? NOWHERE : to);
    machines.startEmpty(SEEDS, 1);

    assertThat(machines.get(1).init()).isInstanceOf(Answer.Refused.class);

    machines.heal();
    assertRejoined(1);
  }

  @Test
  void aServerThatTakesItselfForItsSoleSeedFoundsNothingAndRejoins() {
    foundSix();
    machines.route((from, to) -> from == 4 ? 4 : to == 4 ? NOWHERE : to);
    machines.startEmpty(List.of(1), 4);

    assertThat(machines.get(4).init()).isInstanceOf(Answer.Refused.class);

    machines.heal();
    assertRejoined(4);
  }

  @Test
  void twoWipedSeedsDoNotTakeEachOtherForTheThird() {
    foundSix();
    moveDirectoryOffSeeds(false);
    machines.route((from, to) -> from > 2 ? (to > 2 ? to : NOWHERE) : to > 2 ? 3 - from : to);
    machines.startEmpty(SEEDS, 1, 2);

    assertThat(machines.get(1).init()).isInstanceOf(Answer.Refused.class);

    machines.heal();
    assertRejoined(1, 2);
  }

  @Test
  void seedsThatWereAllWipedRejoinAndInitChangesNothing() {
    foundSix();
    moveDirectoryOffSeeds(false);

    machines.startEmpty(SEEDS, 1, 2, 3);

    assertThat(machines.get(1).init()).isNotEqualTo(FOUNDED);
    assertRejoined(1, 2, 3);
  }

  @Test
  void initIsRefusedWhileServersOfAClusterThatLostItsDirectoryRun() {
    foundSix();

    machines.startEmpty(SEEDS, 1, 2, 3);

    assertThat(machines.get(1).init())
        .isInstanceOfSatisfying(
            Answer.Refused.class, refused -> assertThat(refused.message()).contains("still runs"));
    IntStream.of(4, 5, 6).forEach(number -> machines.get(number).kill());
    machines.runSeconds(5);
    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void initIsRefusedThoughOneSeedHasANewName(int via) {
    foundSix();
    machines.startEmpty(SEEDS, 1, 2);
    machines.startRenamed(SEEDS, 3);

    assertThat(machines.get(via).init()).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aWipedServerWhoseSeedsAreAllGoneRejoins() {
    foundSix();
    moveDirectoryOffSeeds(true);
    IntStream.of(1, 2, 3).forEach(number -> machines.get(number).kill());

    machines.startEmpty(SEEDS, 4);

    assertRejoined(4);
  }

  @Test
  void aServerWhoseMirrorNamesNoRunningServerRejoins() {
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
    machines.startEmpty(SEEDS, 4);
    machines.awaitReady(1, 2, 3, 4);
    machines.get(4).kill();

    // The directory moves to servers that s4 has never heard of, and the seeds go for good.
    machines.startEmpty(SEEDS, 5, 6, 7);
    machines.awaitReady(5, 6, 7);
    machines.runSeconds(20);
    moveDirectoryOffSeeds(true, 5);
    IntStream.of(1, 2, 3).forEach(number -> machines.get(number).kill());
    machines.restart(4);

    machines.awaitReady(4);
  }

  @Test
  void aServerThatJoinedOnTheWordOfAWrongSeedStopsOnceTheRightOnesAnswer() {
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.startEmpty(List.of(4, 5, 6), 4, 5, 6);
    assertThat(List.of(machines.get(1).init(), machines.get(4).init())).containsOnly(FOUNDED);
    machines.cutOff(1, 2, 3);
    machines.startEmpty(List.of(6), 7);
    machines.awaitReady(7);
    machines.restartWith(List.of(1, 2, 6), 7);
    machines.awaitReady(7);

    machines.heal();
    machines.runSeconds(5);
    assertStopped(7);

    machines.restart(7);
    machines.runSeconds(5);
    assertStopped(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorsAreFencedOnceTheyHearOfTheRestoredCluster(boolean holdTheDirectory) {
    foundSix();
    if (holdTheDirectory) {
      moveDirectoryOffSeeds(false);
    }
    machines.cutOff(4, 5, 6);
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(beginRestore()).isEqualTo(FOUNDED);
    replaceIf(holdTheDirectory);

    machines.heal();
    machines.runSeconds(5);

    assertFenced(4, 5, 6);
    machines.awaitReady(1, 2, 3);
  }

  @Test
  void survivorsDoNotHinderTheRestoreOfAClusterThatLostItsDirectory() {
    foundSix();
    machines.startEmpty(SEEDS, 1, 2, 3);

    assertThat(beginRestore()).isEqualTo(FOUNDED);
    machines.runSeconds(5);

    assertFenced(4, 5, 6);
  }

  /** They have sessions with the empty seeds, which merely fall silent at the founding. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorsThatMetTheNewSeedsBeforeTheRestoreAreFencedForGood(boolean listsHostNames) {
    machines.startEmpty(SEEDS, 1, 2, 3, 7, 8, 9);
    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
    machines.awaitReady(1, 2, 3, 7, 8, 9);
    moveDirectoryOffSeeds(false, 7);
    int offset = listsHostNames ? Machines.ALIAS : 0;
    machines.startEmpty(SEEDS.stream().map(seed -> offset + seed).toList(), 5);
    machines.awaitReady(5);
    machines.runSeconds(20);
    IntStream.of(7, 8, 9).forEach(number -> machines.get(number).kill());
    SEEDS.forEach(number -> machines.startNamesake(SEEDS, number, 20 + number));
    machines.runSeconds(20);

    assertThat(beginRestore()).isEqualTo(FOUNDED);
    machines.runSeconds(50);

    assertThat(machines.get(5).isFenced()).isTrue();
    machines.cutOff(5);
    machines.restart(5);
    assertThat(machines.get(5).isFenced()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredClusterAdoptsSurvivorsAndKeepsTheirBoardsAsCopies(boolean namesTheLineage) {
    foundSix();
    assertThat(machines.get(4).book("north", "after-the-backup"))
        .isInstanceOf(Answer.Confirmed.class);
    machines.cutOff(4, 5, 6);
    machines.startEmpty(SEEDS, 1, 2, 3);
    if (namesTheLineage) {
      beginRestore();
    } else {
      machines.get(1).ask(new Request.FoundCluster(BEGIN_RESTORE, 0));
    }
    machines.get(1).ask(new Request.FoundCluster(END_RESTORE, 0));
    assertThat(machines.get(1).create("north", 1, 2, 3)).isEqualTo(FOUNDED);
    machines.heal();
    machines.runSeconds(10);
    List<ServerId> survivors = List.of(name(4), name(5), name(6));
    assertThat(statusAt(1).unadopted())
        .allMatch(it -> it.fenced() && it.relation().equals("backup_source"))
        .extracting(Report.Foreigner::name)
        .isEqualTo(survivors);

    assertThat(machines.get(1).ask(new Command.AdoptServers(survivors, true, true)))
        .isInstanceOfSatisfying(
            Report.Adoption.class,
            it ->
                assertThat(it.effects()).hasSize(3).allMatch(e -> e.effect().equals("set_aside")));

    machines.awaitReady(1, 2, 3, 4, 5, 6);
    machines.runSeconds(5);
    assertThat(stateOf(machines.get(4).read("north"))).doesNotContain("after-the-backup");
    assertThat(statusAt(2).keptCopies())
        .isNotEmpty()
        .allMatch(it -> stateOf(machines.get(2).read(it.board())).contains("after-the-backup"));
  }

  /** The restore was a mistake, and the operator takes the old cluster back into service. */
  @Test
  void survivorsGoOnOnceTheRestoredServersAreOffAndRemovedOrWiped() {
    foundSix();
    moveDirectoryOffSeeds(false);
    machines.cutOff(4, 5, 6);
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(beginRestore()).isEqualTo(FOUNDED);
    replaceIf(true);
    machines.heal();
    machines.runSeconds(10);

    SEEDS.forEach(number -> machines.get(number).kill());
    machines.startEmpty(SEEDS, 1, 2);
    machines.runSeconds(10);
    assertFenced(4, 5, 6);
    assertThat(machines.get(4).ask(new Command.Remove(name(3)))).isInstanceOf(Report.class);
    machines.runSeconds(10);

    assertRejoined(1, 2, 4, 5, 6);
  }

  /** A backup of an earlier format does not say which cluster it is from. */
  @Test
  void survivorsAreFencedIfAnyOtherClusterHasTakenThePlaceOfTheirDirectory() {
    foundSix();
    machines.cutOff(4, 5, 6);
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(machines.get(1).ask(new Request.FoundCluster(BEGIN_RESTORE, 0))).isEqualTo(FOUNDED);

    machines.heal();
    machines.runSeconds(5);

    assertFenced(4, 5, 6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutdatedListOfSeedsDoesNotStopAHealthyFleet(boolean areRemoved) {
    foundSix();
    moveDirectoryOffSeeds(areRemoved);
    if (!areRemoved) {
      machines.cutOff(4, 5, 6); // Seeds that are only drained would be called back.
    }
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(areRemoved ? beginRestore() : machines.get(1).init()).isEqualTo(FOUNDED);
    machines.heal();
    machines.runSeconds(5);
    machines.awaitReady(4, 5, 6);

    machines.restart(4, 5, 6);
    machines.runSeconds(5);

    machines.awaitReady(4, 5, 6);
    assertThat(machines.get(4).read("north")).isInstanceOf(Answer.Found.class);
  }

  @Test
  void noBoardIsSaidToBeMissingWhileARestoreFoundsTheCluster() {
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.runSeconds(10);

    // The request has time to start the directory's group, but not to make its first edit.
    machines.get(1).node.service().submit(new Request.FoundCluster(BEGIN_RESTORE, 0), 20, it -> {});
    machines.runSeconds(5);

    assertThat(machines.get(2).cluster()).isZero();
    assertThat(machines.get(2).read("north")).isInstanceOf(Answer.Refused.class);
    assertThat(machines.get(2).ask(new Request.FoundCluster(BEGIN_RESTORE, 0))).isEqualTo(FOUNDED);
  }

  @Test
  void noBoardIsSaidToBeMissingOrIsMadeUntilARestoreHasEnded() {
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(machines.get(1).ask(new Request.FoundCluster(BEGIN_RESTORE, 0))).isEqualTo(FOUNDED);

    assertThat(machines.get(2).init()).isEqualTo(new Answer.Created(false));
    assertThat(machines.get(2).read("north")).isInstanceOf(Answer.Refused.class);
    assertThat(machines.get(2).create("north", 1, 2, 3)).isInstanceOf(Answer.Refused.class);

    assertThat(machines.get(1).ask(new Request.FoundCluster(END_RESTORE, 0)))
        .isInstanceOf(Answer.Created.class);
    assertThat(machines.get(2).read("north")).isInstanceOf(Answer.Invalid.class);
    assertThat(machines.get(2).create("north", 1, 2, 3)).isEqualTo(FOUNDED);
  }

  @Test
  void initThroughAServerWithOtherSeedsRecordsWhereTheDirectoryReallyIs() {
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.startEmpty(List.of(1), 4);

    assertThat(machines.get(4).init()).isEqualTo(FOUNDED);

    assertThat(machines.get(4).node.directory().roster().servers())
        .containsExactly(name(1), name(2), name(3));
  }

  /** It would hold only some boards, or none, and would replace the file that is being restored. */
  @Test
  void noBackupIsMadeDuringARestore() {
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(machines.get(1).ask(new Request.FoundCluster(BEGIN_RESTORE, 0))).isEqualTo(FOUNDED);
    var made = new ArrayList<BackupManifest>();
    var backup =
        new Backup(
            (request, answer) -> answer.accept(machines.get(2).ask(request)), record -> 0, 1);

    assertThatThrownBy(() -> backup.start(made::add)).hasMessageContaining("being restored");

    machines.get(1).ask(new Request.FoundCluster(END_RESTORE, 0));
    backup.start(made::add);
    assertThat(made).hasSize(1);
  }

  @Test
  void aBackupSaysWhichClusterItIsFrom() {
    SimulatedFleet fleet = SimulatedFleet.withSeed(1);
    fleet.foundCluster();
    var operator = new SimulatedOperator(fleet, 1_000);
    var archives = new ArrayList<BackupArchive>();

    operator.backUp(operator, 1, archives::add);
    fleet.runUntil(() -> !archives.isEmpty());

    assertThat(BackupManifest.fromBytes(archives.get(0).manifest().toBytes()).cluster())
        .isEqualTo(fleet.server(SimulatedFleet.A).directory().cluster());
  }

  @Test
  void anEmptyServerDoesNotServeTheClusterOfItsOneWrongSeed() {
    machines.startEmpty(List.of(4, 5, 6), 4, 5, 6);
    machines.get(4).init();

    machines.startEmpty(List.of(1, 2, 6), 7);
    machines.runSeconds(10);

    assertThat(machines.get(7).isReady()).isFalse();
  }

  /** Boards work without the directory, and a server that is cut off hears of no restore. */
  @Test
  void whatSurvivorsConfirmWhileTheyAreCutOffFromARestoreStaysReadableAndIsReported() {
    foundSix();
    machines.cutOff(4, 5, 6);
    machines.startEmpty(SEEDS, 1, 2, 3);
    beginRestore();
    machines.runSeconds(5);
    assertThat(machines.get(4).book("north", "cut-off")).isInstanceOf(Answer.Confirmed.class);

    machines.heal();
    machines.runSeconds(10);

    assertFenced(4, 5, 6);
    assertThat(stateOf(machines.get(5).ask(new Request.Read("north", OptionalLong.of(1)))))
        .contains("cut-off");
    assertThat(statusAt(1).unadopted())
        .extracting(Report.Foreigner::name)
        .containsExactly(name(4), name(5), name(6));
  }

  @Test
  void noBoardIsSaidToBeMissingDuringARestoreThatFollowsInit() {
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.get(1).init();

    machines.get(1).ask(new Request.FoundCluster(BEGIN_RESTORE, 0));

    assertThat(machines.get(2).read("north")).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aRestoreThatFollowsInitHoldsOffBackupsCreationsAndCommandsUntilItEnds() {
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.get(1).init();

    machines.get(1).ask(new Request.FoundCluster(BEGIN_RESTORE, 0));

    assertThat(machines.get(2).ask(new BackupRequest.ListBoards("")))
        .isInstanceOfSatisfying(Answer.Listing.class, it -> assertThat(it.isRestoring()).isTrue());
    assertThat(machines.get(2).create("north", 1, 2, 3)).isInstanceOf(Answer.Refused.class);
    assertThat(machines.get(2).ask(new Command.Delete("north"))).isInstanceOf(Answer.Refused.class);
    machines.get(1).ask(new Request.FoundCluster(END_RESTORE, 0));
    assertThat(machines.get(2).read("north")).isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void aRestoreThatIsAimedAtAClusterWithBoardsDoesNotHinderIt() {
    foundSix();

    assertThat(beginRestore()).isEqualTo(new Answer.Created(false));

    assertThat(machines.get(2).create("south", 1, 2, 3)).isEqualTo(FOUNDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClusterThatInitFoundedOnCutOffSeedsIsFencedAndTheOldOneGoesOn(boolean keepsTheDirectory) {
    foundSix();
    if (keepsTheDirectory) {
      moveDirectoryOffSeeds(false);
    }
    machines.cutOff(1, 2, 3);
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.get(1).init();
    machines.get(1).create("north", 1, 2, 3);
    machines.runSeconds(40);

    machines.heal();
    machines.runSeconds(20);

    assertSecondIsFenced(1, 2, 3);
    machines.runSeconds(40);
    machines.startEmpty(SEEDS, 1, 2, 3);
    if (!keepsTheDirectory) {
      var loss = new Command.AcceptLoss(List.of(name(1), name(2), name(3)), ".directory", true);
      assertThat(machines.get(4).ask(loss)).isInstanceOf(Report.class);
    }
    assertRejoined(1, 2, 3, 4, 5, 6);
  }

  @Test
  void itIsAlsoFencedIfItHasTakenTheDirectorysPlaceUnderOtherNames() {
    foundSix();
    machines.cutOff(1, 2, 3);
    machines.startRenamed(SEEDS, 1, 2, 3);
    machines.get(1).init();

    machines.heal();
    machines.runSeconds(20);

    assertSecondIsFenced(1, 2, 3);
    assertThat(machines.get(4).read("north")).isInstanceOf(Answer.Found.class);
  }

  @Test
  void seedsThatRecordedTheirClusterDenyNoBoardWhenTheyAreWipedAndCutOff() {
    foundSix();
    var recorded = new ArrayList<Long>();
    machines.get(1).node.pin().recordIn(recorded::add);
    machines.pin(recorded.get(0), 1, 2, 3);
    machines.cutOff(1, 2, 3);
    machines.startEmpty(SEEDS, 1, 2, 3);

    assertThat(machines.get(1).init()).isInstanceOf(Answer.Invalid.class);
    machines.runSeconds(20);

    assertThat(machines.get(1).read("north")).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void whatTheSecondClusterConfirmedCanBeReadAfterItsServersHaveRestarted() {
    foundSix();
    machines.cutOff(1, 2, 3);
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.get(1).init();
    machines.awaitReady(1, 2, 3);
    assertThat(machines.get(1).create("south", 1, 2, 3)).isEqualTo(FOUNDED);
    assertThat(machines.get(1).book("south", "stray")).isInstanceOf(Answer.Confirmed.class);
    machines.heal();
    machines.runSeconds(20);
    assertSecondIsFenced(1, 2, 3);

    machines.cutOff(1, 2, 3);
    machines.restart(1, 2, 3);
    machines.runSeconds(10);

    assertSecondIsFenced(1, 2, 3);
    assertThat(stateOf(machines.get(2).ask(new Request.Read("south", OptionalLong.of(1)))))
        .contains("stray");
  }

  @Test
  void aSeedThatInitFoundedAClusterOnThroughRedirectedGreetingsIsFenced() {
    foundSix();
    redirectGreetingsOfWipedSeed();
    machines.get(1).init();

    machines.heal();
    machines.runSeconds(20);

    assertSecondIsFenced(1);
    assertRejoined(2, 3, 4, 5, 6);
  }

  /** Neither cluster's id shows that the one was restored from the other. */
  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void survivorsAreFencedAfterARestoreFromAnOlderBackupOrOneThatFollowsInit(
      boolean followsInit, boolean holdTheDirectory) {
    foundSix();
    if (holdTheDirectory) {
      moveDirectoryOffSeeds(false);
    }
    machines.cutOff(4, 5, 6);
    machines.startEmpty(SEEDS, 1, 2, 3);
    if (followsInit) {
      machines.get(1).init();
    }
    machines.get(1).ask(new Request.FoundCluster(BEGIN_RESTORE, 0));
    replaceIf(holdTheDirectory);
    machines.get(1).ask(new Request.FoundCluster(END_RESTORE, 0));

    machines.heal();
    machines.runSeconds(5);

    assertFenced(4, 5, 6);
    machines.awaitReady(1, 2, 3);
  }

  /** The second list is that of a seed, which needs no admission otherwise. */
  @ParameterizedTest
  @ValueSource(ints = {2, 7})
  void anEmptyServerWithOneWrongSeedWaitsForTheRightOnesAndJoinsThem(int secondSeed) {
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.startEmpty(List.of(4, 5, 6), 4, 5, 6);
    assertThat(List.of(machines.get(1).init(), machines.get(4).init())).containsOnly(FOUNDED);
    machines.get(1).create("north", 1, 2, 3);
    machines.cutOff(1, 2, 3);
    machines.startEmpty(List.of(1, secondSeed, 6, 3), 7);
    machines.runSeconds(10);
    assertThat(machines.get(7).read("north")).isInstanceOf(Answer.Refused.class);

    machines.heal();

    machines.awaitReady(7);
    assertThat(machines.get(7).read("north")).isInstanceOf(Answer.Found.class);
  }

  @Test
  void oneSeedIsEnoughIfItsClusterKnowsTheOthers() {
    foundSix();
    IntStream.of(4, 5).forEach(number -> machines.get(number).kill());

    machines.startEmpty(List.of(4, 5, 6), 7);

    machines.awaitReady(7);
  }

  /** The third seed still has the former list. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoOfThreeSeedsThatAreReplacedTogetherAtNewAddressesJoin(boolean holdTheDirectory) {
    foundSix();
    if (!holdTheDirectory) {
      moveDirectoryOffSeeds(false);
    }
    IntStream.of(2, 3).forEach(number -> machines.get(number).kill());

    machines.startNamesake(List.of(1, 7, 8), 7, 2);
    machines.startNamesake(List.of(1, 7, 8), 8, 3);
    if (holdTheDirectory) {
      machines.runSeconds(10);
      var loss = new Command.AcceptLoss(List.of(name(2), name(3)), ".directory", true);
      assertThat(machines.get(1).ask(loss)).isInstanceOf(Report.class);
    }

    assertRejoined(7, 8);
  }

  /**
   * The second is removed too, or only drained. A removed server stays so until it is undrained.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seedsThatWereRemovedAndAreReplacedTogetherJoin(boolean areBothRemoved) {
    foundSix();
    moveDirectoryOffSeeds(false);
    for (int number : areBothRemoved ? List.of(2, 3) : List.of(2)) {
      assertThat(machines.get(4).ask(new Command.Remove(name(number)))).isInstanceOf(Report.class);
    }
    IntStream.of(2, 3).forEach(number -> machines.get(number).kill());
    machines.runSeconds(3);

    machines.startNamesake(List.of(1, 7, 8), 7, 2);
    machines.startNamesake(List.of(1, 7, 8), 8, 3);
    machines.runSeconds(20);

    assertThat(List.of(machines.get(7).cluster(), machines.get(8).cluster()))
        .containsOnly(machines.get(1).cluster());
    assertThat(machines.get(7).isReady()).isFalse();
    for (int number : List.of(2, 3)) {
      assertThat(machines.get(7).ask(new Command.Undrain(name(number)))).isInstanceOf(Report.class);
    }
    assertRejoined(7, 8);
  }

  /** They have the names of two servers that run in the wrong cluster, or names of their own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoNewSeedsDoNotVouchForEachOtherToAWrongThird(boolean areNamesakes) {
    foundSix();

    machines.startNamesake(List.of(1, 7, 8), 7, areNamesakes ? 2 : 7);
    machines.startNamesake(List.of(1, 7, 8), 8, areNamesakes ? 3 : 8);
    machines.runSeconds(20);

    assertThat(List.of(machines.get(7).cluster(), machines.get(8).cluster())).containsOnly(0L);
  }

  /** The wrong cluster's s5 and s6 are silent, and it has never had an s7. */
  @ParameterizedTest
  @CsvSource({"7, 0", "7, 6", "5, 5", "5, 6"})
  void twoNewSeedsDoNotPassForReplacementsUnlessBothNamesAreInUse(int firstName, int removed) {
    machines.startEmpty(SEEDS, 1, 2, 3, 5, 6);
    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
    machines.awaitReady(1, 2, 3, 5, 6);
    if (removed != 0) {
      assertThat(machines.get(1).ask(new Command.Remove(name(removed)))).isInstanceOf(Report.class);
    }
    IntStream.of(5, 6).forEach(number -> machines.get(number).kill());

    machines.startNamesake(List.of(1, 7, 8), 7, firstName);
    machines.startNamesake(List.of(1, 7, 8), 8, 6);
    machines.runSeconds(20);

    assertThat(List.of(machines.get(7).cluster(), machines.get(8).cluster())).containsOnly(0L);
  }

  /**
   * The wrong seed shares a board with its silent s6. Without a pin, the namesake looks just like a
   * replacement whose list of seeds is new, so the harm can only be bounded.
   */
  @Test
  void aNamesakeThatJoinsAWrongSeedsClusterCostsItNoEdit() {
    foundSix();
    assertThat(machines.get(4).create("south", 1, 5, 6)).isEqualTo(FOUNDED);
    assertThat(machines.get(6).book("south", "before")).isInstanceOf(Answer.Confirmed.class);
    machines.get(6).kill();
    machines.runSeconds(3);

    machines.startEmpty(List.of(1, 7, 8), 7);
    machines.startNamesake(List.of(1, 7, 8), 8, 6);
    machines.runSeconds(40);

    assertThat(stateOf(machines.get(5).read("south"))).contains("before");
    assertThat(machines.get(5).book("north", "after")).isInstanceOf(Answer.Confirmed.class);
    assertThat(machines.get(8).node.stack().identity().cluster())
        .isIn(0L, machines.get(1).cluster());
  }

  /** The list names the address to which the third seed has yet to move. */
  @Test
  void seedsCanBeMovedOneAtATimeUnderTheFinalList() {
    foundSix();
    machines.get(2).kill();
    machines.runSeconds(3);

    machines.startNamesake(List.of(1, 7, 8), 7, 2);

    machines.awaitReady(7);
  }

  /** The seed offers the board before it admits the server, and has no reason to do so again. */
  @Test
  void aReplacementThatHadToBeAdmittedTakesUpItsBoards() {
    foundSix();
    assertThat(machines.get(4).create("south", 1, 5, 6)).isEqualTo(FOUNDED);
    IntStream.of(4, 6).forEach(number -> machines.get(number).kill());
    machines.runSeconds(3);
    machines.route((from, to) -> from + to == 5 + 8 ? NOWHERE : to);

    machines.startNamesake(List.of(1, 4, 6), 8, 6);

    GroupId south = requireNonNull(machines.get(1).node.directory().board("south")).group();
    machines.await(
        "it has a replica", () -> machines.get(8).node.stack().groups().hasHeardOf(south));
  }

  /** Until its founding, the wrong seed names no cluster that could be doubted. */
  @Test
  void noNewSeedTakesTheDirectoryFromAWrongThirdAsThatIsFounded() {
    int[] strays = IntStream.range(10, 30).toArray();
    machines.startEmpty(SEEDS, 1, 2, 3);
    for (int number : strays) {
      machines.startEmpty(List.of(1, number, number ^ 1), number);
    }
    machines.runSeconds(5);

    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
    machines.runSeconds(5);

    assertThat(IntStream.of(strays).filter(number -> machines.get(number).cluster() != 0))
        .isEmpty();
  }

  @Test
  void norDoTheyIfOneHasTheNameOfAServerThatIsDownThere() {
    foundSix();
    machines.get(6).kill();
    machines.runSeconds(5);

    machines.startEmpty(List.of(1, 7, 8), 7);
    machines.startNamesake(List.of(1, 7, 8), 8, 6);
    machines.runSeconds(20);

    assertThat(List.of(machines.get(7).cluster(), machines.get(8).cluster())).containsOnly(0L);
  }

  /** The wrong seed's snapshot may come before the new seed has noticed that it is in doubt. */
  @Test
  void aNewSeedDoesNotFollowAWrongOneWheneverTheirSessionBegins() {
    foundSix();

    for (int millis = 0; millis < 1000; millis += 25) {
      machines.route((from, to) -> from == 7 && to == 1 ? NOWHERE : to);
      machines.startEmpty(List.of(1, 7, 8), 7, 8);
      machines.runMillis(millis);
      machines.heal();
      machines.runSeconds(3);

      assertThat(List.of(machines.get(7).cluster(), machines.get(8).cluster())).containsOnly(0L);
    }
  }

  @Test
  void oneSeedOfTwoIsEnoughThoughTheListHasHostNames() {
    foundSix();
    machines.get(1).kill();

    machines.startEmpty(List.of(Machines.ALIAS + 1, Machines.ALIAS + 2), 7);

    machines.awaitReady(7);
  }

  /** The first case has the directory's majority, and the second has to wait for it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWipedSeedRejoinsThroughOneOtherThoughItsListHasHostNames(boolean isDirectoryDown) {
    foundSix();
    if (!isDirectoryDown) {
      moveDirectoryOffSeeds(false);
    }
    machines.get(2).kill();

    machines.startEmpty(SEEDS.stream().map(seed -> Machines.ALIAS + seed).toList(), 1);
    machines.runSeconds(10);

    if (isDirectoryDown) {
      assertThat(machines.get(1).init()).isNotEqualTo(FOUNDED);
      machines.restart(2);
    }
    assertRejoined(1);
  }

  @Test
  void aTrialRestoreOnDrainedSeedsLeavesTheLiveClusterServing() {
    foundSix();
    moveDirectoryOffSeeds(false);
    machines.cutOff(4, 5, 6);
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(beginRestore()).isEqualTo(FOUNDED);
    assertThat(machines.get(4).read("north")).isInstanceOf(Answer.Found.class);

    machines.heal();
    machines.runSeconds(5);

    Answer edit = machines.get(4).book("north", "live");
    Violation.require(edit instanceof Answer.Confirmed, "a healthy cluster serves", "%s", edit);
    assertThat(SEEDS).allMatch(number -> machines.get(number).isFenced());
  }

  /** The seed s1 and two new servers take each other for the seeds, and hear no other server. */
  private void redirectGreetingsOfWipedSeed() {
    machines.route(
        (from, to) ->
            from >= 2 && from <= 6
                ? (to >= 2 && to <= 6 ? to : NOWHERE)
                : to == 2 || to == 3 ? to + 5 : to >= 4 && to <= 6 ? NOWHERE : to);
    machines.startEmpty(SEEDS, 1, 7, 8);
  }

  /** The seeds hold the directory, and the other three hold north. */
  private void foundSix() {
    machines.startEmpty(SEEDS, 1, 2, 3, 4, 5, 6);
    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
    machines.awaitReady(1, 2, 3, 4, 5, 6);
    assertThat(machines.get(4).create("north", 4, 5, 6)).isEqualTo(FOUNDED);
    machines.runSeconds(1);
  }

  private void moveDirectoryOffSeeds(boolean removesThem) {
    moveDirectoryOffSeeds(removesThem, 4);
  }

  private void moveDirectoryOffSeeds(boolean removesThem, int via) {
    for (int seed : SEEDS) {
      Command command =
          removesThem ? new Command.Remove(name(seed)) : new Command.Drain(name(seed));
      assertThat(machines.get(via).ask(command)).isInstanceOf(Report.class);
      machines.await(
          "the seed is empty",
          () -> machines.get(via).node.directory().replicasOn(name(seed)) == 0);
    }
    machines.runSeconds(1);
  }

  private Answer beginRestore() {
    int lineage = ClusterId.lineageOf(machines.get(5).cluster());
    return machines.get(1).ask(new Request.FoundCluster(BEGIN_RESTORE, lineage));
  }

  /** Only an operator's word fences a cluster whose directory works. */
  private void replaceIf(boolean isNeeded) {
    if (isNeeded) {
      var replace = new BackupRequest.Succeed(machines.get(5).cluster(), true, List.of());
      assertThat(machines.get(1).ask(replace)).isEqualTo(FOUNDED);
    }
  }

  private void assertRejoined(int... numbers) {
    machines.awaitReady(numbers);
    for (int number : numbers) {
      assertThat(machines.get(number).cluster()).isEqualTo(machines.get(5).cluster());
      assertThat(machines.get(number).read("north")).isInstanceOf(Answer.Found.class);
    }
  }

  private Report.Fleet statusAt(int number) {
    return (Report.Fleet) machines.get(number).ask(new Command.Status());
  }

  private static String stateOf(Answer read) {
    return new String(((Answer.Found) read).snapshot().stateJson(), UTF_8);
  }

  private void assertFenced(int... numbers) {
    for (int number : numbers) {
      Machines.Machine survivor = machines.get(number);
      assertThat(survivor.isFenced()).as("whether s%d is fenced", number).isTrue();
      assertThat(survivor.isReady()).isFalse();
      assertThat(survivor.book("north", "late")).isInstanceOf(Answer.Refused.class);
      assertThat(survivor.create("south", 4, 5, 6)).isInstanceOf(Answer.Refused.class);
      assertThat(survivor.ask(new Request.Read("north", OptionalLong.of(0))))
          .isInstanceOf(Answer.Found.class);
    }
  }

  private void assertSecondIsFenced(int... numbers) {
    for (int number : numbers) {
      Machines.Machine seed = machines.get(number);
      assertThat(seed.isFenced()).as("whether s%d is fenced", number).isTrue();
      assertThat(seed.isReady()).isFalse();
      assertThat(seed.read("north")).isInstanceOf(Answer.Refused.class);
      assertThat(seed.book("north", "late")).isInstanceOf(Answer.Refused.class);
    }
  }

  private void assertStopped(int... numbers) {
    for (int number : numbers) {
      assertThat(machines.get(number).lastWords)
          .as("the last words of s%d", number)
          .singleElement()
          .asString()
          .contains("another cluster");
    }
  }
}
