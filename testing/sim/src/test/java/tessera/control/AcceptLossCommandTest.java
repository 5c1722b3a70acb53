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
import static tessera.sim.fleet.SimulatedFleet.H;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedFolder;

/** Tests how {@code accept-loss} has eras issued, and how it is repeated if one does not begin. */
class AcceptLossCommandTest extends TwoSidesScenario {
  @Test
  void oneCommandRecoversTheDirectoryAndAThousandBoards() {
    beginUnchecked(FleetLayout.of(3));
    List<SimulatedBoard> boards = makeBoards(1_000);
    fleet.runFor(NOTICED);
    fleet.crash(B, C);
    fleet.runFor(NOTICED);

    Report.Rescue done = accept(Command.ALL_BOARDS, B, C);

    assertThat(done.boards()).hasSize(1_001).startsWith(".directory");
    assertThat(boards).allMatch(board -> board.hasView(A) && eraOn(A, board) == 65);
    assertThat(status(A).troubles()).isEmpty();
  }

  @Test
  void theSameCommandRecoversABoardThatTheDirectoryHadForgottenAndSparesOneThatWorks() {
    beginUnchecked(FleetLayout.of(6));
    SimulatedBoard south = fleet.createBoard("south", A, D, E);
    fleet.runFor(NOTICED);
    fleet.crash(C);
    fleet.createBoard("north", A, B, D);
    confirmAdding("before", D);
    fleet.runFor(NOTICED);
    fleet.wipe(A, B);
    fleet.restart(C);
    fleet.runFor(NOTICED);

    var done = (Report.Rescue) ask(loss(Command.ALL_BOARDS, A, B), C);

    assertThat(done.boards()).containsExactly(".directory", "north");
    assertThat(stateVia(C)).contains("before");
    assertThat(addTo("south", "later", D)).isInstanceOf(Answer.Confirmed.class);
    assertThat(eraOn(D, south)).isZero();
  }

  @Test
  void aRepeatNamesNoServerIfTheChosenProcessHasRestarted() {
    issueAnEraThatDNeverBegins();
    fleet.restart(D);
    fleet.runFor(NOTICED);
    assertThat(status(A).troubles()).singleElement().matches(Report.Trouble::eraPending);

    assertThat(accept(Command.ALL_BOARDS).boards()).containsExactly("north");

    confirmAdding("after", D);
    assertThat(stateVia(A)).contains("before", "after");
    assertTurnedDown(loss("north"), A, NOT_POSSIBLE, "name the servers that are lost");
  }

  @Test
  void aRepeatGoesOnFromFrozenReplicasIfTheChosenServerIsGone() {
    issueAnEraThatDNeverBegins();
    fleet.restart(E, F);
    fleet.runFor(NOTICED);
    Report.Trouble trouble = status(A).troubles().get(0);
    assertThat(trouble.overruled()).containsExactly(E, F);
    assertThat(trouble.waitingFor()).containsExactly("D");
    assertThat(add("early", E)).isInstanceOf(Answer.Refused.class);
    assertTurnedDown(new Command.Vouch(E, "north", true), A, NOT_POSSIBLE, "gone on without");
    assertTurnedDown(loss("north"), A, NOT_POSSIBLE, "also waits for [D]");

    assertThat(accept("north", D).warning()).contains("It goes on with [E, F]");

    confirmAdding("after", E);
    fleet.restart(D);
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before", "missed", "after");
  }

  @Test
  void aRepeatTakesTheLongestLogEvenFromAServerThatWasDeclaredLost() {
    issueAnEraThatDNeverBegins();
    fleet.restart(D, F);
    fleet.runFor(NOTICED);

    accept("north");

    fleet.restart(E);
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before", "missed");
  }

  /** G's roster is of the third era, but its log is of the first. */
  @Test
  void aLogOfALaterEraIsPreferredToALaterRoster() {
    SimulatedBoard north = beginWithNorthOn(D, E, F, G, H);
    fleet.crash(E, F, G, H);
    fleet.runFor(NOTICED);
    goOnAloneWithD(north, E, F, G, H);
    fleet.restart(G, H);
    fleet.network().cut(G, H);
    fleet.runFor(NOTICED);
    assertThat(ask(loss("north", D, E, F), A)).isInstanceOf(Answer.Unknown.class);
    assertThat(eraOn(G, north)).isEqualTo(2);
    fleet.network().cut(D, G);
    fleet.network().cut(D, H);
    fleet.restart(D);
    fleet.runFor(NOTICED);
    fleet.crash(H);

    Submission repeat = beginAsking(loss("north", H), A);
    fleet.runUntil(() -> eraOn(D, north) == 3);
    fleet.network().heal();
    fleet.runUntil(repeat::isAnswered);

    assertThat(repeat.lastAnswer()).isInstanceOf(Report.Rescue.class);
    fleet.restart(E, F, H);
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before", "alone");
  }

  @Test
  void goingBackToFrozenCopiesIsWarnedOf() {
    SimulatedBoard north = beginWithNorthOn(D, E, F);
    fleet.crash(E, F);
    fleet.runFor(NOTICED);
    goOnAloneWithD(north, E, F);
    fleet.restart(E, F);
    fleet.runFor(NOTICED);
    assertThat(status(A).troubles())
        .containsExactly(
            new Report.Trouble(
                "north",
                "no_majority",
                List.of(D),
                List.of("D"),
                List.of(E, F),
                List.of(),
                false,
                List.of(D),
                null));
    assertTurnedDown(loss("north"), A, NOT_POSSIBLE, "name the servers that are lost");

    assertThat(accept("north", D).warning()).contains("Only frozen copies are left of north");

    fleet.restart(D);
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before");
  }

