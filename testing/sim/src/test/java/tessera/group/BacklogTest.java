package tessera.group;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.group.api.Group;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/**
 * Tests a server with so many active replicas that messages reach a replica before its step runs.
 */
final class BacklogTest extends GroupScenario {
  @Test
  void aSequencerTakesOffersFromAMemberThatItHasOnlyJustMet() {
    begin(THREE.withSmallSettings());
    List<SimulatedBoard> crowd =
        IntStream.range(0, 60).mapToObj(n -> fleet.createBoard("b" + n, A, B, D)).toList();
    fleet.restart(D);
    fleet.runUntil(() -> board.hasView(D, E, F) && !board.hasSequencer(D));
    fleet.runFor(MOMENT);
    network.cut(D, F);
    fleet.restart(F); // D will know of the new F only from the view.
    fleet.runUntil(() -> board.hasView(D, E, F));
    fleet.runUntil(() -> hasLoggedAsSequencer(F, D));
    Submission first = attemptVia(F);
    fleet.runFor(MOMENT);

    network.repair(D, F);
    fleet.runUntil(
        () -> {
          crowd.forEach(each -> each.on(D).replica().group().afterBarrier(() -> {}, () -> {}));
          return board.on(F).status() == Group.Status.MEMBER;
        });
    fleet.runFor(MOMENT);
    Submission second = confirmVia(F);

    assertThat(board.appliedEdits()).containsExactly(first.id(), second.id());
  }
}
