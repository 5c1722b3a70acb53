package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests the meeting of a survivor, F, with the working majority that it was told is lost. */
class UneditedSurvivorTest extends TwoSidesScenario {
  /** F's side has the directory and grows, or is F alone, or has lost the directory too. */
  @ParameterizedTest
  @CsvSource({"ABCF,north", "F,north", "AF,*"})
  void theOnlySideThatHasConfirmedEditsGoesOn(String side, String boards) {
    goOnFromF(side, boards.equals("*") ? Command.ALL_BOARDS : boards);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertEveryServerShows("before", "working");
    assertThat(add("later", F)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void theOperatorsChoiceStandsIfBothSidesHaveConfirmedEdits() {
    goOnFromF("ABCF", "north");
    assertThat(add("chosen", F)).isInstanceOf(Answer.Confirmed.class);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertEveryServerShows("before", "chosen");
    assertThat(fleet.server(D).metric("set_aside_lost_copies")).isOne();
  }

  @Test
  void theOperatorsChoiceStandsIfAServerOfThatSideDoesNotAnswer() {
    goOnFromF("ABCF", "north");
    fleet.crash(F);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertThat(stateVia(D)).contains("before").doesNotContain("working");
    assertThat(fleet.server(D).metric("set_aside_lost_copies")).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200, 300, 400, 600, 800, 1_200})
  void anEditOfTheChosenSideDuringTheMeetingIsNotLost(int afterMillis) {
    goOnFromF("ABCF", "north");

    fleet.network().heal();
    fleet.runFor(Duration.ofMillis(afterMillis));
    Answer answer = add("racing", F);
    fleet.runFor(AGES);

    assertEveryServerShows(answer instanceof Answer.Confirmed ? "racing" : "before");
  }

  /** Only north is edited on F's side, so east by itself would go on from its old side. */
  @Test
  void aMoveOfTheWorkingSideIsWholeIfOnlyOneOfItsBoardsWasEditedOnTheOther() {
    beginUnchecked(FleetLayout.of(6));
    SimulatedBoard east = fleet.createBoard("east", D, E, F);
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(D, E));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), Command.ALL_BOARDS, true), F);
    fleet.runFor(AGES);
    add("chosen", F);
    String op = "{\"op\":\"equip\",\"addBerths\":[\"moved\"]}";
    Submission move = fleet.planner("ines").via(D).submit(east.part(op), north.part(op));
    fleet.runUntil(move::isConfirmed);
    fleet.runFor(NOTICED);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertThat(stateOf("east", F).contains("moved"))
        .as("whether east has applied it")
        .isEqualTo(stateVia(F).contains("moved"));
  }

  private void goOnFromF(String side, String boards) {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    add("before", D);
    fleet.runFor(NOTICED);
    var lost = new ArrayList<>(List.of(A, B, C, D, E));
    lost.removeIf(server -> side.contains(server.name()));
    fleet.network().partition(lost);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(lost, boards, true), F);
    fleet.runFor(AGES);
    assertThat(stateVia(F)).contains("before");
    assertThat(add("working", D)).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(NOTICED);
  }
}
