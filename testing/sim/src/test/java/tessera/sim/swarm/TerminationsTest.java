package tessera.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.B;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;

final class TerminationsTest {
  /** In seed 3078447, a leftover restart revived the server that a later check had killed. */
  @Test
  void aServerThatExitsAfterTheFaultsHaveEndedLeavesNoRestartBehind() {
    for (long seed = 1; seed <= 8; seed++) {
      SimulatedFleet fleet = SimulatedFleet.withSeed(seed, FleetLayout.of(4));
      Swarm swarm = Swarm.draw(new RandomChoices(fleet.world().newRandom()));
      var context = new FaultContext(fleet, swarm, new Workload(fleet, swarm));
      fleet.foundCluster();
      Terminations.terminate(context, fleet.server(B));
      assertThat(fleet.server(B).isTerminating()).isTrue();

      context.close();
      assertThat(fleet.server(B).isUp()).isTrue();
      fleet.crash(B);
      fleet.runFor(Duration.ofNanos(swarm.longestOutageNanos()));

      assertThat(fleet.server(B).isUp()).as("B is up again in seed %d", seed).isFalse();
    }
  }
}
