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
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.board.machine.BoardMessage;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/**
 * Tests edits that are under way when D and E are cut off, and then declared lost by mistake. F is
 * north's sequencer and its survivor, so it may have logged a step that they have not.
 */
@SuppressWarnings("NullAway.Init") // Every story calls beginWithNorth first.
class UnderWayAtTheCutTest extends MovesAcrossLossScenario {
  private static final List<ServerId> LOST = List.of(D, E);

  private SimulatedBoard north;
  private SimulatedBoard south;

  /**
   * The board whose name comes first decides. The other board has one side, or is forced too, and
   * the lost servers then have a majority of it or only half.
   */
  @ParameterizedTest
  @CsvSource({"central,ABC", "pier,ABC", "pier,ABD", "east,CDE", "east,CBDE"})
  void aMoveIsWholeWheneverTheCutComes(String name, String servers) {
    for (int micros = 0; micros <= 3_000; micros += 150) {
      beginWithNorth();
      SimulatedBoard other =
          fleet.createBoard(
              name,
              servers
                  .chars()
                  .mapToObj(c -> fleet.serverIds().get(c - 'A'))
                  .toArray(ServerId[]::new));
      Submission move = beginMove(other, micros);

      part(move);
      meet();

      assertThat(boardsWith("early").size())
          .as("the boards that have the move after a cut at %d µs", micros)
          .isIn(move.lastAnswer() instanceof Answer.Confirmed ? List.of(2) : List.of(0, 2));
    }
  }

  /**
   * No rule can close this race: the decider has one side only, beside the lost servers, and cannot
   * know of the loss. The harm is one half move, which is listed.
   */
  @Test
  void aVoteFromAnEraThatIsSupersededUnknownToTheDeciderLeavesAListedHalf() {
    SimulatedBoard central = supersedeNorthBesideCentral();
    LOST.forEach(server -> fleet.network().delay(server, G, Duration.ofMillis(100).toNanos()));
    fleet.runFor(NOTICED);

    submit("early", G, north, central);
    fleet.runUntil(() -> !north.on(D).replica().holds().isEmpty());
    fleet.runFor(Duration.ofMillis(5));
    LOST.forEach(server -> fleet.network().repair(server, F));
    meet();

    assertThat(boardsWith("early")).containsExactly("central");
    assertThat(north.on(F).replica().holds()).isEmpty();
    edit("late", G, north, central);
    assertThat(boardsWith("late")).containsExactly("central", "north");
    assertThat(show("north", A).halfMoves()).hasSize(1);
  }

  /** Central hears of the loss while it waits for south, whose members H and I are far apart. */
  @Test
  void aDeciderThatKnowsAVoteToBeSupersededAbortsTheMove() {
    SimulatedBoard central = supersedeNorthBesideCentral();
    // South is to vote late. A sudden or a longer delay would make its members suspect each other.
    for (int millis = 25; millis <= 400; millis += 25) {
      fleet.network().delay(H, I, Duration.ofMillis(millis).toNanos());
      fleet.network().delay(I, H, Duration.ofMillis(millis).toNanos());
      fleet.runFor(Duration.ofMillis(200));
    }
    fleet.runFor(AGES);

    Submission move = submit("early", G, north, central, south);
    fleet.runUntil(() -> !north.on(D).replica().holds().isEmpty());
    fleet.runFor(Duration.ofMillis(5));
    for (ServerId server : List.of(A, B, C)) {
      List.of(G, H, I).forEach(other -> fleet.network().repair(server, other));
    }
    fleet.runUntil(move::isAnswered);
    meet();

    assertThat(move.lastAnswer())
        .isInstanceOfSatisfying(
            Answer.Rejected.class,
            rejected -> assertThat(rejected.message()).contains("has had a loss since it voted"));
    assertThat(boardsWith("early")).isEmpty();
  }

  /** Such a hold is left when an adoption sets the decider's later era aside. */
  @Test
  void aHoldForAnEraThatIsGoneEndsOnlyOnTheDirectorysWord() {
    beginWithNorth();
    fleet.createBoard("east", D, E, F);
    Submission plain = fleet.planner("ines").submit(north);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(A, B, C));
    var ask =
        new MultiBoardStep.Ask(
            "north",
            new EditId("s", "c", 1),
            fleet.server(F).wallMillis(),
            List.of("east", "north"),
            1,
            ((Request.Edit) plain.request()).parts().get(0).opsJson(),
            Eras.FIRST.with("east", 65),
            0);
    byte[] message = new BoardMessage.Asked(ask).toBytes();
    fleet.server(F).inNextTurn(() -> north.on(F).replica().group().multicast(message));

