package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/** Shows how far the harm goes if an operator vouches for an exact clone of an old disk. */
final class FalseVouchTest extends NorthScenario {
  @Test
  void aFalseVouchCostsOnlyTheEditsSinceTheCopy() {
    beginWithNorthOn(6, D, E, F);
    fleet.createBoard("south", A, B, E);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    confirmAddition("copied", D);
    SimulatedServer original = fleet.server(E);
    original.stayBooted(false);
    original.crash();
    SimulatedFolder.Image copy = original.image();
    fleet.restart(E);
    fleet.runFor(NOTICED);
    vouchForE();
    Answer lost = add("later", D);
    assertThat(addTo("south", "elsewhere", A)).isInstanceOf(Answer.Confirmed.class);

    // The clone has the original's place, and nothing of its memory.
    fleet.crash(D, E);
    original.restoreDisk(copy);
    fleet.restart(E);
    fleet.network().heal();
    fleet.runFor(AGES);
    assertThat(add("refused", F)).as("without a vouch").isInstanceOf(Answer.Refused.class);
    vouchForE();

    assertThat(stateVia(F)).contains("before", "copied").doesNotContain("later");
    assertThat(add("next", F)).isInstanceOf(Answer.Confirmed.class).isEqualTo(lost);
    assertThat(stateOf("south", E)).contains("elsewhere");
  }

  private void vouchForE() {
    order(new Command.Vouch(List.of(E), "north", true), A);
    fleet.runFor(NOTICED);
  }
}
