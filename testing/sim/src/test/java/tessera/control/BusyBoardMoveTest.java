package tessera.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.Submission;

/** Tests that boards' rates reach the directory, and that busy boards move apart. */
class BusyBoardMoveTest extends FleetScenario {
  private boolean isLoaded = true;
  private long longestWaitNanos;

  @Test
  void twoBusyBoardsMoveApartWithoutDelayingAnEditAndThenStay() {
    List<SimulatedBoard> pair = twoBoardsOnTheSameServers();
    SimulatedBoard heavy = pair.get(0);
    SimulatedBoard light = pair.get(1);
    load(heavy, 700);
    load(light, 550);

    await(() -> light.roster().size() == 3 && Collections.disjoint(light.roster(), heavy.roster()));
    fleet.runFor(Duration.ofSeconds(1));
    long views = total("views_installed_total");
    long requests = total("directory_requests_total");
    fleet.runFor(CALM.dividedBy(2));

    assertThat(total("views_installed_total")).isEqualTo(views);
    assertThat(total("directory_requests_total")).isEqualTo(requests);
    isLoaded = false;
    assertNoEditFailed();
    assertThat(longestWaitNanos).isLessThan(150 * MILLIS);
    fleet.settle();
  }

  @Test
  void aBurstIsNotReportedButASteadyRateIsAndSoIsItsEnd() {
    begin(2, 3);
    SimulatedBoard board = makeBoards(1).get(0);
    fleet.runFor(CALM);
    long requests = total("directory_requests_total");
    for (int i = 0; i < 500; i++) {
      edits.add(fleet.planner("planner " + i % 20).submit(board));
    }
    fleet.runFor(CALM);
    assertThat(total("directory_requests_total")).isEqualTo(requests);

    load(board, 400);
    fleet.runFor(CALM.multipliedBy(2));
    assertThat(recordedRate(board)).isBetween(300, 440);
    assertThat(total("directory_requests_total")).isEqualTo(requests + 1);

    isLoaded = false;
    await(() -> recordedRate(board) == 0);
    fleet.settle();
  }

  @Test
  void aSurgeIsNotReportedForABoardWithALongHistory() {
    begin(4, 3);
    SimulatedBoard board = makeBoards(1).get(0);
    load(board, 150);
    fleet.runFor(CALM.multipliedBy(25));

    load(board, 300);
    fleet.runFor(CALM.multipliedBy(3).dividedBy(2));
    assertThat(recordedRate(board)).isZero();

    await(() -> recordedRate(board) > 0);
    isLoaded = false;
    fleet.settle();
  }

  @Test
  void aBoardIsNotPlacedByLoadWhileManyQuietOnesDwarfIt() {
    begin(3, 3);
    List<SimulatedBoard> boards = makeBoards(8);
    SimulatedBoard busy = boards.get(0);
    load(busy, 300);
    await(() -> recordedRate(busy) > 0);

    boards.subList(1, 8).forEach(quiet -> load(quiet, 210));

    await(() -> recordedRate(busy) == 0);
    isLoaded = false;
    assertNoEditFailed();
    fleet.settle();
  }

  private List<SimulatedBoard> twoBoardsOnTheSameServers() {
    begin(1, 9);
    List<SimulatedBoard> boards = makeBoards(12);
    fleet.runFor(CALM.multipliedBy(2));
    for (SimulatedBoard one : boards) {
      for (SimulatedBoard other : boards) {
        if (!one.equals(other) && one.roster().containsAll(other.roster())) {
          return List.of(one, other);
        }
      }
    }
    throw new AssertionError("no two boards have the same servers");
  }

  private void load(SimulatedBoard board, int editsPerSecond) {
    SimulatedClient planner = fleet.planner("of " + board.name()).via(board.roster().get(0));
    editAgain(board, planner, SECONDS / editsPerSecond);
  }

  private void editAgain(SimulatedBoard board, SimulatedClient planner, long gapNanos) {
    if (isLoaded) {
      long sentNanos = fleet.world().nanos();
      Submission edit = planner.submit(board);
      edits.add(
          edit.whenOver(
              unused ->
                  longestWaitNanos =
                      Math.max(longestWaitNanos, fleet.world().nanos() - sentNanos)));
      fleet.world().after(gapNanos, () -> editAgain(board, planner, gapNanos));
    }
  }

  private int recordedRate(SimulatedBoard board) {
    return requireNonNull(fleet.server(A).directory().board(board.name())).reportedRate();
  }

  private long total(String metric) {
    return fleet.servers().stream().mapToLong(server -> server.metric(metric)).sum();
  }
}
