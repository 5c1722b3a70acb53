package tessera.control;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;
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
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.ActionLog;
import tessera.api.Answer;
import tessera.api.BoardMarks;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Labels, and deletion that can be undone. */
class UndeletionTest extends FleetScenario {
  private static final Answer DELETED = Answer.Invalid.deleted("north");

  @Test
  void aDeletedBoardShowsOnlyItsHistoryAndComesBackUnchanged() {
    begin(1, 7, 1);
    var board = fleet.createBoard("north", D, E, F);
    Submission earlier = fleet.planner("ines").via(D).submit(board, Ops.addBerth("B9"));
    fleet.runUntil(earlier::isConfirmed);
    label(Map.of("port", "rtm"));
    Event.Snapshot before = read(G);
    var watch = fleet.planner("wanda").via(G).watch(board);
    fleet.runUntil(watch::isUpToDate);

    setDeleted("north", true, B);

    for (ServerId via : fleet.serverIds()) {
      assertThat(ask(new Request.Read("north", OptionalLong.empty()), via)).isEqualTo(DELETED);
      assertThat(ask(new Request.ReadCut(List.of("north")), via)).isEqualTo(DELETED);
      assertThat(outcomeOf(fleet.planner("ivo").via(via).submit(board))).isEqualTo(DELETED);
      assertThat(ask(new Request.History("north", 0, 9), via)).isInstanceOf(Answer.Edits.class);
      assertThat(ask(earlier.request(), via)).isEqualTo(earlier.outcome());
      assertThat(ask(board.creation().request(), via))
          .isEqualTo(Answer.Invalid.existsDeleted("north"));
    }
    assertThat(watch.events()).last().isEqualTo(new Event.Ended("north"));
    assertThat(isNotedDeleted()).isTrue();

    setDeleted("north", false, G);

    Event.Snapshot after = read(A);
    assertThat(after.seq()).isEqualTo(before.seq());
    assertThat(after.hash()).isEqualTo(before.hash());
    assertThat(after.facts()).isEqualTo(before.facts());
    assertThat(requireNonNull(after.facts()).labels()).isEqualTo(Map.of("port", "rtm"));
    confirm(board, G);
  }

  /** The watch is first offered to F's replica, which still takes the board for deleted. */
  @Test
  void aWatchBeginsOnAReplicaThatHasYetToHearOfTheUndeletion() {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    setDeleted("north", true, D);
    fleet.runFor(Duration.ofSeconds(1));
    List.of(D, E).forEach(member -> fleet.network().hold(member, F));
    setDeleted("north", false, D);
    var watch = fleet.planner("wanda").via(F).withAttempts(1).watch(board);
    fleet.runFor(Duration.ofMillis(10));

    fleet.heal();

    fleet.runFor(Duration.ofSeconds(1));
    assertThat(watch.isUpToDate()).isTrue();
  }

  @Test
  void aMoveToOrFromADeletedBoardIsAppliedNowhere() {
    begin(1, 7);
    var east = fleet.createBoard("east", A, B, C);
    var north = fleet.createBoard("north", D, E, F);
    var south = fleet.createBoard("south", A, B, G);
    setDeleted("north", true, A);

    for (SimulatedBoard other : List.of(east, south)) {
      Submission move = fleet.planner("ines").via(G).submit(north.part(), other.part());
      assertThat(outcomeOf(move)).isEqualTo(DELETED);
      assertThat(other.seq()).isZero();
    }
    var ines = fleet.planner("ines").via(G);
    assertThat(outcomeOf(ines.submit(east.part(), north.part(), south.part()))).isEqualTo(DELETED);
    setDeleted("north", false, A);
    fleet.runUntil(ines.submit(east.part(), north.part(), south.part())::isConfirmed);
  }

