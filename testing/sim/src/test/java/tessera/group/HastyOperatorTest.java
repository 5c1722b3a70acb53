package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/**
 * An operator takes a board's servers through random upkeep, and stops or wipes each the moment
 * that an all-clear allows it. Copies take longer than any timeout, and servers pause meanwhile.
 */
final class HastyOperatorTest extends HistoryScenario {
  private static final int STEPS = 4;

  @SuppressWarnings("NullAway.Init")
  private RandomGenerator random;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyAllClearLeavesThreeWholeCopiesOfTheHistory(long seed) {
    fleet = SimulatedFleet.withSeed(seed, THREE.withSmallSettings().withLanes(2));
    network = fleet.network();
    random = fleet.world().newRandom();
    for (int made = random.nextInt(2); made < 2; made++) {
      board = fleet.createBoard("quay-" + made, D, E, F); // The second is on another lane.
    }
    makeHistory();

    for (int step = 0; step < STEPS; step++) {
      SimulatedServer spare = fleet.addServer();
      fleet.runUntil(spare::isReady);
      fleet.serverIds().forEach(server -> network.narrow(server, NARROW_BYTES_PER_SECOND));
      ServerId server = anyMember();
      await(() -> mayStop(server));
      switch (random.nextInt(3)) {
        case 0 -> replaceDisk(server);
        case 1 -> replaceMachine(server);
        default -> drainAndWipe(server);
      }
      assertThat(wholeCopies()).as("after step %d, on %s", step, server).isGreaterThanOrEqualTo(3);
      network.heal();
    }
  }

  private void replaceDisk(ServerId server) {
    fleet.server(server).wipe(1 + random.nextInt(2));
    fleet.restart(server);
    await(() -> fleet.server(server).isReady());
  }

  private void replaceMachine(ServerId server) {
    fleet.wipe(server);
    await(() -> ask(new Command.Remove(server)) instanceof Report.Accepted);
    await(
        () ->
            ask(new Command.Status()) instanceof Report.Fleet status
                && status.moving() == 0
                && status.silent().isEmpty());
    fleet.restart(server); // It may be a seed, which new servers need.
  }

  private void drainAndWipe(ServerId server) {
    await(() -> ask(new Command.Drain(server)) instanceof Report.Accepted);
    fleet.runFor(ofSeconds(5));
    ServerId paused = anyMember();
    fleet.pause(paused);
    fleet.runFor(ofSeconds(1 + random.nextInt(20)));
    fleet.resume(paused);
    await(
        () ->
            ask(new Command.Status()) instanceof Report.Fleet status
                && status.cleared() != null
                && status.cleared().contains(server));
    fleet.wipe(server);
    fleet.restart(server);
  }

  private ServerId anyMember() {
    return board.roster().get(random.nextInt(board.roster().size()));
  }

  private void await(BooleanSupplier allClear) {
    for (int polls = 0; !allClear.getAsBoolean(); polls++) {
      assertThat(polls).as("polls until the all-clear").isLessThan(1_000);
      fleet.runFor(ofMillis(500));
    }
  }
}
