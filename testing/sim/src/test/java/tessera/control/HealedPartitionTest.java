package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;

/** Shows how far the harm goes if the servers that were declared lost are only cut off. */
final class HealedPartitionTest extends TwoDirectoriesScenario {
  @Test
  void onlyOneSideConfirmsSecondsAfterTheHealAndTheOtherKeepsItsEdits() {
    beginUnchecked(FleetLayout.of(5));
    fleet.createBoard("north", A, B, C);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(A, B));
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    confirm("old side", A);
    confirm("new side", C);

    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(List.of(add("late", A), add("later", C)))
        .filteredOn(Answer.Confirmed.class::isInstance)
        .hasSize(1);
    assertThat(keptOn(A)).contains("old side");
    assertThat(keptOn(C)).contains("new side");
  }

  private String keptOn(ServerId server) {
    var read = (Answer.Found) ask(new Request.Read("north", OptionalLong.of(0)), server);
    return new String(read.snapshot().stateJson(), StandardCharsets.UTF_8);
  }
}
