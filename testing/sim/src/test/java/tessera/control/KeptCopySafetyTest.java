package tessera.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BoardSpec;
import tessera.api.Command;
import tessera.api.KeptCopyName;
import tessera.api.RecoveredName;
import tessera.api.Report;
import tessera.api.Request;
import tessera.backup.Backup;
import tessera.backup.BackupArchive;
import tessera.backup.BackupManifest;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedOperator;

/** Tests that a kept copy is in backups, stays listed, and keeps history that its board lacks. */
final class KeptCopySafetyTest extends TwoDirectoriesScenario {
  @Test
  void aCopyIsBackedUpAndRestoredAsABoard() {
    Report.KeptCopy copy = keepCopyOnD();
    BackupArchive backup = BackupOfFleet.take(fleet);

    beginUnchecked(FleetLayout.of(3));
    BackupOfFleet.restore(backup, fleet);

    assertThat(stateOf(RecoveredName.restored(copy.board()), A)).contains("unseen");
    assertThat(stateVia(A)).doesNotContain("unseen");
  }

  @Test
  void aCopyStaysListedAndHoldsUpBackupsWhileItsServerIsDown() {
    Report.KeptCopy copy = keepCopyOnD();

    fleet.crash(D);
    List<BackupArchive> taken = BackupOfFleet.begin(fleet);
    fleet.runFor(AGES);

    assertThat(status(A).keptCopies()).containsExactly(copy);
    assertThat(taken).isEmpty();
    fleet.restart(D);
    fleet.runUntil(() -> !taken.isEmpty());
    assertThat(taken.get(0).manifest().boards()).hasSize(2);
  }

  @Test
  void aCopyIsNotListedOnceItsServerHasRunWithoutIt() {
    keepCopyOnD();

    fleet.wipe(D);
    fleet.restart(D);
    fleet.runFor(AGES);
    fleet.crash(D);

    assertThat(status(A).keptCopies()).isEmpty();
  }

  @Test
  void aCopyIsKeptIfItsBoardHasItsStateButNotItsHistory() {
    SimulatedBoard north = beginWithLongHistory();
    fleet.wipe(F);
    fleet.network().narrow(F, 20_000);
    fleet.restart(F);
    fleet.runUntil(() -> north.isOn(F) && north.on(F).status() == Group.Status.MEMBER);
    confirm("last", F);
    goOnWithF();

    fleet.restart(D, E);
    fleet.runFor(AGES.multipliedBy(4));

    assertThat(
            Stream.concat(
                Stream.of("north"), status(A).keptCopies().stream().map(Report.KeptCopy::board)))
        .anyMatch(this::hasLongHistory);
  }

  @Test
  void aRedundantCopyThatIsKeptAgainStillHasItsHistory() {
    SimulatedBoard north = beginWithLongHistory();
    goOnWithF();
    awaitRoster(north, 3, D, E);
    List<ServerId> survivors = north.roster();
    fleet.restart(D);
    fleet.runFor(AGES);
    assertThat(status(A).keptCopies()).isEmpty();
    fleet.restart(D);

    survivors.forEach(fleet::crash);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(survivors, "north", true), A);
    fleet.runFor(AGES);

