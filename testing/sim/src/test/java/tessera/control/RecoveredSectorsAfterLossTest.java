package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.sim.fleet.FleetLayout;

final class RecoveredSectorsAfterLossTest extends TwoSidesScenario {
  @Test
  void theEditsThatTheSurvivorCouldNotReadBecomeAKeptCopy() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    for (int i = 0; i < 40; i++) {
      assertThat(add("berth" + i, F)).isInstanceOf(Answer.Confirmed.class);
    }
    fleet.runFor(NOTICED);
    fleet.crash(D, E, F);
    fleet.server(F).disk().spoilContent(0.8, 1);
    fleet.restart(F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    await(() -> add("later", F) instanceof Answer.Confirmed);
    assertThat(stateOf("north", F)).doesNotContain("berth39");

    fleet.crash(F);
    fleet.server(F).disk().recoverSectors();
    fleet.restart(F);
    fleet.runFor(AGES);

    assertThat(keptStatesOf("north", A)).singleElement().asString().contains("berth39");
  }
}
