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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/**
 * Tests edits that are under way when D and E are cut off, and then declared lost by mistake. F is
 * north's sequencer and its survivor, so it may have logged a step that they have not.
 */
@SuppressWarnings("NullAway.Init") // Every story calls beginWithNorth first.
class UnderWayAtTheCutTest extends TwoSidesScenario {
  private static final List<ServerId> LOST = List.of(D, E);

  private SimulatedBoard north;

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

      assertThat(boardsWith("early", "north", name))
          .as("the boards that have the move after a cut at %d µs", micros)
          .isIn(move.lastAnswer() instanceof Answer.Confirmed ? List.of(2L) : List.of(0L, 2L));
    }
  }

  /** The decider has one side only, beside the lost servers, and those have no edit yet. */
  @Test
  @ExpectedToFail(
      value = "a side with nothing but an open vote gives way at once",
      withExceptions = AssertionError.class)
  void aVoteThatIsOnItsWayWhenTheSidesMeetIsHonoured() {
    beginUnchecked(FleetLayout.of(9));
    north = fleet.createBoard("north", F, D, E);
    SimulatedBoard central = fleet.createBoard("central", G, H, I);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(D, E, G, H, I));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(LOST, "north", true), A);
    LOST.forEach(server -> fleet.network().delay(server, G, Duration.ofMillis(100).toNanos()));
    fleet.runFor(NOTICED);

    submit(G, north.part(equip("early")), central.part(equip("early")));
    fleet.runUntil(() -> !north.on(D).replica().holds().isEmpty());
    fleet.runFor(Duration.ofMillis(5));
    LOST.forEach(server -> fleet.network().repair(server, F));
    meet();

    assertThat(boardsWith("early", "north", "central")).isIn(0L, 2L);
  }

  /** A share that both of north's sides have is no reason to keep the working one. */
  @Test
  void suchAMoveDoesNotKeepABoardFromFollowingAnother() {
    for (int micros = 0; micros <= 3_000; micros += 150) {
      beginWithNorth();
      SimulatedBoard east = fleet.createBoard("east", C, D, E);
      part(beginMove(fleet.createBoard("central", A, B, C), micros));
      fleet.runUntil(submit(A, east.part(equip("chosen")))::isConfirmed);
      fleet.runUntil(submit(D, east.part(equip("late")), north.part(equip("late")))::isAnswered);

      meet();

      assertThat(boardsWith("early", "north", "central")).as("at %d µs", micros).isIn(0L, 2L);
      assertThat(boardsWith("late", "north", "east")).as("at %d µs", micros).isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "each side has confirmed an edit that the other lacks, and only one can go on",
      withExceptions = AssertionError.class)
  void anEditThatOnlyTheSurvivorHadLoggedStaysIfItsResendWasConfirmed() {
    beginWithNorth();
    await(() -> F.equals(north.on(F).replica().group().sequencer()));
    fleet.network().partition(LOST);
    Submission edit = submit(F, north.part(equip("early")));

    part(edit);
    meet();

    assertThat(stateVia(A).contains("early"))
        .isEqualTo(edit.lastAnswer() instanceof Answer.Confirmed);
  }

  @Test
  @ExpectedToFail(
      value = "a share that was finished in an earlier era counts as an edit",
      withExceptions = AssertionError.class)
  void aSecondLossCostsNoEditThatTheFirstWouldHaveSpared() {
    for (int micros = 0; micros <= 3_000; micros += 150) {
      boolean isSpared = keepsWorkingSide(micros, false);

      assertThat(!isSpared || keepsWorkingSide(micros, true)).as("at %d µs", micros).isTrue();
    }
  }

  private boolean keepsWorkingSide(int micros, boolean isForcedTwice) {
    beginWithNorth();
    part(beginMove(fleet.createBoard("east", C, D, E), micros));
    if (isForcedTwice) {
      fleet.restart(F);
      fleet.runFor(NOTICED);
      fleet.server(F).inNextTurn(() -> north.on(F).replica().group().acceptLoss(List.of(F), 0));
    }
    meet();
    return stateVia(A).contains("working");
  }

  private void beginWithNorth() {
    beginUnchecked(FleetLayout.of(6));
    north = fleet.createBoard("north", F, D, E);
  }

  private Submission submit(ServerId via, SimulatedBoard.Part... parts) {
    return fleet.planner("via " + via).via(via).withAttempts(1).submit(parts);
  }

  private static String equip(String berth) {
    return "{\"op\":\"equip\",\"addBerths\":[\"" + berth + "\"]}";
  }

  private Submission beginMove(SimulatedBoard other, int micros) {
    fleet.runFor(NOTICED);
    Submission move = submit(A, north.part(equip("early")), other.part(equip("early")));
    fleet.runFor(Duration.ofNanos(micros * 1_000L));
    return move;
  }

  private long boardsWith(String berth, String... boards) {
    return Stream.of(boards).filter(board -> stateOf(board, A).contains(berth)).count();
  }

  private void part(Submission underWay) {
    fleet.network().partition(LOST);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(LOST, Command.ALL_BOARDS, true), A);
    fleet.runFor(NOTICED);
    underWay.resendVia(A);
    assertThat(add("working", D)).isInstanceOf(Answer.Confirmed.class);
  }

  private void meet() {
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.runFor(AGES);
  }
}