    assertThat(status(A).keptCopies()).anyMatch(copy -> hasLongHistory(copy.board()));
  }

  @Test
  void aCopyOutlivesTheDiskOfItsDrainedServer() {
    beginUnchecked(FleetLayout.of(6));
    makeCopyOnD();
    order(new Command.Drain(D), A);
    fleet.runFor(AGES.multipliedBy(2));
    assertConfirmedEditsAreKept(A);

    fleet.wipe(D);
    fleet.restart(D);
    fleet.runFor(AGES);

    List<String> kept = keptStatesOf("north", A);
    Violation.require(
        kept.stream().anyMatch(it -> it.contains("unseen")), "a confirmed edit stays", "%s", kept);
  }

  @Test
  void aDeletedCopyIsNotListedThoughItsServerFailsAtOnce() {
    order(new Command.Delete(keepCopyOnD().board()), A);

    fleet.crash(D);
    fleet.runFor(AGES);

    assertThat(status(A).keptCopies()).isEmpty();
  }

  @Test
  void theCopyOfARemovedServerStaysListedWhileItIsDownUntilItIsDeleted() {
    Report.KeptCopy copy = keepCopyOnD();
    await(() -> ask(new Command.Remove(D), A) instanceof Report);
    fleet.runFor(AGES);

    fleet.crash(D);
    fleet.runFor(AGES);

    assertThat(status(A).keptCopies()).containsExactly(copy);
    assertThat(BackupOfFleet.take(fleet).manifest().boards()).hasSize(1);
    order(new Command.Delete(copy.board()), A);
    fleet.runFor(NOTICED);
    assertThat(status(A).keptCopies()).isEmpty();
  }

  @Test
  void theCopyOfAServerThatIsOnlyDownCannotBeDeleted() {
    Report.KeptCopy copy = keepCopyOnD();
    fleet.crash(D);

    assertThat(ask(new Command.Delete(copy.board()), A)).isNotInstanceOf(Report.class);

    fleet.runFor(NOTICED);
    assertThat(status(A).keptCopies()).containsExactly(copy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFrozenReplicaStaysListedWhileItsServerIsDown(boolean hasRestartedFrozen) {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    confirm("before", D);
    fleet.crash(D, E);
    fleet.runFor(NOTICED);
    beginAsking(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    fleet.runUntil(
        () -> requireNonNull(fleet.server(A).directory().board("north")).roster().isDecreed());
    fleet.crash(F);
    fleet.restart(D);
    fleet.runFor(AGES);
    if (hasRestartedFrozen) {
      fleet.restart(D);
      fleet.runFor(AGES);
    }

    fleet.crash(D);
    fleet.runFor(AGES);

    assertThat(status(A).keptCopies()).singleElement().matches(it -> it.setAsideAt() == null);
  }

  @Test
  void moreCopiesThanOneReportHoldsStayListed() {
    beginUnchecked(FleetLayout.of(6));
    List<String> names = IntStream.range(0, 1_010).mapToObj(i -> "b" + i).toList();
    names.forEach(name -> fleet.createBoard(name, D, E, F));
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    names.forEach(name -> await(() -> addTo(name, "unseen", D) instanceof Answer.Confirmed));
    fleet.crash(D, E);
    fleet.network().heal();
    fleet.runFor(AGES);
    await(
        () ->
            ask(new Command.AcceptLoss(List.of(D, E), Command.ALL_BOARDS, true), A)
                instanceof Answer.Invalid);
    fleet.restart(D);
    fleet.runFor(AGES.multipliedBy(2));
    assertThat(status(A).keptCopies()).allMatch(copy -> copy.holders().size() >= 3);

    fleet.restart(D);
    for (int millis = 0; millis < 3_000; millis++) {
      fleet.runFor(Duration.ofMillis(1));
      assertThat(fleet.server(A).directory().keptCopiesRecordedOn(D)).isEqualTo(names.size());
    }
    fleet.crash(D);
    fleet.runFor(NOTICED);

    assertThat(status(A).keptCopies()).hasSameSizeAs(names);
  }

  @Test
  void aCopyStaysListedIfItsServerFailsJustAfterAStart() {
    Report.KeptCopy copy = keepCopyOnD();
    fleet.restart(D);
    fleet.runUntil(fleet.server(D)::isReady);

    fleet.crash(D);
    fleet.runFor(AGES);

    assertThat(status(A).keptCopies()).containsExactly(copy);
  }

  @Test
  void aCopyStaysListedIfItsServerFailsAsSoonAsItIsShown() {
    beginUnchecked(FleetLayout.of(6));
    loseAnEditOfD();
    fleet.restart(D);
    await(() -> !status(A).keptCopies().isEmpty());

    fleet.crash(D);
    fleet.runFor(AGES);

    assertThat(status(A).keptCopies()).hasSize(1);
  }

  /**
   * The copy is new to the backup's second list, which still has the name of its frozen replica.
   */
  @Test
  void aCopyThatIsRenamedDuringABackupIsInIt() {
    Report.KeptCopy copy = keepCopyOnD();
    String frozen = KeptCopyName.of(D, "frozen", "north");
    var former =
        new Answer.Listing.Entry(
            new BoardSpec(frozen, copy.app(), 3, "", List.of(), ""), List.of(D));
    var earlyLists =
        new ArrayDeque<List<Answer.Listing.Entry>>(List.of(List.of(), List.of(former)));
    var operator = new SimulatedOperator(fleet, 1);
    UnaryOperator<Answer> earlier =
        answer ->
            answer instanceof Answer.Listing it && !earlyLists.isEmpty()
                ? new Answer.Listing(
                    Stream.concat(it.boards().stream().limit(1), earlyLists.remove().stream())
                        .toList(),
                    it.servers(),
                    it.apps(),
                    it.cluster(),
                    false)
                : answer;
    var saved = new ArrayList<BackupManifest>();

    new Backup(
            (request, then) -> operator.ask(request, it -> then.accept(earlier.apply(it))),
            record -> 0,
            1)
        .start(saved::add);
    fleet.runUntil(() -> !saved.isEmpty());

    assertThat(saved.get(0).boards())
        .extracting(it -> it.spec().name())
        .containsExactly("north", RecoveredName.restored(copy.board()));
  }

  @Test
  void anOrphanIsNotSetAsideWhileItImportsItsHistory() {
    beginUnchecked(FleetLayout.of(6));
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    confirm("unseen", E);
    fleet.network().partition(List.of(D, E, F));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E, F), "north", true), A);
    order(new Command.Delete("north"), A);
    north.on(D).replica().setImporting(true);

    fleet.network().heal();
    fleet.runFor(AGES);
    assertThat(status(A).keptCopies()).extracting(Report.KeptCopy::server).containsExactly(E, F);

    north.on(D).replica().setImporting(false);
    fleet.runFor(AGES);
    assertThat(status(A).keptCopies()).extracting(Report.KeptCopy::server).containsExactly(D, E, F);
  }

  private SimulatedBoard beginWithLongHistory() {
    beginUnchecked(FleetLayout.of(9).withSmallSettings());
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    for (int i = 0; i < 40; i++) {
      fleet.runUntil(
          fleet
                  .planner("ines")
                  .settling()
                  .via(D)
                  .submit(north, Ops.book("c", "B1", 0, 5), Ops.annotate("c", 700), Ops.cancel("c"))
              ::isConfirmed);
    }
    fleet.runFor(NOTICED);
    return north;
  }

  private boolean hasLongHistory(String board) {
    return LongStream.range(0, 40)
        .allMatch(
            after ->
                ask(new Request.History(board, after, 1), A) instanceof Answer.Edits page
                    && !page.events().isEmpty());
  }

  /** No other server can take a duplicate of it. */
  private Report.KeptCopy keepCopyOnD() {
    beginUnchecked(FleetLayout.of(6));
    leaveNoRoomBeside(D, true);
    return makeCopyOnD();
  }

  private Report.KeptCopy makeCopyOnD() {
    loseAnEditOfD();
    fleet.restart(D);
    fleet.runFor(AGES);
    return status(A).keptCopies().get(0);
  }

  private void loseAnEditOfD() {
    fleet.createBoard("north", D, E, F);
    confirm("before", D);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    confirm("unseen", D);
    goOnWithF();
  }

  private void goOnWithF() {
    fleet.crash(D, E);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    fleet.runFor(AGES);
  }
}