  @Test
  void aDeletionIsAnsweredOnlyOnceTheMoveThatItHoldsHasEnded() {
    begin(1, 7);
    var east = fleet.createBoard("east", A, B, C);
    var north = fleet.createBoard("north", D, E, F);
    var south = fleet.createBoard("south", B, C, G);
    Submission move = fleet.planner("ines").via(A).submit(east.part(), north.part(), south.part());
    fleet.runUntil(() -> holdsOn(north) == 1);
    fleet.pause(A);

    setDeleted("north", true, D);

    assertThat(holdsOn(north)).isZero();
    long lastSeq = north.seq();
    fleet.resume(A);
    fleet.runUntil(move::isFinal);
    assertThat(north.seq()).isEqualTo(lastSeq).isEqualTo(east.seq());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8, 10, 14})
  void aDeletionThatAPausedServerHoldsDoesNotDeleteTheBoardAgain(int halfMillis) {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    beginAsking(new CatalogRequest.SetDeleted("north", true, false), D);
    fleet.runFor(Duration.ofNanos(500_000L * halfMillis + 400_000));
    fleet.pause(D);
    fleet.runFor(Duration.ofSeconds(6));
    setDeleted("north", true, E);
    setDeleted("north", false, E);

    fleet.resume(D);
    fleet.runFor(Duration.ofSeconds(6));

    confirm(board, D);
    assertThat(isNotedDeleted()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "nothing tells such a copy from a new request",
      withExceptions = AssertionError.class)
  void aDelayedCopyWithoutARevisionUndoesNothing() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);
    var deletion = new CatalogRequest.SetDeleted("north", true, false);
    ask(deletion, E);
    setDeleted("north", false, E);

    ask(deletion, D);

    assertThat(isNotedDeleted()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "both name the same revision, and the first to be ordered stands",
      withExceptions = Violation.class)
  void anAbandonedChangeDoesNotBeatOneThatIsUnderWay() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);
    var changes = new ArrayList<Request>();
    for (String port : List.of("abandoned", "wanted")) {
      var change = new CatalogRequest.Relabel("north", Map.of("port", port), List.of());
      var read =
          (CatalogAnswer.Revision)
              ask(new CatalogRequest.ReadRevision("north", change.settings()), D);
      changes.add(new CatalogRequest.Configure(read.number(), change));
    }

    ask(changes.get(0), D);
    var shown = (CatalogAnswer.Marks) ask(changes.get(1), D);

    Violation.require(
        shown.marks().labels().containsValue("wanted"), "the later change wins", "%s", shown);
  }

  @Test
  void aReplicaThatMissedTheUndeletionDoesNotCallTheBoardDeleted() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);
    setDeleted("north", true, F);
    fleet.isolate(F);
    setDeleted("north", false, D);

    assertThat(ask(new Request.Read("north", OptionalLong.of(0)), F))
        .isInstanceOf(Answer.Refused.class);
  }

  @Test
  void theMarksOutliveRestartsAndWipes() {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    label(Map.of("port", "rtm", "old", "yes"));
    ask(new CatalogRequest.Relabel("north", Map.of(), List.of("old")), A);
    setDeleted("north", true, A);

    for (ServerId member : List.of(D, E, F)) {
      fleet.wipe(member);
      fleet.restart(member);
      await(board::isCaughtUp);
      fleet.runFor(Duration.ofSeconds(2));
    }
    fleet.restart(D, E, F);
    await(board::isCaughtUp);

    assertThat(ask(new Request.Read("north", OptionalLong.empty()), D)).isEqualTo(DELETED);
    setDeleted("north", false, A);
    assertThat(requireNonNull(read(D).facts()).labels()).isEqualTo(Map.of("port", "rtm"));
  }

  @Test
  void labelsThatAreSetAtOnceAreAllKeptUpToTheLimit() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);

    List<Submission> changes =
        IntStream.rangeClosed(0, BoardMarks.MAX_LABELS)
            .mapToObj(
                i ->
                    beginAsking(
                        new CatalogRequest.Relabel("north", Map.of("l" + i, "v"), List.of()),
                        fleet.serverIds().get(i % 7)))
            .toList();
    fleet.runUntil(() -> changes.stream().allMatch(Submission::isAnswered));

    assertThat(changes).filteredOn(it -> it.lastAnswer() instanceof Answer.Invalid).hasSize(1);
    assertThat(requireNonNull(read(A).facts()).labels()).hasSize(BoardMarks.MAX_LABELS);
  }

  @Test
  void aDeletedBoardIsPurgedAfterItsRetentionOfRunningTimeAndNotByTheClocks() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);
    ask(new Request.Retention("north", 1), A);
    setDeleted("north", true, A);

    fleet.servers().forEach(server -> server.setClock(DAYS.toMillis(400)));
    letHoursPass(12);
    fleet.restart(D, E, F);
    letHoursPass(11);
    assertThat(replicasOn(D)).isOne();

    letHoursPass(5);
    assertThat(replicasOn(D) + replicasOn(E) + replicasOn(F)).isZero();
    setDeleted("north", true, G);
  }

  @Test
  void aBoardExpiresOnlyOnceTheAuditLogHasARecordOfIt() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);
    ask(new Request.Retention("north", 1), A);
    setDeleted("north", true, A);
    var full = new Answer.Refused(Answer.Refused.Reason.OVERLOADED, "no room", 1_000);
    useActionLog((action, target, ended, proceed) -> ended.accept(full));
    letHoursPass(28);
    assertThat(replicasOn(D)).isOne();

    var records = new ArrayList<String>();
    useActionLog(
        (action, target, ended, proceed) ->
            proceed.accept(answer -> records.add(action + " " + target + " " + answer)));
    letHoursPass(5);

    assertThat(replicasOn(D)).isZero();
    assertThat(records).singleElement().asString().contains("expire north", "EXPIRED");
  }

  private void useActionLog(ActionLog log) {
    fleet.servers().forEach(server -> server.node(0).useActionLog(log));
  }

  @Test
  void aBoardThatIsDeletedAgainIsKeptForItsWholeRetentionAgain() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);
    ask(new Request.Retention("north", 1), A);
    setDeleted("north", true, A);
    letHoursPass(20);

    setDeleted("north", false, A);
    setDeleted("north", true, A);
    letHoursPass(20);

    setDeleted("north", false, A);
  }

  @Test
  void theDirectoryLearnsOfADeletionThatWasMadeWhileItWasDown() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);
    fleet.pause(A, B, C);

    setDeleted("north", true, D);
    fleet.crash(D);
    fleet.restart(A, B, C);

    await(this::isNotedDeleted);
  }

  @Test
  void nothingIsDeletedOrLabelledUntilTheUpgradeIsFinalized() {
    fleet = SimulatedFleet.ofFormat12(1, FleetLayout.of(3));
    fleet.foundCluster();
    var board = fleet.createBoard("north", A, B, C);

    assertTurnedDown(
        new CatalogRequest.SetDeleted("north", true, true),
        A,
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "upgrade finalize");

    confirm(board, A);
    assertThat(read(B).facts()).isNull();
  }

  private int holdsOn(SimulatedBoard board) {
    return board.on(D).replica().holds().size();
  }

  private void letHoursPass(int hours) {
    for (int i = 0; i < 4 * hours; i++) {
      fleet.lapse(MINUTES.toNanos(15));
      fleet.runFor(Duration.ofSeconds(3));
    }
  }

  private boolean isNotedDeleted() {
    return requireNonNull(fleet.server(A).directory().board("north")).isNotedDeleted();
  }

  private void label(Map<String, String> labels) {
    assertThat(ask(new CatalogRequest.Relabel("north", labels, List.of()), C))
        .isInstanceOf(CatalogAnswer.Marks.class);
  }

  private void setDeleted(String board, boolean isDeleted, ServerId via) {
    var order = new CatalogRequest.SetDeleted(board, isDeleted, false);
    assertThat(outcomeOf(fleet.planner("admin").via(via).send(order, via)))
        .isInstanceOf(Report.Accepted.class);
  }

  private Event.Snapshot read(ServerId via) {
    return ((Answer.Found) ask(new Request.Read("north", OptionalLong.empty()), via)).snapshot();
  }

  private Answer outcomeOf(Submission sent) {
    fleet.runUntil(sent::isFinal);
    return sent.outcome();
  }
}
