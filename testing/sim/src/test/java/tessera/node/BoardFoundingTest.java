package tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

class BoardFoundingTest {
  private static final String INIT =
      "{\"berths\":[\"B1\",\"B2\",\"B3\",\"B4\"],\"cranes\":[\"C1\",\"C2\",\"C3\",\"C4\"]}";

  /** A, B and C hold the directory. */
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(6));

  BoardFoundingTest() {
    fleet.foundCluster();
  }

  @Test
  void ofEqualPutsAtOnceOneMakesTheBoard() {
    List<Submission> puts =
        Stream.of(A, D, E, E).map(server -> send(put("north", 3), server)).toList();
    fleet.runUntil(() -> puts.stream().allMatch(Submission::isAnswered));

    assertThat(puts)
        .map(Submission::lastAnswer)
        .containsOnlyOnce(new Answer.Created(true))
        .hasOnlyElementsOfType(Answer.Created.class);
    assertInvalid(ask(put("north", 5), F), Answer.Invalid.Reason.CONFLICT, "other settings");
  }

  @Test
  void aBoardThatCannotBeMadeIsInvalidAndTheAnswerSaysWhy() {
    var malformed = Answer.Invalid.Reason.MALFORMED;

    assertInvalid(ask(put("north", 7), D), malformed, "6 have joined");
    assertInvalid(ask(put("north", 3, A, B, new ServerId("Z")), D), malformed, "named Z");
    assertInvalid(ask(put("north", 3, A, B, B), D), malformed, "different servers");
    assertInvalid(
        ask(new Request.CreateBoard("north", "chess", 3, "", List.of(), INIT.getBytes(UTF_8)), D),
        malformed,
        "berth-plan");
    assertInvalid(
        ask(
            new Request.CreateBoard("north", "berth-plan", 3, "", List.of(), "[]".getBytes(UTF_8)),
            D),
        malformed,
        "init");
    assertInvalid(ask(read("north"), D), Answer.Invalid.Reason.NO_SUCH_BOARD, "north");
  }

  @Test
  void aBoardIsMadeWhileItsFirstServerIsDown() {
    fleet.crash(D);

    assertThat(ask(put("north", 3, D, E, F), A)).isEqualTo(new Answer.Created(true));

    fleet.restart(D);
    fleet.runUntil(fleet.server(D).service()::isReady);
    assertThat(fleet.server(D).service().replicas().next())
        .map(Service.ReplicaInfo::board)
        .containsExactly("north");
  }

  @Test
  void aFoundingWhoseFoundersRestartedIsGivenUpAndItsGroupDissolved() {
    fleet.pause(E, F);
    var board = fleet.requestBoard("north", 3, List.of(D, E, F));
    fleet.runUntil(() -> fleet.server(D).metric("replicas") == 1);

    fleet.wipe(E, F);
    fleet.restart(E, F);
    fleet.runUntil(board::isCreated);
    fleet.settle();

    assertThat(fleet.counts()).containsEntry("foundings_given_up_total", 1L);
    fleet.runUntil(
        () -> Stream.of(D, E, F).allMatch(server -> fleet.server(server).metric("replicas") == 1));
  }

  @Test
  void aFoundingThatMayYetBeGivenUpIsNotListedAsTheBoardsView() {
    // D must hear of the board from the directory, or it would have no name to list it by.
    fleet.network().hold(E, D);
    fleet.network().hold(F, D);
    var board = fleet.requestBoard("north", 3, List.of(D, E, F));
    fleet.runUntil(
        () -> fleet.server(D).metric("replicas") == 1 && fleet.server(E).metric("replicas") == 1);

    fleet.network().partition(List.of(D, E, F));
    fleet.network().repair(D, E);
    fleet.network().repair(D, F);
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(fleet.server(D).service().replicas().next())
        .singleElement()
        .returns(1L, Service.ReplicaInfo::view)
        .returns("catching_up", Service.ReplicaInfo::status);
    fleet.heal();
    fleet.runUntil(board::isCreated);
  }

  @Test
  void aServerThatCannotTellRefusesRatherThanSaysThereIsNoSuchBoard() {
    fleet.isolate(F);
    fleet.createBoard("north", A, B, C);
    assertThat(ask(read("north"), F)).isInstanceOf(Answer.Refused.class);

    fleet.wipe(F);
    fleet.restart(F);
    assertThat(ask(read("north"), F)).isInstanceOf(Answer.Refused.class);

    fleet.heal();
    fleet.runUntil(fleet.server(F).service()::isReady);
    assertThat(ask(read("north"), F)).isInstanceOf(Answer.Found.class);
  }

  @Test
  void aServerWhoseMirrorIsBehindCatchesUpBeforeItAnswers() {
    fleet.pause(F);
    fleet.createBoard("north", A, B, C);

    Submission read = send(read("north"), F);
    fleet.runFor(Duration.ofMillis(10));
    fleet.resume(F);
    fleet.runUntil(read::isAnswered);

    assertThat(read.lastAnswer()).isInstanceOf(Answer.Found.class);
  }

  @Test
  void aBoardComesBackFromATotalRestartWithoutTheDirectory() {
    var board = fleet.createBoard("north", D, E, F);
    fleet.runUntil(fleet.planner("ines").submit(board)::isConfirmed);
    fleet.runFor(Duration.ofSeconds(1));

    fleet.crash(A, B, C);
    fleet.restart(D, E, F);
    var edit = fleet.planner("ines").via(E).submit(board);
    fleet.runUntil(edit::isConfirmed);

    assertThat(edit.seq()).isEqualTo(2);
  }

  private Answer ask(Request request, ServerId server) {
    Submission submission = send(request, server);
    fleet.runUntil(submission::isAnswered);
    return submission.lastAnswer();
  }

  private Submission send(Request request, ServerId server) {
    return fleet
        .planner("admin")
        .withTimeout(Duration.ofSeconds(5))
        .withAttempts(1)
        .send(request, server);
  }

  private static Request put(String board, int replicas, ServerId... pinned) {
    return new Request.CreateBoard(
        board, "berth-plan", replicas, "", List.of(pinned), INIT.getBytes(UTF_8));
  }

  private static Request read(String board) {
    return new Request.Read(board, OptionalLong.empty());
  }

  private static void assertInvalid(Answer answer, Answer.Invalid.Reason reason, String words) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Invalid.class,
            invalid -> {
              assertThat(invalid.reason()).isEqualTo(reason);
              assertThat(invalid.message()).contains(words);
            });
  }

  @Test
  void aBoardWhoseNameWouldMarkItsGroupAsDisplacedTakesEdits() {
    var fleet = SimulatedFleet.withSeed(1);

    var board = fleet.createBoard("recovered-1.north", A, B, C);
    var edit = fleet.planner("ines").submit(board);

    fleet.runUntil(edit::isConfirmed);
  }
}
