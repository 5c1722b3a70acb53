package tessera.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.NOT_POSSIBLE;
import static tessera.group.api.SetAsideCopy.Cause.DECLARED_LOST;
import static tessera.group.api.SetAsideCopy.Cause.DELETED;
import static tessera.group.api.SetAsideCopy.Cause.REPLACED;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.RestoreImage;
import tessera.app.App;
import tessera.app.StateHash;
import tessera.backup.BackupArchive;
import tessera.backup.BackupManifest;
import tessera.backup.SalvagedBoard;
import tessera.base.ServerId;
import tessera.berthplan.BerthPlanApp;
import tessera.board.Salvage;
import tessera.control.fleet.FleetSettings;
import tessera.group.api.Group;
import tessera.group.api.SetAsideCopy;
import tessera.log.Log;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.OfflineLog;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedFolder;

/**
 * Tests that no command immediately destroys the last copy of any data, and that data which is set
 * aside can be restored.
 */
class SetAsideTest extends FleetScenario {
  private static final Duration NOTICED = Duration.ofSeconds(3);
  private static final List<App> APPS = List.of(new BerthPlanApp());

  @SuppressWarnings("NullAway.Init")
  private SimulatedBoard board;

  private int berths;
  private long seq;
  private StateHash hash = StateHash.ZERO;

  @Test
  void aDeletedBoardIsKeptForAWeekOfRunningWhateverTheWallClockSays() {
    makeBoard(6);
    delete();
    fleet.server(D).setClock(Duration.ofDays(30).toMillis());
    letPass(Duration.ofDays(4));
    fleet.server(D).setClock(0);
    fleet.restart(D);
    letPass(Duration.ofDays(3));

    List.of(D, E, F).forEach(server -> assertSalvaged(server, DELETED));

    fleet.restart(D, E, F);
    letPass(Duration.ofHours(1));
    assertThat(SetAsideCopy.allIn(OfflineLog.of(fleet.server(D)))).isEmpty();
  }

  @Test
  void aCopyOutlivesTheSegmentsThatItWasWrittenTo() {
    fleet = SimulatedFleet.withSeed(2, new FleetLayout(6, 3, true, FleetSettings.DEFAULT));
    board = fleet.createBoard("north", D, E, F);
    for (int edit = 0; edit < 200; edit++) {
      addBerth(D);
    }
    delete();
    long newest = fleet.server(D).disk().segments().stream().max(Long::compare).orElseThrow();

    keepEditing(fleet.createBoard("south", D, E, F), D);
    await(() -> fleet.server(D).disk().segments().get(0) > newest);

    assertSalvaged(D, DELETED);
  }

  @Test
  void theCopyOfAReplicaThatWasDamagedIsNotCalledWhole() {
    makeBoard(6);
    addBerth(D);
    fleet.runFor(NOTICED);
    fleet.crash(F);
    SimulatedDisk disk = fleet.server(F).disk();
    String text = new String(disk.readNow(0, 0, disk.sizeOf(0)), ISO_8859_1);
    disk.flipBit(0, text.indexOf("\"N2\""));
    fleet.requestDeletion(board, A);
    await(() -> !board.isOn(D) && !board.isOn(E));

    fleet.restart(F);
    await(() -> fleet.server(F).metric("set_aside_copies") == 1);
    fleet.runFor(NOTICED);

    Log log = OfflineLog.of(fleet.server(F));
    Salvage.Result salvaged = Salvage.of(SetAsideCopy.allIn(log).get(0), log, APPS).orElseThrow();
    assertThat(salvaged.snapshot().seq()).isLessThan(seq);
    assertThat(salvaged.isWhole()).isFalse();
  }

  @Test
  void aCrashAsTheReplicaIsErasedLosesNeitherTheReplicaNorItsCopy() {
    makeBoard(6);
    fleet.requestDeletion(board, A);
    fleet.runUntil(() -> !board.isOn(D));

    fleet.restart(D);
    fleet.runFor(NOTICED);

    assertSalvaged(D, DELETED);
  }

  /** After its restart it cannot tell that its last entry was confirmed, and has not applied it. */
  @Test
  void aLostServerThatReturnsSetsAsideTheEditsThatTheSurvivorLacks() {
    loseTwoWithEditsThatTheThirdLacks();

    fleet.restart(D);
    assertThat(board.on(D).seq()).isLessThan(seq);
    await(() -> fleet.server(D).metric("set_aside_copies") == 1);
    fleet.runFor(NOTICED);

    assertSalvaged(D, DECLARED_LOST);
    fleet.restart(D, E);
    fleet.settle();
  }

