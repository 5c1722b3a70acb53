package tessera.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;

import org.junit.jupiter.api.Test;
import tessera.group.api.Group;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** Tests when a server with an empty disk records which cluster it belongs to. */
final class ClusterIdTest {
  /** Seed 7137462. A, B and C are the seeds. */
  @Test
  void aServerThatHasRejoinedABoardKnowsItsClusterThoughItNeverSawTheDirectory() {
    SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(5));
    SimulatedBoard board = fleet.createBoard("north", C, D, E);
    fleet.runFor(ofSeconds(1));

    // A names the cluster, but one seed of three is not believed until a second has passed.
    fleet.crash(B);
    fleet.wipe(C);
    fleet.restart(C);
    fleet.runFor(ofMillis(300));
    fleet.crash(A);
    fleet.runUntil(() -> board.isOn(C) && board.on(C).status() == Group.Status.MEMBER);

    // An edit that only C and D can confirm shows that C's disk is no longer empty.
    fleet.crash(E);
    fleet.runUntil(fleet.planner("ines").via(D).submit(board)::isConfirmed);
    assertThat(fleet.directory().isOn(C)).isFalse();

    // No other seed can name the cluster now, and after a restart the board needs all three.
    fleet.restart(C, D, E);

    fleet.runUntil(() -> board.hasView(C, D, E) && board.isCaughtUp());
  }
}
