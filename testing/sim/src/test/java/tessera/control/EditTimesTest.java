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
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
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
    requireTheRightTimeBesideASlowClock();
  }

  @Test
  @ExpectedToFail(
      value = "nothing says which of two steady clocks is right",
      withExceptions = Violation.class)
  void norDoesOneThatWasSlowBeforeItWasFirstHeard() {
    setClocks(Duration.ofSeconds(-200), E);

    requireTheRightTimeBesideASlowClock();
  }

  private void requireTheRightTimeBesideASlowClock() {
    fleet.runFor(CALM);
    fleet.crash(A, B, C);
    fleet.network().cut(D, F);
    fleet.restart(D);
    fleet.runFor(CALM);
    fleet.crash(F);
    setClocks(Duration.ofSeconds(-200), E);

    long lagMillis = fleet.server(D).wallMillis() - timeOfNextEdit(D);

    require(lagMillis < 2_000, "one slow clock moves no time", "it is %d ms behind", lagMillis);
  }

  @Test
  @ExpectedToFail(
      value = "it looks like the correction of clocks that were ahead",
      withExceptions = Violation.class)
  void aRightTimeIsNotSetBackWhenEveryClockFallsBehind() {
    long rightMillis = timeOfNextEdit(D);

    setClocks(Duration.ofSeconds(-200), A, B, C, D, E, F);

    long laterMillis = timeOf(fleet.planner("omar").via(D).unstamped().submit(north), D);
    require(laterMillis >= rightMillis, "times never decrease", "it is dated %d", laterMillis);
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
    var page = (Answer.Edits) ask(new Request.History("north", edit.seq() - 1, 1), via);
    return page.events().get(0).timeMillis();
  }
}
