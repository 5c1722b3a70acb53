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
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/**
 * Tests boards that moves have tied together on the side that was declared lost by mistake. That
 * side is D, E, G and H. The survivors are F for north, and I for east and south. The stories end
 * in a {@linkplain #meet meeting}, which checks the lists of half moves and the kept copies.
 */
@SuppressWarnings("NullAway.Init") // Every story calls beginWith first.
class TiedBoardsTest extends MovesAcrossLossScenario {
  private static final List<ServerId> LOST = List.of(D, E, G, H);

  private SimulatedBoard north;
  private SimulatedBoard east;
  private SimulatedBoard south;

  /** This board lies wholly on the side that is declared lost, so it has no other. */
  private SimulatedBoard west;

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void movesAmongSupersededErasAreOnNoBoard(int keepers) {
    beginWith(keepers);
    Stream.of(D, E, G, H).forEach(via -> edit("known to " + via, via, north, east, south));
    part();
    edit("chosen", F, north);
    edit("first", D, north, east);
    edit("second", D, east, south);

    meet();

    assertThat(boardsWith("chosen")).containsExactly("north");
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

    assertThat(boardsWith("chosen")).containsExactly("north");
    assertThat(boardsWith("first")).isEmpty();
  }

  @Test
  void suchMovesAreOnNoBoardEvenIfNoSurvivorWasEdited() {
    beginWith(64);
    part();
    edit("first", D, north, east);
    edit("second", D, east, south);

    meet();

    assertThat(boardsWith("first")).isEmpty();
    assertThat(boardsWith("second")).isEmpty();
  }

  @Test
  void aMoveThatBothSidesHaveStaysWhole() {
    beginWith(64);
    edit("early", D, north, east);
    part();
    edit("chosen", F, north);
    edit("late", D, east, south);

    meet();

    assertThat(boardsWith("early")).containsExactly("east", "north");
    assertThat(boardsWith("late")).isEmpty();
  }

  @Test
  void aMoveThatOnlyOneSurvivorMissedIsListed() {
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

    assertThat(boardsWith("early")).containsExactly("north");
  }