  @Test
  void aCopyThatWasDeclaredLostIsReportedAndNeverExpires() {
    loseTwoWithEditsThatTheThirdLacks();
    fleet.restart(D, E);
    fleet.settle();

    letPass(Duration.ofDays(8));
    fleet.restart(D);
    letPass(Duration.ofDays(8));

    Report.Fleet status = status(A);
    for (Report.Server server : status.servers()) {
      long held =
          status.keptCopies().stream().filter(it -> it.holders().contains(server.name())).count();
      assertThat(requireNonNull(server.vitals()).lostCopies()).isEqualTo(held);
      assertThat(fleet.server(server.name()).metric("set_aside_lost_copies")).isEqualTo(held);
    }
    assertThat(status(A).keptCopies()).extracting(Report.KeptCopy::server).containsExactly(D, E);
    assertSalvaged(D, DECLARED_LOST);
  }

  @Test
  void aRemovedServerIsListedIfItRunsAndKeepsACopyThatWasDeclaredLost() {
    loseTwoWithEditsThatTheThirdLacks();
    await(() -> ask(new Command.Remove(D), A) instanceof Report);
    await(() -> ask(new Command.Remove(E), A) instanceof Report);
    await(() -> status(A).servers().size() == 4);

    fleet.restart(D);
    await(() -> fleet.server(D).metric("set_aside_lost_copies") == 1);
    fleet.runFor(NOTICED);

    assertThat(status(A).silent()).isEmpty();
    assertThat(status(A).servers())
        .filteredOn(server -> server.state().equals("removed"))
        .extracting(Report.Server::name)
        .containsExactly(D);
    assertThat(status(A).keptCopies()).extracting(Report.KeptCopy::server).containsExactly(D);
  }

  @Test
  void aLostDiskThatIsPutBackIntoAServerThatHasRejoinedDoesNotBringBackTheLostOrder() {
    loseTwoWithEditsThatTheThirdLacks();
    SimulatedFolder.Image found = fleet.server(D).image();
    fleet.wipe(D, E);
    fleet.restart(D, E);
    await(() -> ask(new Command.Resize("north", 6), A) instanceof Report);
    awaitRoster(board, 6);

    fleet.server(D).restoreDisk(found);
    fleet.restart(D);
    fleet.settle();

    assertSalvaged(D, DECLARED_LOST);
  }

  @Test
  void aCopyWhoseLogHasAnAcceptedLossIsSalvagedWithTheSameVersions() {
    loseTwoWithEditsThatTheThirdLacks();
    fleet.runUntil(
        fleet.planner("ines").submit(board, Ops.book("aurora", "B1", 0, 9))::isConfirmed);
    awaitRoster(board, 3, D, E);
    seq = board.on(F).seq();
    hash = board.on(F).stateHash();

    delete();

    assertSalvaged(F, DELETED);
  }

