package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.E;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Command;
import tessera.sim.fleet.SimulatedBoard;

/** Tests which replicas a board keeps if it shrinks just after a server has died. */
final class ShrinkBesideFailureTest extends FleetScenario {
  @Test
  void noBoardKeepsTheDeadServer() {
    begin(1, 5);
    List<SimulatedBoard> boards =
        IntStream.range(0, 10).mapToObj(i -> fleet.requestBoard("b" + i, 5, List.of())).toList();
    await(() -> boards.stream().allMatch(SimulatedBoard::isCreated));
    fleet.runFor(CALM);
    fleet.crash(E);
    fleet.runFor(Duration.ofSeconds(2));

    boards.forEach(board -> order(new Command.Resize(board.name(), 3), A));
    await(() -> boards.stream().allMatch(board -> board.roster().size() == 3));

    assertThat(boards).noneMatch(board -> board.roster().contains(E));
  }
}