    fleet.runFor(AGES);
    assertThat(north.on(F).replica().holds()).hasSize(1);

    fleet.network().heal();
    fleet.runFor(AGES);
    assertThat(north.on(F).replica().holds()).isEmpty();
    assertThat(north.on(F).seq()).isOne();
  }

  @Test
  void aMoveAmongSupersededErasIsOnNoBoardWhateverWasUnderWayAtTheCut() {
    for (int micros = 0; micros <= 3_000; micros += 150) {
      beginWithNorth();
      SimulatedBoard east = fleet.createBoard("east", C, D, E);
      part(beginMove(fleet.createBoard("central", A, B, C), micros));
      edit("chosen", A, east);
      fleet.runUntil(submit("late", D, east, north)::isAnswered);

      meet();

      assertThat(boardsWith("early").size()).as("at %d µs", micros).isIn(0, 2);
      assertThat(boardsWith("late")).as("at %d µs", micros).isEmpty();
    }
  }

  @Test
  void anEditThatOnlyTheSurvivorHadLoggedStaysIfItsResendWasConfirmed() {
    beginWithNorth();
    fleet.runFor(NOTICED); // D must know the board before it loses the directory.
    await(() -> F.equals(north.on(F).replica().group().sequencer()));
    fleet.network().partition(LOST);
    Submission edit = submit("early", F, north);

    part(edit);
    meet();

    assertThat(edit.lastAnswer()).isInstanceOf(Answer.Confirmed.class);
    assertThat(stateVia(A)).contains("early");
  }

  @Test
  void aSecondLossCostsNoEditThatTheFirstWouldHaveSpared() {
    for (int micros = 0; micros <= 3_000; micros += 150) {
      beginWithNorth();
      Submission move = beginMove(fleet.createBoard("east", C, D, E), micros);
      part(move);

      loseNorthAgain();

      assertThat(boardsWith("early").size())
          .as("at %d µs, after %s", micros, move.answers())
          .isIn(move.isConfirmed() ? List.of(2) : List.of(0, 2));
    }
  }

  /**
   * In the test above, the survivor's restart may abort the resend. Here that is answered first.
   */
  @Test
  void aMoveThatTheSurvivorsHaveFinishedOutlastsASecondLoss() {
    var outcomes = new HashSet<Integer>();
    for (int micros = 0; micros <= 3_000; micros += 150) {
      beginWithNorth();
      part(beginMove(fleet.createBoard("east", C, D, E), micros));
      fleet.runFor(NOTICED);
      List<String> before = boardsWith("early");
      outcomes.add(before.size());

      loseNorthAgain();

      assertThat(boardsWith("early")).as("at %d µs", micros).isEqualTo(before);
    }
    assertThat(outcomes).as("the first loss may abort the move").contains(2).isSubsetOf(0, 2);
  }

  private void loseNorthAgain() {
    fleet.restart(F);
    fleet.runFor(NOTICED);
    fleet.server(F).inNextTurn(() -> north.on(F).replica().group().acceptLoss(List.of(F), 0));
    meet();
  }

  private SimulatedBoard supersedeNorthBesideCentral() {
    beginUnchecked(FleetLayout.of(9));
    north = fleet.createBoard("north", F, D, E);
    SimulatedBoard central = fleet.createBoard("central", G, H, I);
    south = fleet.createBoard("south", H, I, F);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(D, E, G, H, I));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(LOST, "north", true), A);
    return central;
  }

  private void beginWithNorth() {
    beginUnchecked(FleetLayout.of(6));
    north = fleet.createBoard("north", F, D, E);
  }

  private Submission beginMove(SimulatedBoard other, int micros) {
    fleet.runFor(NOTICED);
    Submission move = submit("early", A, north, other);
    fleet.runFor(Duration.ofNanos(micros * 1_000L));
    return move;
  }

  private void part(Submission underWay) {
    fleet.network().partition(LOST);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(LOST, Command.ALL_BOARDS, true), A);
    fleet.runFor(NOTICED);
    underWay.resendVia(A);
    assertThat(add("working", D)).isInstanceOf(Answer.Confirmed.class);
  }
}
