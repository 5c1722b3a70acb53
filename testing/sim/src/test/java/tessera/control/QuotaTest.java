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

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Quota;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/** Tests what a quota of bytes counts, and what it refuses. */
class QuotaTest extends FleetScenario {
  private static final long MAX_BYTES = 100_000;
  private static final Duration UNTIL_SUMMED = Duration.ofSeconds(10);

  @Test
  void aMoveIntoAFullBoardIsRefusedAsOverloaded() {
    beginWithQuota();
    var east = fleet.createBoard("east", A, B, C);
    var full = createFullBoard();

    Answer answer = answerTo(once().submit(east.part(), full.part(booking())));

    Violation.require(isOverloaded(answer), "a full quota refuses growth", "%s", answer);
  }

  @Test
  void soIsOneOfThreeBoards() {
    beginWithQuota();
    var east = fleet.createBoard("east", A, B, C);
    var west = fleet.createBoard("west", B, C, G);
    var full = createFullBoard();

    Answer answer = answerTo(once().submit(east.part(), full.part(booking()), west.part()));

    assertThat(answer).matches(QuotaTest::isOverloaded);
  }

  @Test
  void aFullBoardMayLoseABerth() {
    beginWithQuota();
    createFullBoard();

    Answer answer = editNorth("run", Ops.removeBerth("B4"));

    Violation.require(answer instanceof Answer.Confirmed, "a full board may shrink", "%s", answer);
  }

  @Test
  void retimingsByManyClientsLeaveRoomForABooking() {
    beginWithQuota();
    var north = fleet.createBoard("north", D, E, F);
    apply(north, Ops.book("c", "B1", 0, 5));
    for (int i = 0; i < 1_000; i++) {
      assertThat(editNorth("run" + i, retiming(6 + i))).isInstanceOf(Answer.Confirmed.class);
    }
    fleet.runFor(UNTIL_SUMMED);

    Answer answer = answerTo(once().submit(north, booking()));

    Violation.require(
        answer instanceof Answer.Confirmed, "a plan of one call has room", "%s", answer);
  }

  @Test
  void aFullQuotaAdmitsNoBoardWhileItsLargeBoardIsSilent() {
    beginWithQuota();
    createFullBoard();
    assertThat(answerTo(fleet.attemptBoard("north2", List.of(A, B, C)).creation()))
        .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.OVER_QUOTA);
    fleet.crash(E, F);
    fleet.runFor(UNTIL_SUMMED);

    Answer answer = answerTo(fleet.attemptBoard("north3", List.of(A, B, C)).creation());

