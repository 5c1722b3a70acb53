package tessera.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;

/** Tests what the status says of boards that work badly, or that may work out of its sight. */
class StatusTest extends FleetScenario {
  private SimulatedBoard north;

  @BeforeEach
  void makeNorth() {
    begin(1, 5);
    north = fleet.createBoard("north", C, D, E);
    fleet.settle();
  }

  @Test
  void aBoardWhoseMajorityIsCutOffMayWorkThere() {
    fleet.isolate(D, E);
    confirm(north, D);

    assertThat(status(A).troubles())
        .singleElement()
        .extracting(Report.Trouble::board, Report.Trouble::mayWorkOn)
        .containsExactly("north", List.of(D, E));
    assertThat(status(D).troubles())
        .singleElement()
        .extracting(Report.Trouble::board, Report.Trouble::mayWorkOn)
        .containsExactly(".directory", List.of(A, B, C));
  }

  @Test
  void serversThatKeepStoppingAreSlowAndHoldUpTheBoardThatNeedsThem() {
    fleet.createBoard("south", A, B, D);

    keepStopping(400, D, E);

    Report.Fleet status = status(A);
    assertThat(status.slow()).containsExactly(D, E);
    assertThat(status.slowBoards()).containsExactly(new Report.SlowBoard("north", List.of(D, E)));
    fleet.runFor(Duration.ofSeconds(11));
    assertThat(status(A).slow()).isEmpty();
    assertThat(status(A).slowBoards()).isEmpty();
  }

  @Test
  void aSequencerWhoseStopsRaiseNoSuspicionHoldsUpItsBoard() {
    keepStopping(180, C);

    assertThat(status(A).slowBoards()).contains(new Report.SlowBoard("north", List.of(C)));
  }

  @Test
  void serversWithSlowDisksAreSlow() {
    List.of(D, E).forEach(id -> fleet.server(id).disk().slowDown(MILLISECONDS.toNanos(400)));
    for (int edit = 0; edit < 8; edit++) {
      confirm(north, C);
    }

    assertThat(status(A).slowBoards())
        .containsExactly(new Report.SlowBoard("north", List.of(D, E)));
  }

  private void keepStopping(long millis, ServerId... servers) {
    for (int stop = 0; stop < 8; stop++) {
      fleet.pause(servers);
      fleet.runFor(Duration.ofMillis(millis));
      fleet.resume(servers);
      fleet.runFor(Duration.ofMillis(200));
    }
  }
}
