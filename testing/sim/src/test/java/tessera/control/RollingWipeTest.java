package tessera.control;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** Disks are replaced the moment that the last server is ready, while boards move. */
final class RollingWipeTest extends FleetScenario {
  private static final List<ServerId> SERVERS =
      List.of(
          SimulatedFleet.A,
          SimulatedFleet.B,
          SimulatedFleet.C,
          SimulatedFleet.D,
          SimulatedFleet.E,
          SimulatedFleet.F,
          SimulatedFleet.G);

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("wipe.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyServerBecomesReadyAndNoBoardIsLeftWaiting(int seed) {
    begin(seed, SERVERS.size(), seed % 2 == 0 ? 3 : 64);
    List<SimulatedBoard> boards = makeBoards(5);
    var random = new Random(seed);
    for (int round = 0; round < 10; round++) {
      ServerId wiped = SERVERS.get(random.nextInt(SERVERS.size()));
      ServerId other = SERVERS.get(random.nextInt(SERVERS.size()));
      SimulatedBoard board = boards.get(random.nextInt(boards.size()));
      List<Command> commands =
          List.of(
              new Command.Resize(board.name(), random.nextBoolean() ? 3 : 5),
              new Command.Drain(wiped),
              new Command.Drain(other),
              new Command.Undrain(wiped),
              new Command.Undrain(other));
      if (random.nextBoolean()) {
        fleet.planner("ines").via(other).submit(board);
        ask(commands.get(random.nextInt(commands.size())), other);
        fleet.runFor(ofMillis(random.nextInt(300)));
      }
      fleet.wipe(wiped);
      fleet.runFor(
          random.nextInt(10) == 0
              ? ofSeconds(35).plusMillis(random.nextInt(3_000))
              : ofMillis(random.nextInt(500)));
      fleet.restart(wiped);
      if (random.nextInt(3) == 0) {
        fleet.runFor(ofMillis(random.nextInt(300)));
        fleet.restart(wiped);
      }
      fleet.runUntil(() -> fleet.server(wiped).isReady());
    }

    boards.forEach(board -> confirm(board, SimulatedFleet.A));
    assertThat(boards).allMatch(board -> board.roster().size() >= 3);
  }
}