    Violation.require(
        !(answer instanceof Answer.Created), "a full quota admits no board", "%s", answer);
  }

  @Test
  void aPurgeMakesRoomWhileAnEmptyBoardIsSilent() {
    beginWithQuota();
    var working = fleet.createBoard("north2", A, B, C);
    fleet.createBoard("north3", A, F, G);
    var full = createFullBoard();
    fleet.crash(F, G);
    fleet.runFor(UNTIL_SUMMED);
    fleet.runUntil(fleet.requestDeletion(full, A)::isFinal);
    await(full::isDeleted);
    fleet.runFor(UNTIL_SUMMED);

    Answer answer = answerTo(once().submit(working, booking()));

    Violation.require(answer instanceof Answer.Confirmed, "a purge makes room", "%s", answer);
  }

  @Test
  void aQuotaThatIsSetWhileABoardHasNoMajorityCountsThatBoard() {
    assertNoBoardIsAdmittedByAQuotaSetAfterACrashOf(E, F);
  }

  @Test
  @ExpectedToFail(value = "no running server knows its size", withExceptions = Violation.class)
  void soDoesOneThatIsSetWhileAllOfItsServersAreDown() {
    assertNoBoardIsAdmittedByAQuotaSetAfterACrashOf(D, E, F);
  }

  @Test
  void soDoesOneThatIsSetAfterItsLastServerHasRestarted() {
    beginWithoutQuota();
    createLargeBoard();
    fleet.runFor(UNTIL_SUMMED);
    fleet.crash(E, F);
    fleet.restart(D);
    assertNoBoardIsAdmittedByANewQuota();
  }

  private void assertNoBoardIsAdmittedByAQuotaSetAfterACrashOf(ServerId... down) {
    beginWithoutQuota();
    createLargeBoard();
    fleet.crash(down);
    assertNoBoardIsAdmittedByANewQuota();
  }

  private void assertNoBoardIsAdmittedByANewQuota() {
    fleet.runFor(UNTIL_SUMMED);
    useQuota();
    fleet.runFor(UNTIL_SUMMED);

    Answer answer = answerTo(fleet.attemptBoard("north3", List.of(A, B, C)).creation());

    Violation.require(
        !(answer instanceof Answer.Created), "a full quota admits no board", "%s", answer);
  }

  @Test
  @ExpectedToFail(value = "every new text counts as growth", withExceptions = Violation.class)
  void aFullBoardMayLoseANote() {
    beginWithQuota();
    createFullBoard();

    Answer answer = editNorth("run", Ops.annotate("c0", 1));

    Violation.require(answer instanceof Answer.Confirmed, "a full board may shrink", "%s", answer);
  }

  private void beginWithQuota() {
    beginWithoutQuota();
    useQuota();
  }

  private void beginWithoutQuota() {
    // The checkers know nothing of quotas.
    fleet = SimulatedFleet.unchecked(1, FleetLayout.of(7));
    fleet.foundCluster();
  }

  private void useQuota() {
    var quotas = List.of(new Quota("north*", Quota.UNLIMITED, MAX_BYTES, Quota.UNLIMITED));
    fleet.servers().stream()
        .filter(SimulatedServer::isUp)
        .forEach(it -> it.inNextTurn(0, () -> it.node(0).useQuotas(() -> quotas)));
  }

  /** Passes the quota with one edit, and returns once the servers refuse a further booking. */
  private SimulatedBoard createFullBoard() {
    var north = createLargeBoard();
    fleet.runFor(UNTIL_SUMMED);
    assertThat(answerTo(once().submit(north, booking()))).matches(QuotaTest::isOverloaded);
    return north;
  }

  private SimulatedBoard createLargeBoard() {
    var north = fleet.createBoard("north", D, E, F);
    apply(
        north,
        IntStream.range(0, 40)
            .mapToObj(i -> Ops.book("c" + i, "B1", i, i + 1) + "," + Ops.annotate("c" + i, 4_000))
            .toArray(String[]::new));
    return north;
  }

  private void apply(SimulatedBoard board, String... ops) {
    fleet.runUntil(fleet.planner("ines").via(D).submit(board, ops)::isConfirmed);
  }

  /** Sends the operation alone. A simulated planner would add a tag, which counts as growth. */
  private Answer editNorth(String client, String op) {
    var part = new Request.Part("north", ("[" + op + "]").getBytes(UTF_8));
    long atMillis = fleet.server(D).wallMillis();
    return ask(new Request.Edit("ines", client, 1, atMillis, 0, List.of(part)), D);
  }

  private SimulatedClient once() {
    return fleet.planner("omar").via(A).withAttempts(1);
  }

  private Answer answerTo(Submission sent) {
    fleet.runUntil(sent::isAnswered);
    return sent.lastAnswer();
  }

  private static String booking() {
    return Ops.book("aurora", "B2", 0, 5);
  }

  private static String retiming(int end) {
    return "{\"op\":\"amend\",\"id\":\"c\",\"set\":{\"end\":" + end + "}}";
  }

  private static boolean isOverloaded(Answer answer) {
    return answer instanceof Answer.Refused refused
        && refused.reason() == Answer.Refused.Reason.OVERLOADED;
  }
}
