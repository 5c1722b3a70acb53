package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/**
 * Tests which side goes on for boards that moves have tied together on the side that was declared
 * lost. That side is D, E, G and H. The survivors are F for north, and I for east and south.
 */
@SuppressWarnings("NullAway.Init") // Every story calls beginWith first.
class TiedBoardsTest extends TwoSidesScenario {
  private static final List<ServerId> LOST = List.of(D, E, G, H);

  private SimulatedBoard north;
  private SimulatedBoard east;
  private SimulatedBoard south;

  /** This board lies wholly on the side that is declared lost, so it has no other. */
  private SimulatedBoard west;

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void boardsThatAreTiedOnlyThroughAnotherFollowTheOneThatWasEdited(int keepers) {
    beginWith(keepers);
    Stream.of(D, E, G, H).forEach(via -> edit("known to " + via, via, north, east, south));
    part();
    edit("chosen", F, north);
    edit("first", D, north, east);
    edit("second", D, east, south);

    meet();

    assertThat(boardsWith("chosen")).containsExactly(north);
    assertThat(boardsWith("first")).isEmpty();
    assertThat(boardsWith("second")).isEmpty();
  }

  /** North's survivor has voted for another move, of which it hears nothing more. */
  @Test
  void aLaterHoldOfAnEditedSurvivorDoesNotPassForAShare() {
    beginWith(64);
    part();
    edit("chosen", F, north);
    edit("first", D, east, north);
    fleet.runFor(NOTICED);
    submit("undecided", I, east, north);
    fleet.runUntil(() -> !north.on(F).replica().holds().isEmpty());
    fleet.network().cut(F, I);

    LOST.forEach(server -> reconnect(server, A, B, C, F, I));
    fleet.runFor(AGES);
    meet();

    assertThat(boardsWith("chosen")).containsExactly(north);
    assertThat(boardsWith("first")).isEmpty();
  }

  @Test
  void allKeepTheirWorkingSideIfNoneWasEditedOnTheOther() {
    beginWith(64);
    part();
    edit("first", D, north, east);
    edit("second", D, east, south);

    meet();

    assertThat(boardsWith("first")).containsExactly(north, east);
    assertThat(boardsWith("second")).containsExactly(east, south);
  }

  @Test
  void aMoveThatBothSidesHaveTiesNothing() {
    beginWith(64);
    edit("early", D, north, east);
    part();
    edit("chosen", F, north);
    edit("late", D, east, south);

    meet();

    assertThat(boardsWith("early")).containsExactly(north, east);
    assertThat(boardsWith("late")).containsExactly(east, south);
  }

  @Test
  void aBoardKeepsItsWorkingSideIfOnlyItsOwnSurvivorMissedTheMove() {
    beginWith(64);
    fleet.isolate(I);
    edit("early", D, north, east);
    fleet.runFor(NOTICED);
    fleet.network().partition(LOST);
    LOST.forEach(server -> fleet.network().cut(server, I));
    List.of(A, B, C, F).forEach(server -> fleet.network().repair(server, I));
    part();
    edit("chosen", F, north);

    meet();

    assertThat(boardsWith("early")).containsExactly(north, east);
  }

  @Test
  void aBoardFollowsOneThatChoseLongBefore() {
    beginWith(64);
    part();
    edit("chosen", F, north);
    edit("first", D, north, east);
    List.of(D, E).forEach(server -> reconnect(server, A, B, C, F));
    List.of(A, B, C, D, E, F, I)
        .forEach(server -> List.of(G, H).forEach(other -> fleet.network().cut(server, other)));
    fleet.runFor(AGES);

    meet();

    assertThat(boardsWith("first")).isEmpty();
  }

  @Test
  void aBoardDoesNotFollowAnUneditedSurvivorWhoseRivalIsStillAway() {
    beginWith(64);
    part();
    edit("first", D, north, east);
    edit("plain", G, east);

    meetEastBeforeNorth();

    assertThat(boardsWith("first")).containsExactly(north, east);
    assertThat(boardsWith("plain")).containsExactly(east);
  }

  @Test
  void aBoardFollowsAnEditedSurvivorWhoseRivalIsStillAway() {
    beginWith(64);
    part();
    edit("chosen", F, north);
    edit("first", D, north, east);

    meetEastBeforeNorth();

    assertThat(boardsWith("chosen")).containsExactly(north);
    assertThat(boardsWith("first")).isEmpty();
  }

