package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tessera.sim.check.Violation.require;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests the times that edits get during and after a fault of clocks. A has the reference clock. */
final class EditTimesTest extends FleetScenario {
  private final SimulatedBoard north;

  EditTimesTest() {
    begin(1, 6);
    north = fleet.createBoard("north", D, E, F);
    confirm(north, D);
  }

  @Test
  void timesAreRightAgainOnceTheClocksAre() {
    setClocks(Duration.ofDays(300), D, E, F);
    fleet.runUntil(fleet.planner("omar").via(D).unstamped().submit(north)::isConfirmed);

    setClocks(Duration.ZERO, D, E, F);

    assertNextEditIsDatedNow(E);
    fleet.restart(D, E, F);
    fleet.runFor(CALM);
    assertNextEditIsDatedNow(F);
  }

  @Test
  void oneWrongClockMovesNoTimeWhileAnotherMemberIsDown() {
    fleet.runFor(CALM);
    fleet.crash(F);

    for (long seconds : List.of(-200L, 200L)) {
      setClocks(Duration.ofSeconds(seconds), E);
      assertNextEditIsDatedNow(D);
    }
  }

  @Test
  void aRightTimeIsNotSetBackByClocksThatFallBehind() {
    long rightMillis = timeOfNextEdit(D);

    setClocks(Duration.ofSeconds(-200), D, E, F);

    long laterMillis = timeOf(fleet.planner("omar").via(D).unstamped().submit(north), D);
    require(laterMillis >= rightMillis, "times never decrease", "it is dated %d", laterMillis);
  }

  @Test
  void theFastClockOfAStoppedMemberLetsNoOtherMoveTheTimeAhead() {
    setClocks(Duration.ofSeconds(200), F);
    fleet.crash(F);
    fleet.runFor(CALM);

    setClocks(Duration.ofSeconds(200), E);

    long leadMillis = timeOfNextEdit(D) - fleet.server(A).wallMillis();
    require(leadMillis < 2_000, "one fast clock moves no time", "it is %d ms ahead", leadMillis);
  }

  @Test
  void oneSlowClockMovesNoTimeBesideAMemberThatWasNeverHeard() {
    fleet.runFor(CALM);
    fleet.network().cut(D, F);
    fleet.restart(D);
    fleet.runFor(CALM);
    fleet.crash(F);
    setClocks(Duration.ofSeconds(-200), E);

    assertNextEditIsDatedNow(D);
  }

  @Test
  void oneSlowClockMovesNoTimeWhenOnlyTwoServersRun() {
    leaveTwoClocksOfWhichOneIsSlow();

    long lagMillis = fleet.server(D).wallMillis() - timeOfNextEdit(D);

    require(lagMillis < 2_000, "one slow clock moves no time", "it is %d ms behind", lagMillis);
  }

  @Test
  void anEditHasNoTimeWhileTwoSteadyClocksDisagree() {
    setClocks(Duration.ofSeconds(-200), E);
    leaveTwoClocksOfWhichOneIsSlow();

    Event.Edit undated = nextEdit(D);
    fleet.restart(F);
    fleet.heal();
    fleet.runFor(CALM);

    assertThat(undated.timeMillis()).isZero();
    assertThat(editAt(undated.seq(), F).timeMillis()).isZero();
    assertNextEditIsDatedNow(D);
  }

  @Test
  void norHasItWhenTheClockOfAStoppedMemberWasWrongToo() {
    fleet.crash(A, B, C);
    setClocks(Duration.ofSeconds(200), F);
    fleet.crash(F);
    fleet.runFor(CALM);

    setClocks(Duration.ofSeconds(200), E);

    assertThat(nextEdit(D).timeMillis()).isZero();
  }

  @Test
  void aSoleSurvivorsFastClockDoesNotOutvoteTheOneThatItHears() {
    setClocks(Duration.ofSeconds(200), D);
    fleet.crash(E, F);
    fleet.restart(D);
    fleet.runFor(CALM);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    fleet.runUntil(() -> north.roster().equals(List.of(D)));
    fleet.crash(B, C);
    fleet.runFor(CALM);

    assertThat(nextEdit(D).timeMillis()).isLessThan(fleet.server(A).wallMillis() + 2_000);
  }

  private void leaveTwoClocksOfWhichOneIsSlow() {
    fleet.runFor(CALM);
    fleet.crash(A, B, C);
    fleet.network().cut(D, F);
    fleet.restart(D);
    fleet.runFor(CALM);
    fleet.crash(F);
    setClocks(Duration.ofSeconds(-200), E);
  }

  @Test
  void timesAreMarkedFromASetBackUntilTheBoardHasItsFormerTimeAgain() {
    assertThat(nextEdit(D).isTimeUncertain()).isFalse();
    setClocks(Duration.ofSeconds(-200), A, B, C, D, E, F);

    Event.Edit first = nextEdit(D);
    fleet.restart(D, E, F);
    fleet.runFor(CALM);
    fleet.wipe(F);
    fleet.restart(F);
    fleet.runFor(CALM);
    fleet.runFor(CALM);
    Event.Edit second = nextEdit(F);
    setClocks(Duration.ZERO, A, B, C, D, E, F);

    assertThat(List.of(first, second, editAt(first.seq(), F)))
        .allMatch(Event.Edit::isTimeUncertain);
    assertThat(nextEdit(D).isTimeUncertain()).isFalse();
    assertNextEditIsDatedNow(D);
  }

  @Test
  void anErrorThatAllClocksShareGoesIntoTheTimesAndNoFurther() {
    long rightMillis = timeOfNextEdit(D);
    setClocks(Duration.ofHours(1), A, B, C, D, E, F);

    Event.Edit edit = nextEdit(D);

    assertThat(edit.timeMillis() - rightMillis).isGreaterThan(Duration.ofHours(1).toMillis());
    assertThat(edit.isTimeUncertain()).isFalse();
    fleet.settle();
  }

  private Event.Edit nextEdit(ServerId via) {
    Submission edit = fleet.planner("omar").via(via).unstamped().submit(north);
    fleet.runUntil(edit::isConfirmed);
    return editAt(edit.seq(), via);
  }

  private Event.Edit editAt(long seq, ServerId via) {
    return ((Answer.Edits) ask(new Request.History("north", seq - 1, 1), via)).events().get(0);
  }

  private void setClocks(Duration error, ServerId... servers) {
    for (ServerId server : servers) {
      fleet.server(server).setClock(error.toMillis());
    }
    fleet.runFor(CALM);
  }

  private void assertNextEditIsDatedNow(ServerId via) {
    assertThat(timeOfNextEdit(via)).isCloseTo(fleet.server(A).wallMillis(), within(2_000L));
  }

  private long timeOfNextEdit(ServerId via) {
    return timeOf(fleet.planner("ines").via(via).submit(north), via);
  }

  private long timeOf(Submission edit, ServerId via) {
    fleet.runUntil(edit::isConfirmed);
    return editAt(edit.seq(), via).timeMillis();
  }
}