  @Test
  void aFrozenReplicaBringsBackABoardThatWasWrittenOff() {
    issueAnEraThatDNeverBegins();
    accept("north", D);
    assertThat(status(A).boards()).isZero();

    fleet.restart(F);
    await(() -> status(A).boards() == 1);
    accept("north", D);

    assertThat(stateVia(A)).contains("before", "missed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 60, 300, 1_000})
  void twoCommandsThatOverlapIssueOneEra(int gapMillis) {
    SimulatedBoard north = beginWithNorthOn(D, E, F);
    fleet.crash(E, F);
    fleet.runFor(NOTICED);

    Submission first = beginAsking(loss("north", E, F), A);
    fleet.runFor(Duration.ofMillis(gapMillis));
    Submission second = beginAsking(loss("north", E, F), B);
    fleet.runUntil(() -> first.isAnswered() && second.isAnswered());

    assertThat(Stream.of(first, second)).anyMatch(it -> it.lastAnswer() instanceof Report);
    confirmAdding("after", D);
    assertThat(eraOn(D, north)).isOne();
  }

  @Test
  void lostServersThatReachOnlyTheDirectoryFreeze() {
    beginWithNorthOn(D, E, F);
    giveDirectoryTo(D);
    accept("north", E, F, G, H);
    confirmAdding("working", E);
    fleet.network().partition(List.of(D));

    Stream.of(A, B, C).forEach(seed -> fleet.network().repair(seed, E));
    fleet.runFor(AGES);

    assertThat(add("late", F)).isInstanceOf(Answer.Refused.class);
    fleet.network().heal();
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before");
  }

  /** The board has moved off D, so E and F have no reason to ask any of its servers. */
  @Test
  void lostServersThatReachOnlyTheBoardsNewServersFreeze() {
    SimulatedBoard north = beginWithNorthOn(D, E, F);
    giveDirectoryTo(D, G, H);
    accept("north", E, F);
    order(new Command.Drain(D), A);
    await(() -> !north.isOn(D));
    ServerId sequencer =
        Stream.of(A, B, C, G, H)
            .filter(id -> north.isOn(id) && north.on(id).replica().group().isSequencer())
            .findAny()
            .orElseThrow();
    List<ServerId> members = north.on(sequencer).replica().group().roster().servers();
    Stream.of(A, B, C).forEach(id -> Stream.of(A, B, C).forEach(to -> fleet.network().cut(id, to)));
    confirmAdding("working", E);

    members.forEach(id -> Stream.of(E, F).forEach(lost -> fleet.network().repair(id, lost)));
    fleet.runFor(AGES);

    assertThat(Stream.of(E, F).filter(north::isOn))
        .allMatch(id -> north.on(id).replica().group().isFrozen());
    fleet.network().heal();
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before");
  }

  /** D lacks the last edit. It dies before its disk has anything of the era. */
  private void issueAnEraThatDNeverBegins() {
    beginWithNorthOn(D, E, F);
    fleet.network().cut(D, E);
    fleet.network().cut(D, F);
    fleet.runFor(NOTICED);
    confirmAdding("missed", E);
    fleet.runFor(NOTICED);
    fleet.crash(E, F);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    SimulatedFolder.Image synced = fleet.server(D).image();
    fleet.server(D).stallDisk(true);

    Answer answer = ask(loss("north", E, F), A);
    fleet.crash(D);
    fleet.server(D).stallDisk(false);
    fleet.server(D).restoreDisk(synced); // A crash may also keep the write that was under way.

    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Unknown.class, it -> assertThat(it.message()).contains("has not begun"));
  }

  /** D confirms an edit in an era that the directory knows to have begun, and dies alone in it. */
  private void goOnAloneWithD(SimulatedBoard north, ServerId... lost) {
    Submission order = beginAsking(loss("north", lost), A);
    fleet.runUntil(() -> order.isAnswered() || north.replicas().size() > 1);
    fleet.network().partition(List.of(D));
    fleet.runUntil(order::isAnswered);
    confirmAdding("alone", D);
    fleet.crash(D);
    fleet.network().heal();
  }

  private SimulatedBoard beginWithNorthOn(ServerId... roster) {
    beginUnchecked(FleetLayout.of(8));
    SimulatedBoard north = fleet.createBoard("north", roster);
    confirmAdding("before", D);
    fleet.runFor(NOTICED);
    return north;
  }

  private static int eraOn(ServerId server, SimulatedBoard board) {
    return board.on(server).replica().group().roster().era();
  }

  private void confirmAdding(String berth, ServerId via) {
    assertThat(add(berth, via)).isInstanceOf(Answer.Confirmed.class);
  }

  private Report.Rescue accept(String board, ServerId... lost) {
    Answer answer = ask(loss(board, lost), A);
    assertThat(answer).isInstanceOf(Report.Rescue.class);
    return (Report.Rescue) answer;
  }

  private static Command loss(String board, ServerId... lost) {
    return new Command.AcceptLoss(List.of(lost), board, true);
  }
}
