package tessera.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.NOT_POSSIBLE;
import static tessera.api.Answer.Invalid.Reason.NO_SUCH_BOARD;
import static tessera.api.Answer.Invalid.Reason.READ_ONLY;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.group.api.SetAsideCopy;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.OfflineLog;
import tessera.sim.world.SimulatedDisk;

/**
 * Tests that the edits which a board has lost stay readable, through any server, until an operator
 * deletes them. The board is on D, E and F, and goes on from F.
 */
class KeptCopyTest extends TwoSidesScenario {
  private static final byte[] NO_OPS = "[]".getBytes(UTF_8);

  @SuppressWarnings("NullAway.Init")
  private SimulatedBoard board;

  @Test
  void aReplicaIsNotSetAsideWhileItImportsItsHistory() {
    makeBoard();
    confirmWithoutF("lost1");
    acceptLossOfTwo();
    fleet.restart(D);
    board.on(D).replica().setImporting(true);

    fleet.runFor(AGES);
    assertThat(fleet.server(D).metric("set_aside_copies")).isZero();

    board.on(D).replica().setImporting(false);
    await(() -> fleet.server(D).metric("set_aside_copies") > 0);
  }

  @Test
  void everyServerListsAndReadsACopyEvenIfItKnowsOnlyItsOwnBoards() {
    var fewKeepers = new FleetSettings(REPLACE_AFTER.toNanos(), CALM.toNanos(), 3);
    makeBoard(FleetLayout.of(9).with(fewKeepers), "north");
    Report.KeptCopy copy = loseAndReturn("lost1", "lost2");

    assertThat(copy.board()).matches("recovered-[0-9]+\\.north");
    assertThat(List.of(copy.original(), copy.server(), copy.app(), requireNonNull(copy.seq())))
        .isEqualTo(List.of("north", D, "berth-plan", 3L));
    for (ServerId via : fleet.serverIds().stream().filter(id -> !id.equals(E)).toList()) {
      assertThat(status(via).keptCopies()).containsExactly(copy);
      assertThat(((Report.Boards) ask(new Command.ListBoards(), via)).boards())
          .contains(copy.asEntry());
      assertThat(stateOf(copy.board(), via)).contains("first", "lost1", "lost2");
      assertThat(ask(new Request.Read(copy.board(), OptionalLong.of(3)), via))
          .isInstanceOfSatisfying(
              Answer.Found.class, it -> assertThat(it.snapshot().board()).isEqualTo(copy.board()));
      assertThat(historyOf(copy, 1, via)).extracting(Event.Edit::seq).containsExactly(2L, 3L);
    }
    assertTurnedDown(new Request.Read(copy.board(), OptionalLong.of(4)), A, NOT_POSSIBLE, "seq 3");
  }

  @Test
  void aCopyKeepsItsNameOverARestartAndIsReadWithoutAnyOtherServer() {
    makeBoard();
    Report.KeptCopy copy = loseAndReturn("lost");

    fleet.crash(A, B, C, F);
    fleet.restart(D);

    assertThat(stateOf(copy.board(), D)).contains("lost");
    assertThat(historyOf(copy, 0, D)).hasSize(2);
  }

  @Test
  void aCopyIsListedAndReadThroughOthersWhileTheDirectoryHasNoMajority() {
    makeBoard();
    Report.KeptCopy copy = loseAndReturn("lost");

    fleet.crash(B, C);
    fleet.runFor(NOTICED);

    assertThat(status(A).keptCopies()).containsExactly(copy);
    assertThat(stateOf(copy.board(), A)).contains("lost");
  }

  @Test
  void aRemovedServerThatReturnsListsAndShowsItsCopy() {
    makeBoard();
    confirmWithoutF("lost");
    acceptLossOfTwo();
    await(() -> ask(new Command.Remove(D), A) instanceof Report);
    await(() -> status(A).servers().size() == 5);

    returnAndAwaitCopy(D);

    assertConfirmedEditsAreKept(A);
    assertThat(((Report.Boards) ask(new Command.ListBoards(), A)).boards())
        .contains(status(A).keptCopies().get(0).asEntry());
  }

