package tessera.group;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.world.RarePath.ROSTERS_PROPOSED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/**
 * A swap lasts a few milliseconds, so the faults of the random runs seldom meet one. Here they all
 * do, while the fleet's checkers judge every edit and read. One disk at most goes bad.
 */
final class SwapUnderFaultsTest extends GroupScenario {
  private static final List<ServerId> INVOLVED = List.of(D, E, F, G);
  private static final int FAULTS = 6;

  @SuppressWarnings("NullAway.Init")
  private RandomGenerator random;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noEditIsLostAndNoReadIsStale(long seed) {
    beginOnSeed(seed, THREE);
    random = fleet.world().newRandom();
    SimulatedServer spare = fleet.addServer();
    fleet.runUntil(spare::isReady);
    fleet.order(new Command.Drain(D), A, 1);
    fleet.runUntil(() -> board.hasView(D, E, F, G));
    ServerId unlucky = anyServer();
    SimulatedFolder.Image image = fleet.server(unlucky).image();
    if (random.nextBoolean()) {
      network.cut(E, F); // The leaver then helps to install the swap.
    }
    fleet.runUntil(() -> fleet.count(ROSTERS_PROPOSED) > 0);

    var edits = new ArrayList<Submission>();
    int spoilsAt = random.nextInt(2 * FAULTS);
    for (int fault = 0; fault < FAULTS; fault++) {
      boolean isSoon = fault == 0 || random.nextBoolean();
      fleet.runFor(Duration.ofNanos(random.nextLong(isSoon ? 1_000_000 : 2_000_000_000)));
      if (fault == spoilsAt) {
        fleet.server(unlucky).restoreDisk(image);
        fleet.restart(unlucky);
      } else {
        disturb();
      }
      for (ServerId server : INVOLVED) {
        var planner = fleet.planner(server + "-" + fault).via(server);
        edits.add(planner.submit(board));
        planner.read(board);
      }
    }

    recover();
    assertThat(edits).allMatch(Submission::isConfirmed);
  }

  private void disturb() {
    ServerId one = anyServer();
    ServerId other = anyServer();
    switch (random.nextInt(4)) {
      case 0 -> fleet.restart(one);
      case 1 -> network.cutOneWay(one, other);
      case 2 -> network.heal();
      default -> {
        network.heal();
        network.partition(one.equals(other) ? List.of(one) : List.of(one, other));
      }
    }
  }

  private ServerId anyServer() {
    return INVOLVED.get(random.nextInt(INVOLVED.size()));
  }
}
