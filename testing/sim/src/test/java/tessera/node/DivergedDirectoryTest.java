package tessera.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import org.junit.jupiter.api.Test;
import tessera.group.api.Group;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.RarePath;

/**
 * Tests that one corrupt replica of the directory neither spreads to the servers that mirror it nor
 * stops them.
 */
class DivergedDirectoryTest {
  /** A, B and C hold the directory. */
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(6));

  @Test
  void mirrorsOutliveAnEditFromADivergedReplica() {
    corruptTheDirectoryOnC();

    fleet.createBoard("north", D, E, F);

    fleet.settle();
    assertThat(fleet.server(C).count(RarePath.REPLICAS_REBUILT)).isOne();
    assertThat(fleet.server(C).metric("mirror_resyncs_total")).isPositive();
  }

  @Test
  void aMirrorThatBeganFromADivergedSnapshotIsMended() {
    corruptTheDirectoryOnC();

    // Only C can give D its first snapshot.
    fleet.network().cut(D, B);
    fleet.network().cut(D, A);
    fleet.restart(D);
    fleet.runUntil(() -> fleet.directory().on(C).status() == Group.Status.DIVERGED);

    // C dies before it is rebuilt, so D goes on with the edits of a sound replica.
    fleet.crash(C);
    fleet.network().heal();
    fleet.createBoard("north", D, E, F);

    fleet.heal();
    fleet.settle();
    assertThat(fleet.server(D).metric("mirror_resyncs_total")).isPositive();
  }

  /**
   * An edit that is still in flight would expose the corruption before any mirror has copied it.
   */
  private void corruptTheDirectoryOnC() {
    fleet.foundCluster();
    fleet.runFor(ofSeconds(1));
    fleet.directory().on(C).replica().tamperWithDirectory();
  }
}