  @Test
  void aBoardFollowsOneWhoseSurvivorDoesNotAnswer() {
    beginWith(64);
    part();
    edit("first", D, north, east);
    // A sole survivor that restarts would wait for the operator.
    await(() -> north.on(F).replica().group().roster().size() == 3);
    fleet.crash(F);

    meet();
    fleet.restart(F);
    fleet.runFor(AGES);

    assertThat(boardsWith("first")).isEmpty();
  }

  @Test
  void aSurvivorThatOnlyFinishesAMoveFromBeforeTheLossIsUnedited() {
    beginWith(64);
    Submission move = submit("early", G, east, north);
    fleet.runUntil(() -> !north.on(F).replica().holds().isEmpty());
    List.of(D, E).forEach(server -> fleet.network().cut(server, F));
    fleet.runUntil(() -> east.on(I).replica().seq() > 0);
    fleet.network().partition(LOST);
    fleet.runUntil(move::isConfirmed);
    part();
    assertThat(stateOf("north", F)).contains("early");
    edit("plain", D, north);
    edit("first", D, north, east);

    meet();

    assertThat(boardsWith("plain")).containsExactly(north);
    assertThat(boardsWith("early")).containsExactly(north, east);
    assertThat(boardsWith("first")).containsExactly(north, east);
  }

  /**
   * A reminder may reach east's survivor before the sides have met, as in the next test. That
   * depends on the moment of the meeting, so there are three, of which one must keep the hold.
   */
  @Test
  void aWorkingSideGoesOnIfItCanStillFinishAMoveThatItsSurvivorHasFinished() {
    boolean wasHeld = false;
    for (int millis : List.of(0, 370, 740)) {
      partWithNorthInDoubt();
      fleet.runFor(Duration.ofMillis(millis));

      meet();

      boolean isReleased =
          Stream.of(D, E).anyMatch(id -> fleet.server(id).metric("holds_dropped_total") > 0);
      assertThat(boardsWith("plain")).isEqualTo(isReleased ? List.of(east) : List.of(north, east));
      assertThat(boardsWith("early")).containsExactly(north, east);
      wasHeld |= !isReleased;
    }
    assertThat(wasHeld).as("the working side has kept its hold at some meeting").isTrue();
  }

  /** East's survivor has closed its record, and takes the working side's hold for a duplicate. */
  @Test
  void aSurvivorGoesOnIfTheDecidersSurvivorHasReleasedTheWorkingSidesHold() {
    partWithNorthInDoubt();
    reconnect(I, D, E);
    await(() -> north.on(D).replica().holds().isEmpty());

    meet();

    assertThat(boardsWith("early")).containsExactly(north, east);
    assertThat(boardsWith("plain")).contains(east);
  }

  /** East's working side prevails, hears from north's survivor, and closes its record. */
  @Test
  void aSurvivorGoesOnIfTheDeciderHasTakenItsReport() {
    partWithNorthInDoubt();
    fleet.network().heal();
    fleet.network().partition(List.of(D, E));
    fleet.runFor(AGES);
    fleet.crash(G, H);
    fleet.restart(G);
    fleet.restart(H);
    fleet.runFor(AGES);

    meet();

    assertThat(boardsWith("early")).containsExactly(north, east);
  }

  /** The decider has closed its record, so north's working side could never get its share. */
  @Test
  void aSurvivorGoesOnIfItAloneHasFinishedAMoveWithABoardThatHasOneSide() {
    beginWith(64);
    SimulatedBoard central = fleet.createBoard("central", A, B, C);
    fleet.runFor(NOTICED);
    submit("early", A, central, north);
    fleet.runUntil(() -> Stream.of(A, B, C).anyMatch(id -> central.on(id).replica().seq() > 0));
    fleet.network().partition(LOST);
    part();
    assertThat(north.on(D).replica().holds()).hasSize(1);
    edit("plain", D, north);

    meet();

    assertThat(stateOf("central", A)).contains("early");
    assertThat(boardsWith("early")).containsExactly(north);
  }

  /** North's working side has applied nothing new, because an earlier move is in doubt there. */
  @Test
  void aWorkingSideGoesOnIfItsOnlyNewShareIsStillWaitingForItsTurn() {
    beginWith(64);
    SimulatedBoard central = fleet.createBoard("central", A, B, C);
    fleet.runFor(NOTICED);
    submit("early", A, central, north);
    fleet.runUntil(() -> Stream.of(D, E).anyMatch(id -> !north.on(id).replica().holds().isEmpty()));
    fleet.network().partition(LOST);
    LOST.forEach(server -> fleet.server(server).suspend());
    part();
    LOST.forEach(fleet::resume);
    fleet.runFor(Duration.ofMillis(800));
    submit("first", G, east, north);
    edit("plain", G, east);
    fleet.runFor(NOTICED);
    assertThat(north.on(D).replica().holds()).hasSize(2);

    meet();

    assertThat(boardsWith("plain")).containsExactly(east);
    assertThat(boardsWith("first")).containsExactly(north, east);
  }

