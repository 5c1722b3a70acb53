package tessera.group;

import static java.time.Duration.ofMillis;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** Shows the open bugs of a server that has no time to spare. It is A, and orders ten boards. */
final class FullServerTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(3));
  private final List<SimulatedBoard> boards =
      IntStream.range(0, 10).mapToObj(i -> fleet.createBoard("board-" + i, A, B, C)).toList();

  /** Processors count for 20 points less than the loop, so A is 100% busy, and the others 80%. */
  @BeforeEach
  void fill() {
    for (var server : fleet.servers()) {
      int percent = server.equals(fleet.server(A)) ? 120 : 100;
      server.inNextTurn(() -> server.node(0).stack().setProcessors(percent, 0));
    }
    editFor(3_000);
  }

  @Test
  @ExpectedToFail(value = "only busy boards' tokens move", withExceptions = Violation.class)
  void itPassesOnSomeTokensOfQuietBoards() {
    Violation.require(
        boards.stream().anyMatch(board -> !board.hasSequencer(A)),
        "load is balanced",
        "a full server has kept every token");
  }

  @Test
  @ExpectedToFail(value = "it is suspected after 200 ms", withExceptions = Violation.class)
  void aLongCollectionChangesNoView() {
    long view = boards.get(0).on(B).view().number();

    fleet.pause(A);
    editFor(300);
    fleet.resume(A);
    editFor(500);

    Violation.require(
        boards.get(0).on(B).view().number() == view,
        "a backlog changes no view",
        "a pause of 300 ms has changed one");
  }

  private void editFor(long millis) {
    for (int round = 0; round < millis / 5; round++) {
      fleet.planner("ines").via(B).submit(boards.get(round % boards.size()));
      fleet.runFor(ofMillis(5));
    }
  }
}
