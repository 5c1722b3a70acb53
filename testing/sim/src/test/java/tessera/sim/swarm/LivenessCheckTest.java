package tessera.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.ObservedReplica;

/**
 * West has voted for a move, and then east, the decider, stops. The check knows only of the faults
 * that were dealt through {@link PermanentFaults}, so any other stands in for a defect.
 */
final class LivenessCheckTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(6));
  private final RandomChoices random = new RandomChoices(fleet.world().newRandom());
  private final PermanentFaults faults = new PermanentFaults(fleet, random);
  private final SimulatedBoard east = fleet.createBoard("east", D, E, F);
  private final SimulatedBoard west = fleet.createBoard("west", A, B, C);

  @BeforeEach
  void fallIntoDoubt() {
    var move = fleet.planner("ines").via(D).withAttempts(1).submit(east.part(), west.part());
    fleet.runUntil(
        () -> west.replicas().stream().anyMatch(replica -> replica.holds().contains(move.id())));
    fleet.crash(D, E, F);
    fleet.runFor(Duration.ofSeconds(3));
  }

  /** Seed 7029728. */
  @Test
  void aBoardMayRefuseReadsWhileItsDeciderHasNoMajority() {
    List.of(D, E).forEach(server -> faults.disable(server, () -> {}));

    demandARead();

    assertThat(west.replicas()).allMatch(ObservedReplica::isInDoubt);
  }

  @Test
  void aBoardMayNotStayInDoubtIfItsDeciderShouldWork() {
    faults.disable(D, () -> {});

    assertRefusalIsAViolation();
  }

  @Test
  void aBoardThatIsNotTheDeciderExcusesNothing() {
    var lost = List.of(fleet.addServer().id(), fleet.addServer().id());
    fleet.runFor(Duration.ofSeconds(1));
    fleet.createBoard("yard", A, lost.get(0), lost.get(1));
    lost.forEach(server -> faults.disable(server, () -> fleet.crash(server)));

    assertRefusalIsAViolation();
  }

  private void assertRefusalIsAViolation() {
    assertThatThrownBy(this::demandARead)
        .isInstanceOf(Violation.class)
        .hasMessageContaining("west takes no read");
  }

  private void demandARead() {
    new LivenessCheck(fleet, Swarm.draw(random), random, faults)
        .demand(west, west.roster(), "read", planner -> planner.read(west));
  }
}