  @Test
  void aMoveIsOnNoBoardThoughOneIsSupersededLongBeforeTheOther() {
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
  void aMoveIsOnNoBoardIfTheRivalOfAnUneditedSurvivorReturnsLater() {
    beginWith(64);
    part();
    edit("first", D, north, east);
    edit("plain", G, east);

    meetEastBeforeNorth();

    assertThat(boardsWith("first")).isEmpty();
    assertThat(boardsWith("plain")).isEmpty();
  }

  @Test
  void aMoveIsOnNoBoardIfTheRivalOfAnEditedSurvivorReturnsLater() {
    beginWith(64);
    part();
    edit("chosen", F, north);
    edit("first", D, north, east);

    meetEastBeforeNorth();

    assertThat(boardsWith("chosen")).containsExactly("north");
    assertThat(boardsWith("first")).isEmpty();
  }

  @Test
  void aMoveIsOnNoBoardThoughOneSurvivorIsDownAtTheMeeting() {
    beginWith(64);
    part();
    edit("first", D, north, east);
    // A sole survivor that restarts would wait for the operator.
    await(() -> north.on(F).replica().group().roster().size() == 3);
    fleet.crash(F);

    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.runFor(AGES);
    fleet.restart(F);
    meet();

    assertThat(boardsWith("first")).isEmpty();
  }

  @Test
  void aSurvivorFinishesAMoveFromBeforeTheLoss() {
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

    assertThat(boardsWith("plain")).isEmpty();
    assertThat(boardsWith("early")).containsExactly("east", "north");
    assertThat(boardsWith("first")).isEmpty();
  }

  /**
   * A reminder may reach east's survivor before the sides have met, as in the next test. That
   * depends on the moment of the meeting, so there are three.
   */
  @Test
  void aMoveThatASurvivorHasFinishedIsWholeThoughItsSupersededEraIsInDoubt() {
    for (int millis : List.of(0, 370, 740)) {
      partWithNorthInDoubt();
      fleet.runFor(Duration.ofMillis(millis));

      meet();

      assertThat(boardsWith("early")).containsExactly("east", "north");
      assertThat(boardsWith("plain")).isEmpty();
    }
  }

  /** East's survivor has closed its record, and takes the working side's hold for a duplicate. */
  @Test
  void suchAMoveIsWholeIfTheDecidersSurvivorHasReleasedTheSupersededHold() {
    partWithNorthInDoubt();
    reconnect(I, D, E);
    await(() -> north.on(D).replica().holds().isEmpty());

    meet();

    assertThat(boardsWith("early")).containsExactly("east", "north");
    assertThat(boardsWith("plain")).isEmpty();
  }

  /** East's superseded era meets the survivors before north's does. */
  @Test
  void suchAMoveIsWholeIfTheDecidersSupersededEraRestarts() {
    partWithNorthInDoubt();
    fleet.network().heal();
    fleet.network().partition(List.of(D, E));
    fleet.runFor(AGES);
    fleet.crash(G, H);
    fleet.restart(G);
    fleet.restart(H);
    fleet.runFor(AGES);

    meet();

    assertThat(boardsWith("early")).containsExactly("east", "north");
  }

  /** The decider has closed its record, so north's working side could never get its share. */
  @Test
  void aMoveWithABoardThatHasOneSideIsWholeIfTheSurvivorAloneHasFinishedIt() {
    beginWith(64);
    SimulatedBoard central = fleet.createBoard("central", A, B, C);
    fleet.runFor(NOTICED);
    submit("early", A, central, north);
    runUntilDecided(central);
    fleet.network().partition(LOST);
    part();
    assertThat(north.on(D).replica().holds()).hasSize(1);
    edit("plain", D, north);

    meet();

    assertThat(boardsWith("early")).containsExactly("central", "north");
  }

  /** North's working side has applied nothing new, because an earlier move is in doubt there. */
  @Test
  void aShareThatStillWaitsForItsTurnInASupersededEraIsOnNoBoard() {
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

    assertThat(boardsWith("plain")).isEmpty();
    assertThat(boardsWith("first")).isEmpty();
  }

  @Test
  void theMovesAlongALongChainOfBoardsAreOnNone() {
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
    for (SimulatedBoard board : List.of(chain.get(0), chain.get(125), chain.get(249))) {
      assertThat(show(board.name(), A).halfMoves()).isEmpty();
      assertThat(show(board.name(), A).unchecked()).isEmpty();
      assertThat(keptStatesOf(board.name(), A)).anyMatch(state -> state.contains("moved-"));
    }
  }

  @Test
  void ofTwoMovesInARowOnlyThatWithABoardThatHasOneSideIsListed() {
    beginWith(64);
    part();
    edit("chosen", F, north);
    edit("first", D, north, east);
    edit("second", D, east, west);

    meet();

    assertThat(boardsWith("first")).isEmpty();
    assertThat(boardsWith("second")).containsExactly("west");
  }

  @Test
  void aMoveWithABoardThatHasOneSideIsListedAndItsOtherShareIsKept() {
    beginWith(64);
    part();
    edit("chosen", F, north);
    edit("first", D, north, west);

    meet();

    assertThat(boardsWith("chosen")).containsExactly("north");
    assertThat(boardsWith("first")).containsExactly("west");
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
    runUntilDecided(east);
    fleet.network().partition(List.of(D, E));
    part();
    assertThat(stateOf("north", F)).contains("early");
    assertThat(north.on(D).replica().holds()).hasSize(1);
    edit("plain", D, north);
    edit("plain", G, east);
  }

  /** Stops at the first delivery of the decision, and so before any commit has left. */
  private void runUntilDecided(SimulatedBoard decider) {
    fleet.runUntil(() -> decider.replicas().stream().anyMatch(each -> !each.holds().isEmpty()));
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
}
