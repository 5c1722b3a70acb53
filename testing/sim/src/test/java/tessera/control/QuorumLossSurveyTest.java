package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.NOT_POSSIBLE;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.liveness.Liveness.Verdict;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests that a server asks every other server what it has of a board before it accepts a loss. */
class QuorumLossSurveyTest extends FleetScenario {
  private static final Duration NOTICED = Duration.ofSeconds(3);

  @Test
  void aWorkingBoardIsNotGivenUpThroughAServerThatReachesOnlyOneOfItsReplicas() {
    begin(1, 6);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.network().cut(A, E);
    fleet.network().cut(A, F);
    fleet.runFor(NOTICED);

    assertThat(status(A).silent()).containsExactly(E, F);
    assertThat(status(A).troubles()).isEmpty();
    assertTurnedDown(loss("north", E, F), A, NOT_POSSIBLE, "has a majority");
    assertTurnedDown(loss("north", D, E, F), A, NOT_POSSIBLE, "has a majority");
    assertTurnedDown(loss(Command.ALL_BOARDS, D, E, F), A, NOT_POSSIBLE, "no board");
    confirm(board, D);
  }

  @Test
  void aWorkingBoardIsNotGivenUpThroughAServerThatReachesNoneOfItsReplicas() {
    begin(2, 6);
    var board = fleet.createBoard("north", D, E, F);
    List.of(D, E, F).forEach(server -> fleet.network().cut(A, server));
    fleet.runFor(NOTICED);

    assertThat(status(A).troubles()).isEmpty();
    assertTurnedDown(loss("north", D, E, F), A, NOT_POSSIBLE, "has a majority");
    confirm(board, D);
  }

  /** A server that is short of processor time can miss the survey, and then be heard again. */
  @Test
  void aBoardIsNotGivenUpIfOneOfItsServersIsFoundAliveTooLateToBeAsked() {
    SimulatedBoard board = beginWithBoard(6);
    fleet.network().delay(B, A, Duration.ofMillis(200).toNanos());
    var dryRun = new Command.AcceptLoss(List.of(D, E, F), "north", false);
    int lateReturns = 0;
    for (int millis = 1_500; millis <= 4_000; millis += 50) {
      fleet.network().partition(List.of(D, E, F));
      fleet.runFor(NOTICED);
      Submission order =
          fleet.planner("admin").withTimeout(Duration.ofSeconds(5)).withAttempts(1).send(dryRun, A);
      fleet.runFor(Duration.ofMillis(millis));
      if (!order.isAnswered()) {
        fleet.network().repair(A, D);
        fleet.runUntil(order::isAnswered);
        if (fleet.server(A).node(0).stack().liveness().verdict(D) == Verdict.ALIVE) {
          lateReturns++;
          assertRefused(order, board, "north");
        }
      }
      fleet.network().rejoin(List.of(D, E, F));
      fleet.runFor(NOTICED);
    }
    assertThat(lateReturns).isPositive();
  }

  /** Seed 2112858: the deletion waited in the asked server, and took effect after the heal. */
  @Test
  void aServerThatIsCutOffFromTheDirectoryDoesNotGiveUpABoardOnceItIsReconnected() {
    begin(4, 4);
    var board = fleet.createBoard("north", A, B, D);
    confirm(board, D);
    fleet.settle();
    List.of(A, B, D).forEach(server -> fleet.network().cut(C, server));
    fleet.runFor(Duration.ofMillis(300));

    assertTurnedDown(loss("north", A, B, D), C, NOT_POSSIBLE, "majority of the directory");
    List.of(A, B, D).forEach(server -> fleet.network().repair(C, server));
    fleet.runFor(NOTICED);

    confirm(board, D);
  }

  /** Seed 2103282. The first survey lasts until A suspects the board's servers. */
  @Test
  void aWorkingBoardIsNotGivenUpThroughAServerThatFindsItsRelaysOnlyInTheSecondSurvey() {
    SimulatedBoard board = beginWithBoard(6);
    cutFromA(B, C);
    fleet.runFor(NOTICED);
    status(A);

    cutFromA(D, E, F);
    Submission order = giveUpThroughA();
    List.of(B, C).forEach(server -> fleet.network().repair(A, server));

    assertRefused(order, board, "has a majority");
  }

  /** The first survey lasts until A suspects G. */
  @Test
  void aWorkingBoardIsNotGivenUpThroughAServerThatLosesItBetweenTheSurveys() {
    SimulatedBoard board = beginWithBoard(7);
    status(A);

    cutFromA(G);
    Submission order = giveUpThroughA();
    cutFromA(D, E, F);

    assertRefused(order, board, "has a majority");
  }

  @Test
  void aWorkingBoardIsNotGivenUpThroughAServerWhoseRelaysDoNotReportBack() {
    SimulatedBoard board = beginWithBoard(6);
    cutFromA(D, E, F);
    fleet.runFor(NOTICED);
    status(A);
    for (ServerId holder : List.of(D, E, F)) {
      List.of(B, C).forEach(relay -> fleet.network().delay(holder, relay, 100_000_000));
    }

    Submission order = giveUpThroughA();
    cutFromA(B, C);
    fleet.runUntil(order::isAnswered);
    fleet.heal();

    assertRefused(order, board, "only [B, C] can reach");
  }

