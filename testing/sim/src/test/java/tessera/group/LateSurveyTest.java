package tessera.group;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import org.junit.jupiter.api.Test;
import tessera.api.Command;
import tessera.api.Report;
import tessera.sim.fleet.Submission;

class LateSurveyTest extends GroupScenario {
  @Test
  void aBoardIsNotCalledStalledBecauseItsOnlyMemberInReachMissesTheSecondSurvey() {
    begin(THREE);
    network.cut(A, E);
    network.cut(A, F);
    Submission status = fleet.order(new Command.Status(), A, 1);
    fleet.runFor(MOMENT.multipliedBy(5));

    network.cut(A, D);

    var report = (Report.Fleet) answerTo(status);
    assertThat(report.silent()).containsExactly(E, F);
    assertThat(report.troubles()).isEmpty();
    confirmVia(D);
  }
}
