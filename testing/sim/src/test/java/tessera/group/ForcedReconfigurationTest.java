package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedFolder;

/** Tests what happens when an operator has declared servers lost and one of them is still alive. */
final class ForcedReconfigurationTest extends GroupScenario {
  @Test
  void aServerThatWasWrittenOffIsAddedAgainWithoutTheOrderThatWasLost() {
    begin(THREE);
    fleet.restart(D);
    fleet.runUntil(() -> board.hasView(D, E, F) && !board.hasSequencer(D));
    ServerId passer = board.sequencer().orElseThrow();
    ServerId survivor = passer.equals(E) ? F : E;
    // Until shortly before the token returns. After a longer silence the survivor may report D
    // down, and the directory would then not want it back.
    fleet.runFor(ofSeconds(8));
    assertThat(board.hasSequencer(passer)).isTrue();
    network.cut(D, survivor);
    network.cut(passer, survivor);
    fleet.runUntil(() -> board.hasSequencer(D));
    fleet.runFor(MOMENT); // A pass of the token is delivered, and the survivor never hears of it.

    fleet.crash(passer);
    network.partition(List.of(D));
    fleet.server(survivor).inNextTurn(() -> groupOn(survivor).acceptLoss(List.of(survivor), 0));
    fleet.runUntil(() -> board.hasView(survivor));
    Submission edit = confirmVia(survivor);
    fleet.runFor(AGES);

    // D learns of the forced reconfiguration only when the directory wants it back.
    fleet.restart(survivor);
    fleet.server(survivor).inNextTurn(() -> groupOn(survivor).vouch());
    fleet.runFor(AGES);
    network.repair(D, survivor);
    fleet.runFor(ofSeconds(2));

    assertThat(board.hasView(D, survivor)).isTrue();
    assertThat(board.on(D).appliedEdits()).containsExactly(edit.id());
  }

  @Test
  void aSurvivorsOldDiskIsSetAsideThoughItFirstHearsOfTheForcedRosterThatNamesIt() {
    begin(THREE);
    network.partition(List.of(F));
    confirmManyVia(D, 3);
    fleet.runFor(ofSeconds(1));
    SimulatedFolder.Image withLostOrder = fleet.server(E).image();
    fleet.wipe(D, E);
    network.heal();
    fleet.restart(E);
    fleet.runFor(AGES);
    fleet.order(new Command.AcceptLoss(List.of(D), board.name(), true), A, 1);
    fleet.runUntil(() -> groupOn(F).roster().isDecreed());
    Roster forced = groupOn(F).roster();
    confirmVia(F);
    recover();

    fleet.crash(E);
    fleet.server(E).restoreDisk(withLostOrder);
    network.partition(List.of(E));
    fleet.restart(E);
    // A tombstone or a mirror may still show that roster.
    fleet.server(E).inNextTurn(() -> groupOn(E).intend(forced, null));
    fleet.runFor(MOMENT);
    recover();

    assertThat(fleet.server(E).metric("set_aside_copies")).isOne();
  }

  private Group groupOn(ServerId server) {
    return board.on(server).replica().group();
  }
}