  /** Seed 4060209. A has a copy, and reaches only a server that its mirror does not list. */
  @Test
  void aWorkingBoardIsNotGivenUpThroughAServerWhoseOnlyRelayJoinedAfterItWasCutOff() {
    begin(4, 4);
    var board = fleet.createBoard("north", A, B, D);
    confirm(board, D);
    fleet.settle();
    cutFromA(B, C, D);
    var newcomer = fleet.addServer();
    fleet.runUntil(() -> newcomer.isReady());
    fleet.runFor(NOTICED);

    assertTurnedDown(loss("north", B, C, D), A, NOT_POSSIBLE, "has a majority");
    confirm(board, D);
  }

  /** The directory's servers have only just gone, so A's own replica of it still seems to work. */
  @Test
  void anEraIsNotAskedForBehindAPartitionAndIssuedAfterTheHeal() {
    begin(4, 6);
    var board = fleet.createBoard("north", A, D, E);
    confirm(board, D);
    fleet.settle();
    cutFromA(D, E, F);
    List.of(B, C).forEach(seed -> List.of(D, E).forEach(id -> fleet.network().cut(seed, id)));
    fleet.runFor(NOTICED);
    long barriers = fleet.server(A).metric("directory_requests_total");

    Submission order = sendThroughA(loss("north", D, E));
    fleet.runUntil(() -> fleet.server(A).metric("directory_requests_total") > barriers);
    cutFromA(B, C);
    fleet.runUntil(order::isAnswered);
    fleet.heal();
    fleet.runFor(NOTICED);

    assertRefused(order, board, "majority of the directory");
    assertThat(board.epoch()).isZero();
  }

  @Test
  void aDryRunWithoutTheDirectorySaysWhatWouldBeDoneAndWhatMustComeFirst() {
    begin(4, 3);
    confirm(fleet.createBoard("north", A, B, C), A);
    fleet.settle();
    fleet.crash(B, C);
    fleet.runFor(NOTICED);

    var named = (Report.Rescue) ask(new Command.AcceptLoss(List.of(B, C), "north", false), A);
    var all =
        (Report.Rescue) ask(new Command.AcceptLoss(List.of(B, C), Command.ALL_BOARDS, false), A);

    assertThat(named.boards()).containsExactly("north");
    assertThat(named.warning()).contains("would be refused", "recover the directory first");
    assertThat(all.boards()).containsExactly(".directory", "north");
    assertThat(all.warning()).doesNotContain("refused");
    assertTurnedDown(loss("north", B, C), A, NOT_POSSIBLE, "recover the directory first");
  }

  @Test
  void aReplacementServerThatCannotRegisterYetDoesNotKeepASoleSurvivorFromGoingOn() {
    begin(4, 3);
    var board = fleet.createBoard("north", A, B, C);
    confirm(board, A);
    fleet.settle();
    fleet.crash(B, C);
    fleet.addServer();
    fleet.runFor(NOTICED);

    order(loss(Command.ALL_BOARDS, B, C), A);

    confirm(board, A);
  }

  @Test
  void aServerThatDiedBeforeItRegisteredDoesNotKeepASoleSurvivorFromGoingOn() {
    begin(4, 3);
    var board = fleet.createBoard("north", A, B, C);
    confirm(board, A);
    fleet.settle();
    fleet.crash(B, C);
    var newcomer = fleet.addServer();
    fleet.runFor(NOTICED);
    fleet.crash(newcomer.id());

    order(loss(Command.ALL_BOARDS, B, C), A);

    confirm(board, A);
  }

  @Test
  void serversThatAreLateAreNotSilent() {
    beginWithBoard(6);
    status(A);
    fleet.pause(B, C, D, E, F);

    Submission asked = sendThroughA(new Command.Status());
    fleet.runFor(Duration.ofMillis(1_500));
    fleet.heal();

    fleet.runUntil(asked::isAnswered);
    assertThat(((Report.Fleet) asked.lastAnswer()).silent()).isEmpty();
    assertThat(((Report.Fleet) asked.lastAnswer()).troubles()).isEmpty();
  }

  @Test
  void aWorkingBoardIsNotGivenUpJustAfterAPartitionHasHealed() {
    begin(7, 5);
    var board = fleet.createBoard("north", A, B, C, D, E);
    fleet.settle();
    cutFromA(B, C, D, E);
    fleet.restart(A, B, C, D, E);
    confirm(board, D);
    fleet.runFor(Duration.ofSeconds(30));
    assertThat(status(A).silent()).containsExactly(B, C, D, E);

    fleet.heal();

    assertRefused(sendThroughA(loss("north", B, C, D, E)), board, "has a majority");
  }

  @Test
  void aLossIsNotAcceptedInTooShortATimeToHearAnyone() {
    SimulatedBoard board = beginWithBoard(6);
    fleet.pause(D, E, F);
    Submission order =
        fleet
            .planner("admin")
            .withTimeout(Duration.ofMillis(200))
            .withAttempts(1)
            .send(loss("north", D, E, F), A);
    fleet.runFor(Duration.ofMillis(300));
    fleet.heal();

    assertRefused(order, board, "at least a second");
  }

