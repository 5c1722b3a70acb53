package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.sim.fleet.Submission;

/** An operator has written servers off, and one of them turns out to be alive. */
final class DecreeTest extends Story {
  @Test
  void aServerThatWasWrittenOffIsAddedAgainWithoutTheOrderThatWasLost() {
    begin(THREE);
    fleet.restart(D);
    fleet.runUntil(() -> board.hasView(D, E, F) && !board.hasSequencer(D));
    network.cut(D, F);
    network.cut(E, F);
    fleet.runUntil(() -> board.hasSequencer(D));
    fleet.runFor(MOMENT); // D and E have delivered a pass of the token, and F never hears of it.

    fleet.crash(E);
    network.partition(List.of(D));
    groupOn(F).acceptLoss(List.of(F));
    fleet.runUntil(() -> board.hasView(F));
    Submission edit = confirmVia(F);
    fleet.runFor(AGES);

    // The first that D hears of the decree is that the directory wants it back.
    fleet.restart(F);
    fleet.runFor(AGES);
    network.mend(D, F);
    fleet.runFor(ofSeconds(2));

    assertThat(board.hasView(D, F)).isTrue();
    assertThat(board.on(D).appliedEdits()).containsExactly(edit.id());
  }

  private Group groupOn(ServerId server) {
    return board.on(server).replica().group();
  }
}