  /** The checkers know one order for each board, so this scenario checks for itself. */
  @Test
  void whenBothSidesOfAPartitionAcceptALossOneGoesOnAndTheOtherIsSetAside() {
    fleet = SimulatedFleet.unchecked(3, FleetLayout.of(9));
    fleet.foundCluster();
    // These keep the repair away from the directory's servers.
    List.of("x", "y", "z").forEach(name -> fleet.createBoard(name, A, B, C));
    board = fleet.createBoard("north", D, E, F);
    addBerth(D);
    fleet.runFor(NOTICED);
    fleet.crash(E);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    assertTurnedDown(
        new Command.AcceptLoss(status(F).silent(), "north", true), F, NOT_POSSIBLE, "directory");
    // The directory serves one side after the other.
    order(new Command.AcceptLoss(List.of(E, F), "north", true), D);
    await(() -> status(A).moving() == 0 && board.on(D).view().members().size() == 3);
    addBerth(D);
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.network().partition(board.on(D).view().roster().servers());
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(status(F).silent(), "north", true), F);
    fleet.runFor(NOTICED); // An edit that F refused would be resent to D.
    confirm(board, F);
    confirm(board, F);
    StateHash ofF = board.on(F).stateHash();
    fleet.runFor(NOTICED);

    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(30));

    assertThat(board.on(F).stateHash()).isEqualTo(ofF);
    assertThat(status(A).keptCopies())
        .filteredOn(copy -> copy.server().equals(D))
        .extracting(Report.KeptCopy::seq)
        .containsExactly(seq);
    assertSalvaged(D, DECLARED_LOST);
  }

  @Test
  void aBoardThatWasGivenUpIsListedAgainWhenAServerReturnsWithIt() {
    makeBoard(6);
    fleet.crash(D, E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E, F), "north", true), A);

    fleet.restart(D);
    fleet.runFor(NOTICED);

    assertThat(status(A).troubles()).extracting(Report.Trouble::board).containsExactly("north");
    fleet.restart(E, F);
    await(board::isCaughtUp);
    assertThat(board.on(D).stateHash()).isEqualTo(hash);
  }

  @Test
  void theStaleCopyOfAFormerMemberDoesNotListABoardThatWasGivenUp() {
    makeBoard(10);
    fleet.crash(D);
    fleet.runFor(NOTICED);
    order(new Command.Drain(D), A);
    awaitRoster(board, 3, D);
    fleet.runFor(NOTICED);
    List<ServerId> roster = board.roster();
    fleet.crash(roster.toArray(ServerId[]::new));
    fleet.runFor(NOTICED);
    ServerId via = roster.contains(A) ? B : A;
    order(new Command.AcceptLoss(roster, "north", true), via);

    fleet.restart(D);
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(status(via).boards()).isZero();
    order(new Command.Delete("north"), via);
    await(() -> !board.isOn(D));
  }

  @Test
  void aServerThatWasRemovedWhileDownKeepsWhatMayBeTheLastCopy() {
    makeBoard(7);
    fleet.crash(D);
    fleet.runFor(NOTICED);
    order(new Command.Remove(D), A);
    awaitRoster(board, 3, D);

    fleet.restart(D);
    await(() -> !board.isOn(D));
    fleet.runFor(NOTICED);

    assertSalvaged(D, REPLACED);
  }

  @Test
  void anOrderlyMoveSetsNothingAside() {
    begin(1, 7);
    List<SimulatedBoard> boards = makeBoards(20);
    assertThat(replicasOn(D)).isPositive();

    order(new Command.Remove(D), A);
    boards.forEach(each -> awaitRoster(each, 3, D));
    fleet.runFor(NOTICED);

    assertThat(replicasOn(D)).isZero();
    assertThat(fleet.counts()).containsEntry("replicas_set_aside_total", 0L);
  }

  @Test
  void anErasedReplicaLeavesTheHeapEvenIfAPeerIsDead() {
    fleet = SimulatedFleet.unchecked(1, FleetLayout.of(6));
    fleet.foundCluster();
    board = fleet.createBoard("north", D, E, F);
    addBerth(D);
    var replica = new WeakReference<>(groupOn(D));
    fleet.crash(F);
    addBerth(D);

    fleet.requestDeletion(board, A);
    await(() -> !board.isOn(D));
    fleet.runFor(Duration.ofSeconds(20));

    // The JVM skips a collection while native code on any thread holds an array.
    for (int tries = 0; tries < 1_000 && !replica.refersTo(null); tries++) {
      System.gc();
    }
    assertThat(replica.get()).isNull();
  }

  @Test
  void aBarrierOnAnErasedReplicaIsToldThatItStalled() {
    makeBoard(6);
    Group group = groupOn(D);
    delete();

    var outcomes = new ArrayList<String>();
    group.afterBarrier(() -> outcomes.add("passed"), () -> outcomes.add("stalled"));
    confirm(fleet.createBoard("south", D, E, F), D);

    assertThat(outcomes).containsExactly("stalled");
  }

  private Group groupOn(ServerId server) {
    return fleet.server(server).replicas().stream()
        .filter(each -> each.name().equals("north"))
        .findAny()
        .orElseThrow()
        .group();
  }

  private void loseTwoWithEditsThatTheThirdLacks() {
    makeBoard(6);
    fleet.network().partition(List.of(F));
    addBerth(D);
    addBerth(D);
    fleet.crash(D, E);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    confirm(board, F);
    assertThat(board.appliedEdits()).hasSize((int) seq - 1);
  }

  private void makeBoard(int servers) {
    begin(1, servers);
    board = fleet.createBoard("north", D, E, F);
    addBerth(D);
    fleet.runFor(Duration.ofSeconds(1));
  }

  private void addBerth(ServerId via) {
    String op = "{\"op\":\"equip\",\"addBerths\":[\"N" + ++berths + "\"]}";
    fleet.runUntil(fleet.planner("ines").via(via).submit(board.part(op))::isConfirmed);
    seq = board.on(via).seq();
    hash = board.on(via).stateHash();
  }

  private void delete() {
    fleet.requestDeletion(board, A);
    await(() -> board.replicas().isEmpty());
    fleet.runFor(NOTICED);
  }

  private void letPass(Duration duration) {
    fleet.runFor(NOTICED);
    fleet.lapse(duration.toNanos());
    fleet.runFor(NOTICED);
  }

  /** Stops the server, and goes the operator's way from its disk to what a restore would load. */
  private void assertSalvaged(ServerId server, SetAsideCopy.Cause cause) {
    Log log = OfflineLog.of(fleet.server(server));
    List<SetAsideCopy> copies =
        SetAsideCopy.allIn(log).stream()
            .filter(copy -> copy.name().equals("north") && !copy.isDuplicate())
            .toList();
    assertThat(copies).extracting(SetAsideCopy::cause).containsExactly(cause);
    Salvage.Result salvaged = Salvage.of(copies.get(0), log, APPS).orElseThrow();
    assertThat(salvaged.isWhole()).isTrue();
    var records = new ArrayList<byte[]>();
    BackupManifest manifest =
        SalvagedBoard.backUp(
            salvaged,
            log,
            record -> {
              records.add(record);
              return records.size() - 1;
            });
    RestoreImage image =
        new BackupArchive(manifest, records::get, APPS).imageOf(manifest.boards().get(0));
    assertThat(image.seq()).isEqualTo(seq);
    assertThat(image.hash()).isEqualTo(hash);
  }
}