  /** With one keeper, the board's servers have only excerpts. */
  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void aWorkingBoardThatIsGivenUpBehindAPartitionComesBackWithAllItsEdits(int keepers) {
    begin(8, 6, keepers);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.settle();
    fleet.network().partition(List.of(D, E, F));
    fleet.runFor(NOTICED);
    order(loss("north", D, E, F), A);
    confirm(board, D);
    long seq = board.seq();

    fleet.heal();
    fleet.runFor(Duration.ofSeconds(15));

    for (ServerId via : fleet.serverIds()) {
      assertThat(ask(new Request.Read("north", OptionalLong.empty()), via))
          .isInstanceOfSatisfying(
              Answer.Found.class, found -> assertThat(found.snapshot().seq()).isEqualTo(seq));
    }
    confirm(board, A);
    fleet.requestDeletion(board, A);
    await(() -> !board.isOn(D));
  }

  private Submission sendThroughA(Command command) {
    return beginAsking(command, A);
  }

  private SimulatedBoard beginWithBoard(int servers) {
    begin(6, servers);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.settle();
    return board;
  }

  private void cutFromA(ServerId... servers) {
    List.of(servers).forEach(server -> fleet.network().cut(A, server));
  }

  /** Returns once the servers that A reaches have had time to answer it. */
  private Submission giveUpThroughA() {
    Submission order =
        fleet
            .planner("admin")
            .withTimeout(Duration.ofSeconds(5))
            .withAttempts(1)
            .send(loss("north", D, E, F), A);
    fleet.runFor(Duration.ofMillis(40));
    return order;
  }

  private void assertRefused(Submission order, SimulatedBoard board, String words) {
    fleet.runUntil(order::isAnswered);
    assertThat(order.lastAnswer())
        .isInstanceOfSatisfying(
            Answer.Invalid.class, invalid -> assertThat(invalid.message()).contains(words));
    confirm(board, D);
  }

  @Test
  void aServerThatAnswersWithACopyIsNotLost() {
    begin(3, 6);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.settle(); // Until E has the new board on its disk, it would restart with no copy.
    fleet.crash(F);
    fleet.restart(E);
    fleet.runFor(NOTICED);

    assertTurnedDown(loss("north", E, F), A, NOT_POSSIBLE, "has a copy on E");
    assertTurnedDown(loss("north", D, E, F), A, NOT_POSSIBLE, "has a copy on D");

    order(loss("north", F), A);
    confirm(board, D);
  }

  /** Seed 80823. */
  @Test
  void aFormerMemberThatSleptIsNotPreferredToANewcomerThatStillThinksItWorks() {
    SimulatedBoard directory = replaceSleepingSeed();
    long seq = directory.on(newcomer()).seq();
    fleet.wipe(B, C);
    fleet.restart(A, B, C);

    await(() -> ask(loss(".directory", B, C), A) instanceof Report.Rescue);

    await(() -> directory.sequencer().isPresent());
    assertThat(directory.replicas()).anyMatch(replica -> replica.seq() >= seq);
    fleet.createBoard("south", D, E, F);
  }

  @Test
  void aFormerMemberThatSleptIsNotPreferredToANewcomerThatIsRebooting() {
    SimulatedBoard directory = replaceSleepingSeed();
    ServerId newcomer = newcomer();
    fleet.wipe(B, C);
    fleet.crash(D, E, F, G);
    fleet.restart(A);
    fleet.runFor(NOTICED);
    assertThat(directory.on(A).replica().group().roster().servers()).doesNotContain(newcomer);

    assertTurnedDown(loss(".directory", B, C), A, NOT_POSSIBLE, "also waits for [D, E, F, G]");

    fleet.restart(D, E, F, G);
    await(() -> ask(loss(".directory", B, C), A) instanceof Report.Rescue);
    fleet.runUntil(() -> directory.hasView(newcomer));
  }

  @Test
  void aSilentServerThatTheDirectoryKnowsToHaveNoCopyHoldsNothingUp() {
    begin(5, 7);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.wipe(E, F);
    fleet.crash(G);
    fleet.runFor(NOTICED);

    order(loss("north", E, F), A);

    confirm(board, D);
  }

  /** The directory moves off A while A is down, so A's disk still shows the first roster. */
  private SimulatedBoard replaceSleepingSeed() {
    begin(4, 7);
    SimulatedBoard directory = fleet.directory();
    fleet.runFor(Duration.ofSeconds(1));
    fleet.crash(A);
    fleet.runFor(NOTICED);
    order(new Command.Drain(A), B);
    awaitRoster(directory, 3, A);
    fleet.runFor(Duration.ofSeconds(1));
    return directory;
  }

  private ServerId newcomer() {
    return fleet.directory().roster().stream()
        .filter(server -> !List.of(B, C).contains(server))
        .findFirst()
        .orElseThrow();
  }

  private static Command loss(String board, ServerId... lost) {
    return new Command.AcceptLoss(List.of(lost), board, true);
  }
}