  @Test
  void aCopyWhoseServerIsDownIsRefusedAndNotDenied() {
    makeBoard();
    leaveNoRoomBeside(D, true);
    Report.KeptCopy copy = loseAndReturn("lost");

    fleet.crash(D);
    fleet.runFor(NOTICED);

    assertThat(ask(read(copy), A)).isInstanceOf(Answer.Refused.class);
    assertThat(ask(new Command.Delete(copy.board()), A)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aCopyCanOnlyBeReadOrDeleted() {
    makeBoard();
    String name = loseAndReturn("lost").board();
    var part = new Request.Part(name, NO_OPS);
    var north = new Request.Part("north", NO_OPS);
    long now = fleet.server(A).wallMillis();

    for (ServerId via : List.of(A, D)) {
      for (Request request :
          List.of(
              new Request.Edit("s", "other", 1, now, 0, List.of(part)),
              new Request.Edit("s", "other", 2, now, 0, List.of(north, part)),
              new Request.ReadCut(List.of("north", name)),
              new Request.CreateBoard(name, "berth-plan", 3, "", List.of(), "{}".getBytes(UTF_8)),
              new Command.Resize(name, 5),
              new Command.Describe(name))) {
        assertTurnedDown(request, via, READ_ONLY, "kept copy");
      }
    }
  }

  @Test
  void aDeletedCopyStaysDeletedAndCanBeSalvagedForAWeek() {
    makeBoard();
    Report.KeptCopy copy = loseAndReturn("lost");

    order(new Command.Delete(copy.board()), A);
    fleet.restart(D);
    fleet.runFor(NOTICED);

    assertThat(status(A).keptCopies()).isEmpty();
    assertThat(fleet.server(D).metric("set_aside_lost_copies")).isZero();
    assertTurnedDown(read(copy), A, NO_SUCH_BOARD, copy.board());
    order(new Command.Delete(copy.board()), A);
    assertExpiresAfterAWeek(SetAsideCopy.Cause.DELETED);
  }

  @Test
  void aCopyWithNothingThatItsBoardLacksIsNotReportedAndExpires() {
    makeBoard();
    acceptLossOfTwo();
    add("later", F);

    returnAndAwaitCopy(D);

    assertThat(status(A).keptCopies()).isEmpty();
    assertThat(fleet.server(D).metric("set_aside_lost_copies")).isZero();
    assertExpiresAfterAWeek(SetAsideCopy.Cause.REDUNDANT);
  }

  /** Both edits leave the state as it was, which stands for two states whose hashes collide. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyIsReleasedOnlyIfItsBoardHasTheVeryBytesOfItsEdits(boolean areSame) {
    makeBoard();
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    bookAndCancel("lost", D);
    fleet.crash(D, E);
    fleet.network().heal();
    acceptLossOfTwo();
    bookAndCancel(areSame ? "lost" : "other", F);

    returnAndAwaitCopy(D);
    fleet.runFor(AGES);

    assertThat(status(A).keptCopies()).hasSize(areSame ? 0 : 1);
  }

  private void bookAndCancel(String call, ServerId via) {
    String ops = "[" + Ops.book(call, "B1", 0, 5) + "," + Ops.cancel(call) + "]";
    var parts = List.of(new Request.Part("north", ops.getBytes(UTF_8)));
    var edit = new Request.Edit("s", "twin", 1, fleet.server(via).wallMillis(), 0, parts);
    assertThat(ask(edit, via)).isInstanceOf(Answer.Confirmed.class);
  }

  /** After its restart, F has logged the last edit but not applied it, and so renumbers it. */
  @Test
  void aCopyWhoseLastEditWasRenumberedIsNotReported() {
    makeBoard();
    add("last", D);
    fleet.runFor(Duration.ofMillis(200));
    fleet.crash(D, E);
    fleet.restart(F);
    acceptLossOfTwo();
    assertThat(historyOf("north", 1, A)).allMatch(edit -> edit.seq() > 2).hasSize(1);

    returnAndAwaitCopy(D);

    assertThat(status(A).keptCopies()).isEmpty();
    assertConfirmedEditsAreKept(A);
  }

  /** F has a replica set aside in order to refill it, and dies before that is done. */
  @Test
  void aCopyIsKeptWhileOnlyASoleSurvivorHasItsEdits() {
    makeBoard();
    addMegabyte();
    Stream.of(berths(64)).forEach(berth -> add(berth, D));
    fleet.runFor(NOTICED);
    Stream.of(A, B, C, D, E).forEach(server -> fleet.network().narrow(server, 50_000));
    fleet.crash(D, E);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);

    fleet.restart(D, E);
    await(() -> setAsideOn(D) + setAsideOn(E) > 0);
    ServerId invited = setAsideOn(D) > 0 ? D : E;
    fleet.runFor(NOTICED.multipliedBy(2));
    assertThat(board.roster()).containsExactly(F);
    fleet.crash(F, invited.equals(D) ? E : D);
    fleet.network().heal();
    fleet.runFor(AGES);

    assertThat(keptStatesOf("north", A)).singleElement().asString().contains("lost63");
  }

  /** E has missed an edit that D and F have, and returns only when F's era is lost too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRedundantCopyIsKeptAgainIfItsBoardGoesBackBehindIt(boolean restarts) {
    List<ServerId> successors = releaseCopyOfDThatIsAheadOfE();

    fleet.crash(successors.toArray(ServerId[]::new));
    fleet.restart(restarts ? new ServerId[] {D, E} : new ServerId[] {E});
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(successors, "north", true), E);
    fleet.runFor(AGES);

    assertThat(stateOf("north", E)).doesNotContain("second");
    assertConfirmedEditsAreKept(E);
    fleet.lapse(Duration.ofDays(8).toNanos());
    fleet.runFor(AGES);
    assertConfirmedEditsAreKept(E);
  }

  @Test
  void aRedundantCopyIsKeptAgainIfItsBoardIsWrittenOff() {
    List<ServerId> successors = releaseCopyOfDThatIsAheadOfE();

    fleet.crash(successors.toArray(ServerId[]::new));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(successors, "north", true), D);
    fleet.runFor(AGES);

    assertThat(keptStatesOf("north", D)).singleElement().asString().contains("second");
  }

  @Test
  void aRedundantCopyIsReleasedAgainIfALaterLossKeepsItsEdits() {
    List<ServerId> lost =
        releaseCopyOfDThatIsAheadOfE().stream().filter(id -> !id.equals(F)).toList();

    fleet.crash(lost.toArray(ServerId[]::new));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(lost, "north", true), D);
    fleet.runFor(AGES);

    assertThat(status(D).keptCopies()).isEmpty();
    assertThat(SetAsideCopy.allIn(OfflineLog.of(fleet.server(D))))
        .extracting(SetAsideCopy::coveringEra)
        .containsExactly(2);
  }

  @Test
  void aCopyIsKeptIfAnotherEditHasGivenItsBoardTheSameState() {
    makeBoard();
    confirmWithoutF("same");
    acceptLossOfTwo();
    add("same", F);

    returnAndAwaitCopy(D);

    assertThat(status(A).keptCopies()).extracting(Report.KeptCopy::server).containsExactly(D);
  }

  /** E has the same edits as D, but is no proof that the board has them. */
  @Test
  void twoCopiesWithTheSameLostEditsAreBothKept() {
    makeBoard();
    confirmWithoutF("lost");
    acceptLossOfTwo();
    add("chosen", F);

    returnAndAwaitCopy(D, E);

    assertThat(status(A).keptCopies()).extracting(Report.KeptCopy::server).containsExactly(D, E);
    assertThat(status(A).keptCopies()).extracting(Report.KeptCopy::board).doesNotHaveDuplicates();
  }

  @Test
  void theCopyOfABoardWithTheLongestNameHasAValidName() {
    String longest = "n".repeat(64);
    makeBoard(FleetLayout.of(6), longest);

    Report.KeptCopy copy = loseAndReturn("lost");

    assertThat(copy.board()).hasSize(64);
    assertThat(copy.original()).isEqualTo(longest);
    assertThat(stateOf(copy.board(), A)).contains("lost");
  }

  @Test
  void aLongHistoryIsPagedInOneReplay() {
    makeBoard();
    Report.KeptCopy copy = loseAndReturn(berths(450));
    long replays = fleet.server(D).metric("kept_copy_replays_total");

    assertThat(historyOf(copy, 0, A))
        .extracting(Event.Edit::seq)
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 451).boxed().toList());
    assertThat(fleet.server(D).metric("kept_copy_replays_total")).isEqualTo(replays + 1);
  }

  /** The other board's edits make the log divide the copy, and then move its parts. */
  @Test
  void aCopyIsReadWholeWhileTheLogMovesIt() {
    makeBoard(new FleetLayout(6, 3, true, FleetSettings.DEFAULT), "north");
    Report.KeptCopy copy = loseAndReturn(berths(200));
    String state = stateOf(copy.board(), A);
    long begin = requireNonNull(copy.historyAfter());
    long newest = fleet.server(D).disk().segments().stream().max(Long::compare).orElseThrow();

    keepEditing(fleet.createBoard("south", A, D, F), D);
    while (fleet.server(D).disk().segments().get(0) <= newest) {
      assertThat(historyOf(copy, begin, D)).hasSize((int) (201 - begin));
      assertThat(stateOf(copy.board(), D)).isEqualTo(state);
    }

    assertNoEditFailed();
    assertThat(state).contains("lost199");
    assertThat(begin).isZero();
    fleet.restart(D);
    fleet.runFor(Duration.ofSeconds(30));
    assertThat(historyOf(copy, 0, D)).hasSize(201);
    fleet.server(D).folder().disks().forEach(disk -> disk.archive().allow(0));
    fleet.runFor(Duration.ofSeconds(10));
    assertThat(historyOf(copy, 0, D)).hasSize(201);
    assertThat(SetAsideCopy.allIn(OfflineLog.of(fleet.server(D))).get(0).parts()).isPositive();
  }

  /** F's last edit was applied at the seq of a lost one, and was then renumbered. */
  @Test
  void theHistoryOfACopyHasTheNumbersThatItsEditsEndedWith() {
    makeBoard(FleetLayout.of(7), "north");
    add("last", D);
    fleet.runFor(Duration.ofMillis(200));
    fleet.crash(D, E);
    fleet.restart(F);
    acceptLossOfTwo();
    awaitRoster(board, 3, D, E);
    fleet.runFor(NOTICED);
    ServerId survivor = board.roster().stream().filter(id -> !id.equals(F)).toList().get(0);
    ServerId[] lost =
        board.roster().stream().filter(id -> !id.equals(survivor)).toArray(ServerId[]::new);
    fleet.network().partition(List.of(survivor));
    add("lost", F);
    List<Long> seqs = historyOf("north", 0, F).stream().map(Event.Edit::seq).toList();
    fleet.crash(lost);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(status(survivor).silent(), "north", true), survivor);

    returnAndAwaitCopy(F);

    assertThat(seqs).hasSize(3).doesNotContain(2L);
    assertThat(historyOf(status(survivor).keptCopies().get(0), 0, survivor))
        .extracting(Event.Edit::seq)
        .isEqualTo(seqs);
  }

  /** What can be read of it is all on the board, but the rest may not be. */
  @Test
  void aDamagedCopyIsKeptAndReadUpToTheDamage() {
    makeBoard();
    leaveNoRoomBeside(D, true);
    add("second", D);
    fleet.runFor(NOTICED);
    Report.KeptCopy copy = loseAndReturn("lost");
    SimulatedDisk disk = fleet.server(D).disk();
    String text = new String(disk.readNow(0, 0, disk.sizeOf(0)), ISO_8859_1);
    disk.flipBit(0, text.indexOf("\"lost\""));

    fleet.restart(D);
    fleet.runFor(AGES);

    assertThat(status(A).keptCopies()).extracting(Report.KeptCopy::board).contains(copy.board());
    assertThat(stateOf(copy.board(), A)).contains("second").doesNotContain("lost");
  }

  @Test
  void aFrozenReplicaIsReportedAndShowsItsEditsOnItsOwnServer() {
    makeBoard();
    confirmWithoutF("lost");
    giveDirectoryTo(F);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    fleet.crash(F);

    fleet.network().heal();
    await(() -> status(A).frozen().size() == 2);

    assertThat(status(A).frozen())
        .extracting(Report.Replica::server)
        .containsExactlyInAnyOrder(D, E);
    assertThat(ask(new Request.Read("north", OptionalLong.empty()), D))
        .isInstanceOf(Answer.Refused.class);
    assertThat(ask(new Request.Read("north", OptionalLong.of(2)), D))
        .isInstanceOfSatisfying(
            Answer.Found.class,
            it -> assertThat(new String(it.snapshot().stateJson(), UTF_8)).contains("lost"));
  }

  /** After its restart, D has not applied the last edit, and cannot tell that it was confirmed. */
  @Test
  void aFrozenReplicaThatHasRestartedIsReadFromItsLogUntilItIsSetAside() {
    makeBoard();
    confirmWithoutF("lost");
    acceptLossOfTwo();
    fleet.runFor(NOTICED);
    List<ServerId> successors = board.on(F).view().roster().servers();
    successors.forEach(server -> fleet.network().cut(D, server));
    ServerId via =
        Stream.of(A, B, C).filter(id -> !successors.contains(id)).findFirst().orElseThrow();
    fleet.restart(D);
    await(() -> !status(via).frozen().isEmpty());

    Report.KeptCopy frozen = status(via).keptCopies().get(0);
    assertThat(board.on(D).seq()).isOne();
    assertThat(frozen.setAsideAt()).isNull();
    assertConfirmedEditsAreKept(via);
    assertTurnedDown(new Command.Delete(frozen.board()), via, NOT_POSSIBLE, "frozen");
    fleet.restart(D);
    assertThat(historyOf(frozen, 0, D)).hasSize(2);

    fleet.network().heal();
    fleet.runFor(AGES);
    assertThat(status(via).frozen()).isEmpty();
    assertThat(status(via).keptCopies()).hasSize(1).noneMatch(copy -> copy.setAsideAt() == null);
    assertConfirmedEditsAreKept(via);
  }

  /** D cannot tell, after its restart, that the message which made the board was safe. */
  @Test
  void aReplicaThatDoesNotKnowItsNameIsListedUnderItsBoardAndReleased() {
    beginUnchecked(FleetLayout.of(6));
    board = fleet.createBoard("north", D, E, F);
    fleet.runFor(NOTICED);
    acceptLossOfTwo();
    awaitRoster(board, 3, D, E);
    List<ServerId> successors = board.roster();
    successors.forEach(server -> fleet.network().cut(D, server));
    fleet.restart(D);
    await(() -> !status(D).frozen().isEmpty());
    fleet.runFor(NOTICED);

    assertThat(status(D).frozen())
        .as("the name that D knows")
        .extracting(Report.Replica::board)
        .containsExactly("");
    assertThat(status(D).keptCopies())
        .extracting(Report.KeptCopy::original)
        .containsExactly("north");

    fleet.network().heal();
    fleet.runFor(AGES);
    assertThat(status(A).keptCopies()).isEmpty();
    assertThat(SetAsideCopy.allIn(OfflineLog.of(fleet.server(D))))
        .extracting(SetAsideCopy::name)
        .containsExactly("north");
  }

  /** The directory goes on from A, and D stays with the servers that were declared lost. */
  @Test
  void aFencedServerListsReadsAndDeletesItsCopy() {
    makeBoard();
    Report.KeptCopy copy = loseAndReturn("lost");
    fleet.crash(B, C);
    fleet.network().partition(List.of(D));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(B, C, D, E), ".directory", true), A);
    fleet.runFor(NOTICED);
    // A side of its own keeps D from joining by itself.
    order(new Command.AcceptLoss(status(D).silent(), ".directory", true), D);

    fleet.network().heal();
    await(() -> status(D).fenced().contains(D));

    assertThat(status(D).keptCopies()).extracting(Report.KeptCopy::board).contains(copy.board());
    assertThat(stateOf(copy.board(), D)).contains("lost");
    order(new Command.Delete(copy.board()), D);
    assertTurnedDown(read(copy), D, NO_SUCH_BOARD, copy.board());
  }

  private void makeBoard() {
    makeBoard(FleetLayout.of(6), "north");
  }

  private void makeBoard(FleetLayout layout, String name) {
    beginUnchecked(layout);
    board = fleet.createBoard(name, D, E, F);
    assertThat(addTo(name, "first", D)).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(NOTICED);
  }

  /** Returns the servers of the new era. D knows only its own boards, and is not among them. */
  private List<ServerId> releaseCopyOfDThatIsAheadOfE() {
    var fewKeepers = new FleetSettings(REPLACE_AFTER.toNanos(), CALM.toNanos(), 3);
    makeBoard(FleetLayout.of(9).with(fewKeepers), "north");
    fleet.crash(E);
    assertThat(add("second", D)).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(NOTICED);
    acceptLossOfTwo();
    awaitRoster(board, 3, D, E);
    returnAndAwaitCopy(D);
    assertThat(status(A).keptCopies()).isEmpty();
    assertThat(board.roster()).doesNotContain(D);
    return board.roster();
  }

  private void addMegabyte() {
    String call =
        "[{\"op\":\"book\",\"call\":{\"id\":\"c%d\",\"berth\":\"first\",\"start\":%d,\"end\":%d,"
            + "\"note\":\"%s\"}}]";
    for (int n = 1; n <= 250; n++) {
      byte[] ops = call.formatted(n, n, n + 1, "x".repeat(4_000)).getBytes(UTF_8);
      long now = fleet.server(D).wallMillis();
      var edit = new Request.Edit("s", "bulk", n, now, 0, List.of(new Request.Part("north", ops)));
      assertThat(ask(edit, D)).isInstanceOf(Answer.Confirmed.class);
    }
  }

  private long setAsideOn(ServerId server) {
    return fleet.server(server).metric("set_aside_copies");
  }

  private static String[] berths(int count) {
    return LongStream.range(0, count).mapToObj(i -> "lost" + i).toArray(String[]::new);
  }

  /** Loses these edits with D and E, and returns the copy that D keeps when it is back. */
  private Report.KeptCopy loseAndReturn(String... berths) {
    confirmWithoutF(berths);
    acceptLossOfTwo();
    returnAndAwaitCopy(D);
    List<Report.KeptCopy> copies = status(A).keptCopies();
    assertThat(copies).hasSize(1);
    return copies.get(0);
  }

  private void confirmWithoutF(String... berths) {
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    for (String berth : berths) {
      assertThat(addTo(board.name(), berth, D)).isInstanceOf(Answer.Confirmed.class);
    }
  }

  private void acceptLossOfTwo() {
    fleet.crash(D, E);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), board.name(), true), A);
  }

  private void returnAndAwaitCopy(ServerId... servers) {
    fleet.restart(servers);
    for (ServerId server : servers) {
      await(() -> fleet.server(server).metric("set_aside_copies") > 0);
    }
    fleet.runFor(AGES);
  }

  private void assertExpiresAfterAWeek(SetAsideCopy.Cause cause) {
    assertThat(SetAsideCopy.allIn(OfflineLog.of(fleet.server(D))))
        .extracting(SetAsideCopy::cause)
        .containsExactly(cause);
    fleet.restart(D);
    fleet.runFor(NOTICED);
    fleet.lapse(Duration.ofDays(7).toNanos());
    fleet.runFor(NOTICED);
    assertThat(fleet.server(D).metric("set_aside_copies")).isOne();
    fleet.lapse(Duration.ofHours(1).toNanos());
    fleet.runFor(NOTICED);
    assertThat(fleet.server(D).metric("set_aside_copies")).isZero();
  }

  private static Request read(Report.KeptCopy copy) {
    return new Request.Read(copy.board(), OptionalLong.empty());
  }

  private List<Event.Edit> historyOf(Report.KeptCopy copy, long after, ServerId via) {
    return historyOf(copy.board(), after, via);
  }

  private List<Event.Edit> historyOf(String name, long after, ServerId via) {
    var all = new ArrayList<Event.Edit>();
    for (long last = after; ; last = all.get(all.size() - 1).seq()) {
      Answer page = ask(new Request.History(name, last, 100), via);
      assertThat(page).isInstanceOf(Answer.Edits.class);
      if (!all.addAll(((Answer.Edits) page).events())) {
        return all;
      }
    }
  }
}
