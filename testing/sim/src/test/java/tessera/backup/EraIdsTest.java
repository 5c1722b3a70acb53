package tessera.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.Command;
import tessera.api.EraId;
import tessera.api.EraMark;
import tessera.api.Event;
import tessera.api.Request;
import tessera.base.ClusterId;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedConsumer;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;

/** A client that says in which era it has seen a {@code seq} never matches another era's edit. */
class EraIdsTest {
  private static final FleetLayout LAYOUT = FleetLayout.of(6);
  private static final OptionalLong KEEP_SEQS = OptionalLong.empty();

  private SimulatedFleet fleet = SimulatedFleet.unchecked(1, LAYOUT);
  private long lastN;
  private int restores;

  /** The version of call "old" on both boards. */
  private static final long SHARED_VERSION = 1;

  @BeforeEach
  void makeBoards() {
    for (String name : List.of("north", "south")) {
      var board = fleet.createBoard(name, D, E, F);
      fleet.runUntil(fleet.planner("ines").submit(board, Ops.book("old", "B1", 0, 1))::isConfirmed);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVersionFromAnotherRestoreOfTheSameFileDoesNotMatch(boolean keepsSeqs) {
    EraMark seen = reuseASeqOf("north", keepsSeqs);

    Answer answer = edit(part("north", seen, Ops.ifVersion(seen.seq(), Ops.cancel("new"))));

    assertChanged(answer);
    assertThat(new String(read("north").stateJson(), UTF_8)).contains("\"new\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFeedGoesOnThroughARestoreThatReusesItsSeqsAndABoardsName(boolean keepsSeqs) {
    var consumer = new SimulatedConsumer(BoardSelection.ALL);
    drain(consumer);
    fleet.runUntil(fleet.planner("ivo").submit(fleet.boards().get(1))::isConfirmed);
    BackupArchive archive = backUp();
    var behind = consumer.splitOff(BoardSelection.Part.WHOLE);
    confirm("north", null, Ops.book("lost", "B1", 2, 3));
    List.of("east", "west").forEach(this::create);
    confirm("east", null, Ops.book("lost", "B1", 2, 3));
    drain(consumer);

    long firstSeq = Restore.seqAt(fleet.server(A).wallMillis());
    restore(archive, keepsSeqs ? KEEP_SEQS : OptionalLong.of(firstSeq));
    create("east");
    for (String board : List.of("north", "east")) {
      confirm(board, null, Ops.book("new", "B1", 4, 5));
      confirm(board, null, Ops.book("newer", "B1", 5, 6));
    }

    for (SimulatedConsumer each : List.of(consumer, behind)) {
      drain(each);
      assertThat(each.boards()).containsExactly("east", "north", "south");
      each.boards().forEach(board -> assertThat(each.hashOf(board)).isEqualTo(read(board).hash()));
    }
  }

  private void create(String board) {
    byte[] init = "{\"berths\":[\"B1\"]}".getBytes(UTF_8);
    assertThat(ask(new Request.CreateBoard(board, "berth-plan", 3, "", List.of(), init)))
        .isInstanceOf(Answer.Created.class);
  }

  private void drain(SimulatedConsumer consumer) {
    CatalogAnswer.Page page;
    do {
      page = (CatalogAnswer.Page) ask(consumer.nextRequest(0));
      consumer.store(page);
    } while (!page.events().isEmpty());
    assertThat(page.unavailable()).isEmpty();
  }

  @Test
  void aBareVersionDoesMatch() {
    EraMark seen = reuseASeqOf("north", false);

    confirm("north", null, Ops.ifVersion(seen.seq(), Ops.cancel("new")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"north", "south"})
  void noBoardOfAMoveTakesSuchAVersion(String board) {
    EraMark seen = reuseASeqOf(board, false);
    String other = board.equals("north") ? "south" : "north";

    Answer answer =
        edit(
            part(board, seen, Ops.ifVersion(seen.seq(), Ops.cancel("new"))),
            part(other, null, Ops.book("moved", "B1", 8, 9)));

    assertChanged(answer);
    assertThat(new String(read(other).stateJson(), UTF_8)).doesNotContain("moved");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVersionFromTheSharedPastStillMatches(boolean keepsSeqs) {
    EraMark seen = reuseASeqOf("north", keepsSeqs);

    confirm("north", seen, Ops.ifVersion(SHARED_VERSION, Ops.cancel("old")));
  }

  @Test
  void aBackupKeepsTheErasOfItsBoards() {
    loseTheMajority();
    var booking = fleet.planner("ines").submit(fleet.boards().get(0), Ops.book("late", "B1", 6, 7));
    fleet.runUntil(booking::isConfirmed);

    EraMark seen = reuseASeqOf("north", true);

    confirm("north", seen, Ops.ifVersion(booking.seq(), Ops.cancel("late")));
  }

  @Test
  void aRejectionForAnotherErasVersionIsRemembered() {
    EraMark seen = reuseASeqOf("north", true);
    Request.Part part = part("north", seen, Ops.ifVersion(seen.seq(), Ops.cancel("new")));
    Answer first = edit(part);
    assertChanged(first);

    lastN--;

    assertThat(edit(part.seenAt(null))).isEqualTo(first);
  }

  @Test
  void aClientThatReadsAgainCanEditAgain() {
    EraMark seen = reuseASeqOf("north", false);

    confirm("north", markOf("north"), Ops.ifVersion(seen.seq(), Ops.cancel("new")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nobodyGoesOnFromAPlaceInAnotherEra(boolean keepsSeqs) {
    EraMark seen = reuseASeqOf("north", keepsSeqs);
    EraId present = read("north").era();

    assertThat(ask(new Request.EraCheck("north", seen.era(), seen.seq())))
        .isEqualTo(Answer.Invalid.OTHER_ERA);
    assertThat(ask(new Request.History("north", seen.seq(), 9, seen.era())))
        .isEqualTo(Answer.Invalid.OTHER_ERA);
    assertThat(ask(new Request.Read("north", OptionalLong.of(seen.seq() + 5), seen.era())))
        .isInstanceOfSatisfying(
            Answer.Found.class, found -> assertThat(found.snapshot().era()).isEqualTo(present));
    assertThat(ask(new Request.History("north", seen.seq(), 9, present)))
        .isEqualTo(new Answer.Edits(List.of()));
    assertThat(ask(new Request.EraCheck("north", seen.era(), SHARED_VERSION)))
        .isInstanceOf(Answer.Reached.class);
  }

  @Test
  void aWatcherThatSawOnlyTheSharedPastIsToldThatAnotherEraFollowsWithoutAJump() {
    EraMark seen = markOf("north");
    restore(backUp(), KEEP_SEQS);

    for (long after : List.of(0L, seen.seq())) {
      assertThat(ask(new Request.EraCheck("north", seen.era(), after)))
          .isEqualTo(Request.EraCheck.OTHER_ERA_FOLLOWS);
    }
    assertThat(ask(new Request.EraCheck("north", read("north").era(), seen.seq())))
        .isEqualTo(new Answer.Reached(seen.seq()));
    assertThat(ask(new Request.History("north", seen.seq(), 9, seen.era())))
        .isEqualTo(new Answer.Edits(List.of()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aServerThatSleptThroughALossRejectsNoEditOfTheNewEra(int index) {
    var servers = new ArrayList<>(List.of(D, E, F));
    ServerId sleeper = servers.remove(index);
    fleet.pause(sleeper);
    fleet.crash(servers.get(0));
    fleet.runFor(Duration.ofSeconds(10));
    fleet.ask(new Command.AcceptLoss(List.of(sleeper, servers.get(0)), "north", true), A);
    fleet.runFor(Duration.ofSeconds(10));
    long version = confirm("north", null, Ops.book("new", "B1", 2, 3));
    Request.Part part = part("north", markOf("north"), Ops.ifVersion(version, Ops.cancel("new")));
    var edit = new Request.Edit("s", "c", 1, fleet.server(A).wallMillis(), 0, List.of(part));
    assertThat(ask(edit)).isInstanceOf(Answer.Confirmed.class);
    var answers = new ArrayList<Answer>();

    fleet.network().partition(List.of(sleeper));
    fleet.resume(sleeper);
    var connection = fleet.server(sleeper).connect(() -> {});
    connection.orElseThrow().submitUnseen(edit, 5 * SECONDS, answers::add);
    fleet.runUntil(() -> !answers.isEmpty());

    assertThat(answers.get(0)).isNotInstanceOf(Answer.Rejected.class);
  }

  @Test
  void aLateCopyThatNamesItsEraIsNotAppliedAfterARestore() {
    Request.Edit rejected = restoreFromBeforeARejection();

    assertThat(ask(rejected.sentIn(EraId.FIRST)))
        .isEqualTo(Answer.Invalid.beforeEra(read("north").era()));
  }

  @Test
  void norIsOneThatHasOnlyItsTime() {
    Answer again = ask(restoreFromBeforeARejection());

    Violation.require(
        !(again instanceof Answer.Confirmed), "a rejected edit is applied nowhere", "%s", again);
  }

  @Test
  void newMembersKnowWhenTheBoardWasRestored() {
    Request.Edit rejected = restoreFromBeforeARejection();
    for (ServerId server : List.of(D, E, F)) {
      fleet.wipe(server);
      fleet.restart(server);
      fleet.runFor(Duration.ofSeconds(20));
    }
    fleet.restart(D, E, F);

    assertThat(ask(rejected)).isEqualTo(Answer.Invalid.BEFORE_LOSS);
  }

  @Test
  void anEditThatNamesThePresentEraIsJudgedWhateverItsTime() {
    Request.Edit old = restoreFromBeforeARejection();

    assertThat(ask(old.sentIn(read("north").era()))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void anEditFromJustBeforeARestoreIsAppliedOnlyOnceItsClientHasRenewedIt() {
    restore(backUp(), KEEP_SEQS);
    // The boards were opened a little over five seconds ago, so this is four before that.
    long atMillis = fleet.server(A).wallMillis() - 9_000;
    var parts = List.of(part("north", null, Ops.book("new", "B1", 2, 3)));

    assertThat(ask(new Request.Edit("s", "c", 1, atMillis, 0, parts)))
        .isEqualTo(Answer.Invalid.BEFORE_LOSS);
    assertThat(ask(new Request.Edit("s", "c", 1, atMillis + 9_000, 0, parts)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  @ExpectedToFail(value = "it has the bytes of a new edit", withExceptions = Violation.class)
  void aLateCopyWithoutATimeIsNotAppliedAfterARestore() {
    List<Request.Part> parts = restoreFromBeforeARejection().parts();
    long nowMillis = fleet.server(A).wallMillis();

    Answer again = ask(new Request.Edit("s", "c", 1, nowMillis, 0, parts).undated(true));

    Violation.require(
        !(again instanceof Answer.Confirmed), "a rejected edit is applied nowhere", "%s", again);
  }

  private Request.Edit restoreFromBeforeARejection() {
    BackupArchive archive = backUp();
    confirm("north", null, Ops.book("rival", "B1", 2, 3));
    Request.Part part = part("north", null, Ops.book("late", "B1", 2, 3));
    var edit = new Request.Edit("s", "c", 1, fleet.server(A).wallMillis(), 0, List.of(part));
    assertThat(ask(edit)).isInstanceOf(Answer.Rejected.class);
    restore(archive, OptionalLong.of(Restore.seqAt(fleet.server(A).wallMillis())));
    return edit;
  }

  @Test
  void aLossBeginsAnEraThatOutlivesRestartsAndReachesNewMembers() {
    loseTheMajority();
    EraId era = read("north").era();

    fleet.wipe(E, F);
    fleet.restart(E, F);
    fleet.runFor(Duration.ofSeconds(30));
    fleet.crash(D);

    assertThat(era).isNotEqualTo(EraId.FIRST);
    assertThat(read("north").era()).isEqualTo(era);
    assertThat(((Answer.Cut) ask(new Request.ReadCut(List.of("north", "south")))).boards())
        .noneMatch(board -> board.era().equals(EraId.FIRST));
  }

  @Test
  void aLossRejectsNoEditWhoseVersionsAreRight() {
    EraMark before = markOf("north");
    loseTheMajority();

    long own = confirm("north", before, Ops.ifVersion(SHARED_VERSION, Ops.move("old", "B1", 1, 2)));

    confirm("north", before, Ops.ifVersion(own, Ops.cancel("old")));
  }

  @Test
  void aClusterThatIsNotFinalizedTakesErasAndIssuesNone() {
    fleet = SimulatedFleet.ofFormat12(1, LAYOUT);
    fleet.createBoard("north", D, E, F);
    var first = new EraMark(EraId.FIRST, 0);

    assertThat(ask(new Request.EraCheck("north", EraId.FIRST.then(1, 2), 5)))
        .isInstanceOf(Answer.Reached.class);
    assertThat(edit(part("north", first, Ops.cancel("none"))))
        .isInstanceOfSatisfying(
            Answer.Rejected.class, no -> assertThat(no.reason()).isEqualTo("missing"));
  }

  /** Books two different calls "new" at one seq, and returns what the first one's client saw. */
  private EraMark reuseASeqOf(String board, boolean keepsSeqs) {
    BackupArchive archive = backUp();
    OptionalLong firstSeq =
        keepsSeqs ? KEEP_SEQS : OptionalLong.of(Restore.seqAt(fleet.server(A).wallMillis()));
    if (!keepsSeqs) {
      restore(archive, firstSeq);
    }
    confirm(board, null, Ops.book("new", "B1", 2, 3));
    EraMark seen = markOf(board);
    restore(archive, firstSeq);
    assertThat(confirm(board, null, Ops.book("new", "B1", 4, 5))).isEqualTo(seen.seq());
    return seen;
  }

  private void loseTheMajority() {
    fleet.crash(E, F);
    fleet.runFor(Duration.ofSeconds(10));
    fleet.ask(new Command.AcceptLoss(List.of(E, F), Command.ALL_BOARDS, true), A);
    fleet.runFor(Duration.ofSeconds(10));
  }

  private BackupArchive backUp() {
    var operator = new SimulatedOperator(fleet, 1);
    var taken = new ArrayList<BackupArchive>();
    operator.backUp(operator, 2, taken::add);
    fleet.runUntil(() -> !taken.isEmpty());
    return taken.get(0);
  }

  private void restore(BackupArchive archive, OptionalLong firstSeq) {
    int lineage = ClusterId.lineageOf(archive.manifest().cluster());
    Duration elapsed = Duration.ofNanos(fleet.world().nanos());
    fleet = SimulatedFleet.unchecked(100 + ++restores, LAYOUT);
    fleet.runFor(elapsed); // Every fleet's clocks begin at the same time, and must not go back.
    for (var step : Request.FoundCluster.Step.values()) {
      if (step == Request.FoundCluster.Step.END_RESTORE) {
        var done = new ArrayList<Restore.Summary>();
        new Restore(new SimulatedOperator(fleet, 1), archive, 1, firstSeq, 2, done::add).start();
        fleet.runUntil(() -> !done.isEmpty());
      }
      if (step != Request.FoundCluster.Step.INIT) {
        assertThat(ask(new Request.FoundCluster(step, lineage))).isInstanceOf(Answer.Created.class);
        fleet.runFor(Duration.ofSeconds(5));
      }
    }
  }

  private static void assertChanged(Answer answer) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Rejected.class, no -> assertThat(no.reason()).isEqualTo("changed"));
  }

  private EraMark markOf(String board) {
    Event.Snapshot now = read(board);
    return new EraMark(now.era(), now.seq());
  }

  private Event.Snapshot read(String board) {
    return ((Answer.Found) ask(new Request.Read(board, OptionalLong.empty()))).snapshot();
  }

  private long confirm(String board, @Nullable EraMark seen, String op) {
    Answer answer = edit(part(board, seen, op));
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return ((Answer.Confirmed) answer).seqs().getOrDefault(board, 0L);
  }

  private static Request.Part part(String board, @Nullable EraMark seen, String op) {
    return new Request.Part(board, ("[" + op + "]").getBytes(UTF_8)).seenAt(seen);
  }

  private Answer edit(Request.Part... parts) {
    fleet.expectRivalOrders(); // The simulator's own history knows only its planners' edits.
    long atMillis = fleet.server(A).wallMillis();
    return ask(new Request.Edit("s", "c" + restores, ++lastN, atMillis, 0, List.of(parts)));
  }

  /** Asks a server without the boards, so that every request and answer crosses the network. */
  private Answer ask(Request request) {
    var answers = new ArrayList<Answer>();
    do {
      int asked = answers.size();
      fleet.runFor(Duration.ofMillis(100));
      var connection = fleet.server(List.of(A, B, C).get(asked % 3)).connect(() -> {});
      connection.orElseThrow().submitUnseen(request, 5 * SECONDS, answers::add);
      fleet.runUntil(() -> answers.size() > asked);
    } while (answers.size() < 100 && answers.get(answers.size() - 1) instanceof Answer.Refused);
    return answers.get(answers.size() - 1);
  }
}
