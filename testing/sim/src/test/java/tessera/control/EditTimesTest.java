package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests the times that edits get during and after a fault of clocks. A's clock is always right. */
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

  private void setClocks(Duration error, ServerId... servers) {
    for (ServerId server : servers) {
      fleet.server(server).setClock(error.toMillis());
    }
    fleet.runFor(CALM);
  }

  private void assertNextEditIsDatedNow(ServerId via) {
    Submission edit = fleet.planner("ines").via(via).submit(north);
    fleet.runUntil(edit::isConfirmed);
    long nowMillis = fleet.server(A).wallMillis();
    var page = (Answer.Edits) ask(new Request.History("north", edit.seq() - 1, 1), via);
    assertThat(page.events().get(0).timeMillis()).isCloseTo(nowMillis, within(2_000L));
  }
}