  /** A survey takes a round trip for each link of the chain, so one for each board is too slow. */
  @Test
  void aLongChainOfBoardsChoosesOneSide() {
    beginWith(64);
    List<SimulatedBoard> chain =
        IntStream.range(0, 250).mapToObj(i -> fleet.createBoard("quay-" + i, D, E, F)).toList();
    part();
    edit("chosen", F, chain.get(0));
    for (int i = 1; i < chain.size(); i++) {
      edit("moved-" + i, D, chain.get(i - 1), chain.get(i));
    }
    fleet.runFor(NOTICED);

    fleet.network().heal();
    for (ServerId from : fleet.serverIds()) {
      fleet.serverIds().forEach(to -> fleet.network().delay(from, to, 8_000_000));
    }
    fleet.runFor(AGES.multipliedBy(2));

    assertThat(chain).noneMatch(board -> stateOf(board.name(), A).contains("moved-"));
  }

  /** Giving up east's working side would make the first move whole, and the second half. */
  @Test
  void noEditIsGivenUpIfAMoveWouldBeHalfAppliedAnyway() {
    beginWith(64);
    part();
    edit("chosen", F, north);
    edit("first", D, north, east);
    edit("second", D, east, west);

    meet();

    assertThat(boardsWith("second")).containsExactly(east, west);
  }

  @Test
  @ExpectedToFail(
      value = "a board can keep only one side, and the other board of the move has no second",
      withExceptions = AssertionError.class)
  void aMoveWithABoardThatHasOneSideIsWhole() {
    beginWith(64);
    part();
    edit("chosen", F, north);
    edit("first", D, north, west);

    meet();

    assertThat(boardsWith("chosen")).containsExactly(north);
    assertThat(boardsWith("first").size()).isIn(0, 2);
  }

  private void beginWith(int keepers) {
    var settings = new FleetSettings(Duration.ofHours(1).toNanos(), CALM.toNanos(), keepers);
    beginUnchecked(FleetLayout.of(9).with(settings));
    north = fleet.createBoard("north", D, E, F);
    east = fleet.createBoard("east", G, H, I);
    south = fleet.createBoard("south", G, H, I);
    west = fleet.createBoard("west", D, E, G);
    fleet.runFor(NOTICED);
  }

  private void part() {
    fleet.runFor(NOTICED);
    fleet.network().partition(LOST);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(LOST, Command.ALL_BOARDS, true), A);
    fleet.runFor(AGES);
  }

  /** North's survivor finishes a move whose outcome north's working side cannot hear. */
  private void partWithNorthInDoubt() {
    beginWith(64);
    submit("early", G, east, north);
    fleet.runUntil(() -> east.on(G).replica().seq() > 0 || east.on(H).replica().seq() > 0);
    fleet.network().partition(List.of(D, E));
    part();
    assertThat(stateOf("north", F)).contains("early");
    assertThat(north.on(D).replica().holds()).hasSize(1);
    edit("plain", D, north);
    edit("plain", G, east);
  }

  private void reconnect(ServerId server, ServerId... others) {
    List.of(others).forEach(other -> fleet.network().repair(server, other));
  }

  private void meetEastBeforeNorth() {
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.network().partition(List.of(D, E));
    fleet.runFor(AGES);
    meet();
  }

  private void meet() {
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.runFor(AGES);
  }

  private void edit(String berth, ServerId via, SimulatedBoard... boards) {
    Submission edit = submit(berth, via, boards);
    fleet.runUntil(edit::isAnswered);
    assertThat(edit.lastAnswer()).isInstanceOf(Answer.Confirmed.class);
  }

  private Submission submit(String berth, ServerId via, SimulatedBoard... boards) {
    String op = "{\"op\":\"equip\",\"addBerths\":[\"" + berth + "\"]}";
    return fleet
        .planner("via " + via)
        .via(via)
        .withAttempts(1)
        .submit(Stream.of(boards).map(board -> board.part(op)).toArray(SimulatedBoard.Part[]::new));
  }

  private List<SimulatedBoard> boardsWith(String berth) {
    return Stream.of(north, east, south, west)
        .filter(board -> stateOf(board.name(), A).contains('"' + berth + '"'))
        .toList();
  }
}
