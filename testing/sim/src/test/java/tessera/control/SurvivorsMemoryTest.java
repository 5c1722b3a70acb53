package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.sim.world.ObservedReplica;

/** A sole survivor is rebuilt from its disk, since no peer is left to outvote its memory. */
final class SurvivorsMemoryTest extends NorthScenario {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSoleSurvivorSpreadsNoFlippedBit(boolean changesTheHash) {
    loseTheOthers();
    ObservedReplica survivor = north.on(D).replica();
    if (changesTheHash) {
      survivor.tamper();
    } else {
      survivor.tamperBehindTheHash();
    }

    acceptLossOf(E, F);
    fleet.restart(E, F);
    fleet.runFor(AGES);
    confirmAddition("after", E);

    assertThat(List.of(stateVia(D), stateVia(E), stateVia(F)))
        .allSatisfy(it -> assertThat(it).contains("before", "after").doesNotContain("ghost"));
  }

  @Test
  void theEditsThatItReplaysKeepTheirNumbers() {
    loseTheOthers();

    acceptLossOf(E, F);

    var page = (Answer.Edits) ask(new Request.History("north", 0, 9), D);
    assertThat(page.events()).map(edit -> edit.seq()).containsExactly(1L);
  }

  private void loseTheOthers() {
    beginWithNorthOn(6, D, E, F);
    fleet.wipe(E, F);
    fleet.runFor(NOTICED);
  }
}
