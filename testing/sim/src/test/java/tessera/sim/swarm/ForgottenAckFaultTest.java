package tessera.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;

import java.time.Duration;
import java.util.HashSet;
import org.junit.jupiter.api.Test;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;

final class ForgottenAckFaultTest {
  /** Seed 3090230 gave a group two old disks, because flipped bits counted as a wipe. */
  @Test
  void anOldDiskStopsCountingAsOldOnlyIfTheFaultWipesIt() {
    var outcomes = new HashSet<Boolean>();
    for (long seed = 1; seed <= 8; seed++) {
      SimulatedFleet fleet = SimulatedFleet.withSeed(seed, FleetLayout.of(5));
      Swarm swarm = Swarm.draw(new RandomChoices(fleet.world().newRandom()));
      var context = new FaultContext(fleet, swarm, new Workload(fleet, swarm));
      fleet.foundCluster();
      fleet.runUntil(fleet.requestBoard("board", 5, fleet.serverIds())::isCreated);
      fleet.runFor(Duration.ofSeconds(1));
      assertThat(context.disks.allowsAgeing(D)).isTrue();

      ForgottenAckFault.spoil(context, fleet.server(D));

      boolean isWiped = fleet.server(D).disk().segments().isEmpty();
      assertThat(context.disks.allowsAgeing(E)).as("a second old disk").isEqualTo(isWiped);
      outcomes.add(isWiped);
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }
}
