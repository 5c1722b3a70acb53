package tessera.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.RecoveredName;
import tessera.api.Report;
import tessera.api.Request;
import tessera.backup.BackupArchive;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.world.SimulatedDisk;

/**
 * Tests that a kept copy outlives disks, with its history. The board is on D, E and F, and goes on
 * from F. D returns with the only copy of some edits.
 */
final class KeptCopyDuplicationTest extends TwoDirectoriesScenario {
  private static final int EDITS = 41;

  private String name = "";

  @ParameterizedTest
  @CsvSource({"1, 64", "3, 64", "2, 3"})
  void aCopyOutlivesEachOfItsDisksInTurn(int lanes, int keepers) {
    var settings = new FleetSettings(REPLACE_AFTER.toNanos(), CALM.toNanos(), keepers);
    returnWithCopy(FleetLayout.of(9).with(settings).withLanes(lanes));
    fleet.runFor(AGES);

    assertThat(holders()).hasSize(3).contains(D);
    for (ServerId holder : holders()) {
      replaceDiskOf(holder);
      fleet.runFor(AGES);
      assertThat(holders()).hasSize(3);
      assertWhole(holder);
    }
  }

  @Test
  void aCopyIsReadAndBackedUpWhileTheServerThatMadeItIsDown() {
    returnWithCopy();
    fleet.runFor(AGES);

    fleet.crash(D);
    fleet.runFor(NOTICED);

    assertWhole(A);
    BackupArchive backup = BackupOfFleet.take(fleet);
    beginUnchecked(FleetLayout.of(3));
    BackupOfFleet.restore(backup, fleet);
    name = RecoveredName.restored(name);
    assertWhole(A);
  }

  @Test
  void aDrainOfAllItsHoldersAtOnceMovesACopy() {
    returnWithCopy();
    fleet.runFor(AGES);
    List<ServerId> drained = holders();

    drained.forEach(holder -> order(new Command.Drain(holder), A));
    await(() -> requireNonNull(status(A).cleared()).containsAll(drained));
    drained.forEach(this::replaceDiskOf);
    fleet.runFor(AGES);

    assertThat(holders()).hasSize(3).doesNotContainAnyElementsOf(drained);
    assertWhole(A);
  }

  @Test
  void theOnlyHolderIsNotSparedUntilOthersHaveRoom() {
    loseEdits(FleetLayout.of(9));
    leaveNoRoomBeside(D, true);
    awaitCopy();
    order(new Command.Drain(D), A);
    fleet.runFor(AGES);

    assertThat(holders()).containsExactly(D);
    assertThat(status(A).cleared()).doesNotContain(D);
    assertThat(checkStopOf(D).boards())
        .extracting(Report.StopCheck.Board::board)
        .containsExactly(name);

    leaveNoRoomBeside(D, false);
    await(() -> requireNonNull(status(A).cleared()).contains(D));
    assertThat(checkStopOf(D).okToStop()).isTrue();
    assertWhole(A);
  }

  /** The directory still lists them as running, and as holders. */
  @Test
  void aDrainedServerDoesNotRelyOnHoldersThatItCannotAsk() {
    returnWithCopy();
    fleet.runFor(AGES);
    List<ServerId> others = holders().stream().filter(it -> !it.equals(D)).toList();

    others.forEach(other -> fleet.network().cut(D, other));
    order(new Command.Drain(D), F);
    fleet.runFor(AGES);

    long reachable =
        fleet.servers().stream()
            .filter(it -> it.isUp() && !others.contains(it.id()))
            .mapToLong(it -> it.metric("set_aside_lost_copies"))
            .sum();
    assertThat(reachable).isGreaterThanOrEqualTo(2);
  }

