package tessera.control;

import static java.util.Objects.requireNonNull;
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
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests the meeting of a survivor, F, with the working majority that it was told is lost. */
class UneditedSurvivorTest extends TwoSidesScenario {
  @Test
  void theSurvivorGoesOnAlthoughOnlyTheOtherSideHasConfirmedEdits() {
    goOnFromF("ABCF", "north");

    fleet.network().heal();
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before");
    assertThat(add("later", F)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aSurvivorWithoutTheDirectoryIsRefusedAndNothingChangesAfterTheHeal() {
    List<ServerId> lost = partFrom("F");

    assertThat(ask(new Command.AcceptLoss(lost, "north", true), F))
        .isInstanceOf(Answer.Invalid.class);
    assertThat(add("working", D)).isInstanceOf(Answer.Confirmed.class);
    fleet.network().heal();
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before", "working");
    assertThat(requireNonNull(fleet.server(F).directory().board("north")).roster().era()).isZero();
  }

  @Test
  void aSurvivorWhoseDirectoryWasRecoveredTooGoesOnOnceItAdoptsTheOthers() {
    goOnFromF("AF", Command.ALL_BOARDS);
    await(() -> fleet.server(F).directory().roster().size() > 1);
    fleet.network().heal();
    fleet.runFor(AGES);
    assertThat(add("fenced", D)).isInstanceOf(Answer.Refused.class);

    order(new Command.AdoptServers(List.of(B, C, D, E), false, true), F);
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before");
    assertThat(add("later", F)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void theOperatorsChoiceStandsIfBothSidesHaveConfirmedEdits() {
    goOnFromF("ABCF", "north");
    assertThat(add("chosen", F)).isInstanceOf(Answer.Confirmed.class);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before", "chosen");
    assertThat(status(A).keptCopies()).filteredOn(it -> it.server().equals(D)).hasSize(1);
  }

  @Test
  void theOperatorsChoiceStandsIfAServerOfThatSideDoesNotAnswer() {
    goOnFromF("ABCF", "north");
    fleet.crash(F);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertThat(stateVia(D)).contains("before").doesNotContain("working");
    assertThat(keptStatesOf("north", D)).anyMatch(state -> state.contains("working"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200, 300, 400, 600, 800, 1_200})
  void anEditOfTheChosenSideDuringTheMeetingIsNotLost(int afterMillis) {
    goOnFromF("ABCF", "north");

    fleet.network().heal();
    fleet.runFor(Duration.ofMillis(afterMillis));
    Answer answer = add("racing", F);
    fleet.runFor(AGES);

    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    assertNorthGoesOnWith("before", "racing");
  }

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

    assertThat(List.of(stateOf("east", F), stateVia(F))).noneMatch(it -> it.contains("moved"));
    noteAddition("moved", move.lastAnswer());
    assertConfirmedEditsAreKept(F);
  }

  /** Returns the servers that are cut off from that side. */
  private List<ServerId> partFrom(String side) {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    add("before", D);
    fleet.runFor(NOTICED);
    var lost = new ArrayList<>(List.of(A, B, C, D, E));
    lost.removeIf(server -> side.contains(server.name()));
    fleet.network().partition(lost);
    fleet.runFor(NOTICED);
    return lost;
  }

  private void goOnFromF(String side, String boards) {
    order(new Command.AcceptLoss(partFrom(side), boards, true), F);
    fleet.runFor(AGES);
    assertThat(stateVia(F)).contains("before");
    assertThat(add("working", D)).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(NOTICED);
  }
}