  @Test
  void aHolderThatMissedTheDeletionDoesNotBringTheCopyBack() {
    returnWithCopy();
    fleet.runFor(AGES);
    fleet.crash(D);
    fleet.runFor(NOTICED);

    order(new Command.Delete(name), A);
    fleet.runFor(AGES);
    fleet.lapse(Duration.ofDays(8).toNanos());
    fleet.runFor(AGES);
    assertThat(status(A).keptCopies()).isEmpty();
    fleet.restart(D);

    assertDeletedEverywhere();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 20, 100, 900})
  void aDeletionWhileTheCopySpreadsReachesEveryHolder(int millis) {
    returnWithCopy();
    fleet.runUntil(() -> copiesOnDisks() > 1);
    fleet.runFor(Duration.ofMillis(millis));

    order(new Command.Delete(name), A);

    assertDeletedEverywhere();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 7, 10, 15, 20, 30, 50, 100})
  void aLossOfPowerWhileTheCopySpreadsLeavesNoPartOfIt(int millis) {
    returnWithCopy();
    order(new Command.Drain(D), A);
    fleet.runUntil(() -> copiesOnDisks() > 1);
    fleet.runFor(Duration.ofMillis(millis));

    running().forEach(fleet::restart);
    fleet.runFor(AGES.multipliedBy(2));

    assertThat(holders()).hasSize(3).doesNotContain(D);
    assertThat(copiesOnDisks()).isEqualTo(3);
    holders().forEach(this::assertWhole);
  }

  @Test
  void aDamagedCopyGivesWayToAWholeOne() {
    returnWithCopy();
    fleet.runFor(AGES);
    fleet.crash(D);
    SimulatedDisk disk = fleet.server(D).disk();
    for (long segment : disk.segments()) {
      int at =
          new String(disk.readNow(segment, 0, disk.sizeOf(segment)), ISO_8859_1)
              .lastIndexOf("unseen");
      if (at >= 0) {
        disk.flipBit(segment, at);
      }
    }

    fleet.restart(D);
    fleet.runFor(AGES);

    assertWhole(D);
    order(new Command.Drain(D), A);
    await(() -> requireNonNull(status(A).cleared()).contains(D));
  }

  @Test
  void aReplicaThatStaysFrozenOutlivesItsDisk() {
    loseEdits(FleetLayout.of(9));
    returnFrozen();
    fleet.runFor(AGES);
    assertThat(status(D).frozen()).hasSize(1);

    replaceDiskOf(D);
    fleet.network().heal();
    fleet.runFor(AGES);

    List<String> kept = keptStatesOf("north", A);
    Violation.require(
        kept.stream().anyMatch(it -> it.contains("unseen")), "a confirmed edit stays", "%s", kept);
  }

  @Test
  @ExpectedToFail(
      value = "the directory hears of a copy up to a second later",
      withExceptions = Violation.class)
  void aCopyIsListedAlthoughItsServerDiesJustAfterMakingIt() {
    loseEdits(FleetLayout.of(9));
    fleet.restart(D);
    fleet.runUntil(() -> copiesOnDisks() > 0);
    fleet.runFor(Duration.ofMillis(20));

    fleet.crash(D);
    fleet.runFor(NOTICED);

    Violation.require(!status(A).keptCopies().isEmpty(), "status lists each kept copy", "none is");
  }

  @Test
  void aCopyThatCannotBeReadDoesNotKeepTheBoardsFromABackup() {
    loseEdits(FleetLayout.of(9));
    fleet.restart(D);
    fleet.runUntil(() -> copiesOnDisks() > 0);
    fleet.server(D).disk().failReads(true);
    fleet.runFor(AGES);
    assertThat(status(D).keptCopies()).singleElement().matches(it -> it.seq() == null);

    Answer list = ask(new BackupRequest.ListBoards(""), A);

    Violation.require(list instanceof Answer.Listing, "sound boards are backed up", "%s", list);
  }

  @ParameterizedTest
  @CsvSource({"1, 64", "3, 64", "2, 3"})
  void aCopyOutlivesTheDisksOfReadyServersInTurn(int lanes, int keepers) {
    var settings = new FleetSettings(REPLACE_AFTER.toNanos(), CALM.toNanos(), keepers);
    returnWithCopy(FleetLayout.of(9).with(settings).withLanes(lanes));
    fleet.runFor(AGES);

    for (ServerId holder : holders()) {
      replaceDiskOf(holder);
      fleet.runUntil(fleet.server(holder)::isReady);
      assertThat(copiesOnDisks()).isGreaterThanOrEqualTo(3);
    }

    assertWhole(A);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aServerOnADiskFromBeforeTheCopyIsReadyOnceThatHasItsHolders(int lanes) {
    loseEdits(FleetLayout.of(9).withLanes(lanes));
    var images = running().stream().collect(toMap(id -> id, id -> fleet.server(id).image()));
    awaitCopy();
    fleet.runFor(AGES);
    ServerId holder = holders().stream().filter(images::containsKey).findFirst().orElseThrow();

    fleet.server(holder).restoreDisk(images.get(holder));
    fleet.server(holder).start();
    fleet.runUntil(fleet.server(holder)::isReady);

    assertThat(copiesOnDisks()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void aNewDiskIsNotReadyWhileNoServerHasRoomForTheCopy() {
    returnWithOnlyCopy();

    replaceDiskOf(A);
    leaveNoRoomBeside(D, true);
    fleet.runFor(AGES);
    assertThat(fleet.server(A).isReady()).isFalse();

    leaveNoRoomBeside(D, false);
    fleet.runUntil(fleet.server(A)::isReady);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyWhoseServerIsDeadIsListedAndKeepsNoNewDiskWaiting(boolean isDrained) {
    returnWithOnlyCopy();
    if (isDrained) {
      order(new Command.Drain(D), A);
      fleet.runFor(AGES);
    }
    fleet.crash(D);
    leaveNoRoomBeside(D, false);

    replaceDiskOf(A);
    fleet.runUntil(fleet.server(A)::isReady);

    assertThat(holders()).containsExactly(D);
    assertThat(status(A).servers()).noneMatch(it -> it.state().equals("drained"));
  }

  @Test
  void aCopyThatCannotBeReadKeepsNoNewDiskWaitingAndSpreadsOnceItCanBe() {
    loseEdits(FleetLayout.of(9));
    fleet.restart(D);
    fleet.runUntil(() -> copiesOnDisks() > 0);
    fleet.server(D).disk().failReads(true);
    fleet.runFor(AGES);
    name = status(A).keptCopies().get(0).board();

    replaceDiskOf(A);
    fleet.runUntil(fleet.server(A)::isReady);
    assertThat(status(A).keptCopies())
        .singleElement()
        .matches(it -> "unreadable".equals(it.note()));
    assertThat(checkStopOf(D).okToStop()).isFalse();

    fleet.server(D).disk().failReads(false);
    fleet.runFor(AGES.multipliedBy(4));
    assertThat(holders()).hasSize(3);
    assertWhole(A);
  }

  @Test
  void theOnlyHolderIsSparedAtNoMomentAfterItsReturnOrItsRestart() {
    loseEdits(FleetLayout.of(9));
    leaveNoRoomBeside(D, true);

    for (int start = 0; start < 2; start++) {
      fleet.restart(D);
      fleet.runUntil(() -> copiesOnDisks() > 0);
      for (int i = 0; i < 100; i++) {
        assertThat(checkStopOf(D).okToStop()).isFalse();
        fleet.runFor(Duration.ofMillis(30));
      }
    }
  }

  @Test
  void aFrozenReplicaIsNotSparedUntilItIsDuplicatedAndKeepsItsNameWhenSetAside() {
    loseEdits(FleetLayout.of(9));
    leaveNoRoomBeside(D, true);
    returnFrozen();
    fleet.runFor(AGES);
    name = status(D).keptCopies().get(0).board();
    assertThat(((Report.StopCheck) ask(new Command.CheckStop(List.of(D)), D)).boards())
        .extracting(Report.StopCheck.Board::board)
        .contains(name);

    leaveNoRoomBeside(D, false);
    fleet.runFor(AGES);
    assertThat(status(D).frozen()).hasSize(1);
    assertThat(status(D).keptCopies().get(0).holders()).hasSizeGreaterThan(1);
    assertTurnedDown(new Command.Delete(name), D, Answer.Invalid.Reason.NOT_POSSIBLE, "frozen");

    fleet.network().heal();
    fleet.runFor(AGES);
    assertThat(status(D).frozen()).isEmpty();
    assertThat(holders()).contains(D).hasSizeGreaterThanOrEqualTo(3);
    holders().forEach(this::assertWhole);
    order(new Command.Delete(name), A);
    assertDeletedEverywhere();
  }

  @Test
  void aNewDiskWaitsForAServerWhoseReadsBeginToFailOnlyUntilThatIsStopped() {
    returnWithOnlyCopy();
    fleet.server(D).disk().failReads(true);
    leaveNoRoomBeside(D, false);

    replaceDiskOf(A);
    fleet.runFor(AGES);
    assertThat(fleet.server(A).isReady()).isFalse();
    fleet.crash(D);
    fleet.runUntil(fleet.server(A)::isReady);

    fleet.server(D).disk().failReads(false);
    fleet.restart(D);
    fleet.runFor(AGES);
    assertThat(holders()).hasSize(3);
    holders().forEach(this::assertWhole);
  }

  private void returnFrozen() {
    List<ServerId> successors =
        requireNonNull(fleet.server(A).directory().board("north")).roster().servers();
    successors.forEach(server -> fleet.network().cut(D, server));
    fleet.restart(D);
  }

  private void returnWithOnlyCopy() {
    loseEdits(FleetLayout.of(9));
    leaveNoRoomBeside(D, true);
    awaitCopy();
    fleet.runFor(AGES);
  }

  private void returnWithCopy() {
    returnWithCopy(FleetLayout.of(9));
  }

  private void returnWithCopy(FleetLayout layout) {
    loseEdits(layout);
    awaitCopy();
  }

  /** Checkpoints leave most of the edits in the history's files alone. */
  private void loseEdits(FleetLayout layout) {
    beginUnchecked(layout.withSmallSettings());
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    SimulatedClient ines = fleet.planner("ines").settling().via(D);
    for (int i = 1; i < EDITS; i++) {
      fleet.runUntil(
          ines.submit(north, Ops.book("c", "B1", 0, 5), Ops.annotate("c", 700), Ops.cancel("c"))
              ::isConfirmed);
    }
    confirm("unseen", D);
    fleet.crash(D, E);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    confirm("later", F);
    fleet.runFor(AGES);
  }

  private void awaitCopy() {
    fleet.runFor(AGES);
    fleet.restart(D);
    await(
        () ->
            copiesOnDisks() > 0
                && status(A).keptCopies().stream().anyMatch(it -> it.setAsideAt() != null));
    name = status(A).keptCopies().get(0).board();
  }

  private void replaceDiskOf(ServerId server) {
    fleet.wipe(server);
    fleet.restart(server);
  }

  private List<ServerId> running() {
    return fleet.serverIds().stream().filter(id -> fleet.server(id).isUp()).toList();
  }

  private long copiesOnDisks() {
    return running().stream()
        .mapToLong(id -> fleet.server(id).metric("set_aside_lost_copies"))
        .sum();
  }

  private List<ServerId> holders() {
    List<Report.KeptCopy> listed = status(A).keptCopies();
    assertThat(listed).extracting(Report.KeptCopy::board).containsExactly(name);
    return ServerId.hostsOf(listed.get(0).holders());
  }

  private Report.StopCheck checkStopOf(ServerId server) {
    return (Report.StopCheck) ask(new Command.CheckStop(List.of(server)), A);
  }

  private void assertWhole(ServerId via) {
    assertThat(stateOf(name, via)).contains("unseen");
    var seqs = new ArrayList<Long>();
    while (seqs.size() < EDITS) {
      Answer page = ask(new Request.History(name, seqs.size(), 100), via);
      assertThat(page).isInstanceOf(Answer.Edits.class);
      assertThat(((Answer.Edits) page).events()).isNotEmpty().allSatisfy(it -> seqs.add(it.seq()));
    }
    assertThat(seqs).isEqualTo(LongStream.rangeClosed(1, EDITS).boxed().toList());
  }

  private void assertDeletedEverywhere() {
    fleet.runFor(AGES);
    assertThat(copiesOnDisks()).isZero();
    assertThat(status(A).keptCopies()).isEmpty();
    for (ServerId via : running()) {
      assertTurnedDown(
          new Request.Read(name, OptionalLong.empty()),
          via,
          Answer.Invalid.Reason.NO_SUCH_BOARD,
          name);
    }
  }
}
