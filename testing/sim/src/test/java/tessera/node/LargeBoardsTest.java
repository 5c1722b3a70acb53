package tessera.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Report;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedWatch;
import tessera.sim.world.SimulatedServer;

/** Tests boards that are large for their servers' heaps or links. D holds none of them. */
final class LargeBoardsTest {
  private static final long HEAP_BYTES = 2 << 20;

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 8})
  void theCopiesThatAllLanesQueueForCutsStayWithinHalfOfTheHeap(int lanes) {
    SimulatedFleet fleet = withSmallHeaps(FleetLayout.of(4).withLanes(lanes));
    SimulatedBoard[] boards =
        IntStream.range(0, 4)
            .mapToObj(i -> boardOf(fleet, "b" + i, 20))
            .toArray(SimulatedBoard[]::new);
    SimulatedClient reader = fleet.planner("omar").via(D).withAttempts(1);
    fleet.network().narrow(D, 1_000_000);

    long mostBytes = 0;
    for (int read = 0; read < 300; read++) {
      reader.readCut(boards);
      fleet.runFor(ofMillis(10));
      for (SimulatedServer server : fleet.servers()) {
        mostBytes = Math.max(mostBytes, server.metric("routing_outsize_bytes"));
      }
    }

    Violation.require(
        mostBytes <= HEAP_BYTES / 2,
        "readers cannot fill a server's heap",
        "%d bytes were queued in a heap of %d",
        mostBytes,
        HEAP_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aServerCanBeDrainedOntoAnEmptyOneWithTheSameHeap(int lanes) {
    SimulatedFleet fleet = withSmallHeaps(FleetLayout.of(4).withLanes(lanes));
    SimulatedBoard board = boardOf(fleet, "north", 108);
    assertThat(fleet.server(A).metric("board_state_bytes"))
        .isLessThan(fleet.server(D).metric("board_state_limit_bytes"));

    assertThat(fleet.ask(new Command.Drain(A), B)).isInstanceOf(Report.class);
    fleet.runFor(ofMinutes(2));

    Violation.require(
        !board.roster().contains(A), "a drain ends", "the roster is %s", board.roster());
  }

  @Test
  void aCrowdThatOpensOneBoardDoesNotSilenceTheWatchesOfOthers() {
    var fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4));
    SimulatedBoard popular = boardOf(fleet, "popular", 120);
    List<SimulatedBoard> others =
        IntStream.range(0, 12).mapToObj(i -> boardOf(fleet, "b" + i, 0)).toList();
    List<SimulatedWatch> watches =
        others.stream().map(fleet.planner("omar").via(D)::watch).toList();
    fleet.runUntil(() -> watches.stream().allMatch(SimulatedWatch::isUpToDate));
    fleet.network().narrow(D, 2_000_000); // One snapshot takes a quarter of a second.

    for (int watcher = 0; watcher < 200; watcher++) {
      fleet.planner("crowd").via(D).watch(popular);
    }
    fleet.runFor(ofMillis(500));
    for (SimulatedBoard board : others) {
      fleet.runUntil(fleet.planner("ines").via(A).submit(board)::isConfirmed);
    }
    fleet.runFor(ofSeconds(5));

    List<SimulatedWatch> silent =
        watches.stream()
            .filter(it -> !it.isUpToDate())
            .filter(it -> it.events().stream().noneMatch(Event.Stalled.class::isInstance))
            .toList();
    Violation.require(
        silent.isEmpty(),
        "a watcher soon hears of an edit or of a stall",
        "%d heard of neither",
        silent.size());
  }

  @Test
  void aServerThatRestartsWithASmallerHeapServesTheBoardsThatFit() {
    var fleet = SimulatedFleet.withSeed(1, FleetLayout.of(3).withSmallSettings());
    fleet.server(C).setHeap(16 * HEAP_BYTES);
    fleet.restart(C);
    boardOf(fleet, "large", 600);
    SimulatedBoard small = boardOf(fleet, "small", 1);
    fleet.settle();

    fleet.server(C).setHeap(HEAP_BYTES / 2);
    fleet.restart(C);

    fleet.runUntil(small::isCaughtUp);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void theSnapshotsThatASmallServerFetchesAtOnceLeaveRoomToInstallThem(int lanes) {
    var fleet = SimulatedFleet.withSeed(1, FleetLayout.of(3).withSmallSettings().withLanes(lanes));
    List<SimulatedBoard> boards =
        IntStream.range(0, 8).mapToObj(i -> boardOf(fleet, "b" + i, 0)).toList();
    fleet.crash(C);
    boards.forEach(board -> fill(fleet, board, 40));
    long heapBytes = HEAP_BYTES / 3;
    fleet.server(C).setHeap(heapBytes);
    fleet.network().narrow(C, 500_000);
    fleet.restart(C);

    long mostBytes = 0;
    for (int look = 0; look < 1_000; look++) {
      fleet.runFor(ofMillis(10));
      mostBytes = Math.max(mostBytes, fleet.server(C).metric("group_partial_bytes"));
    }

    assertThat(mostBytes).isBetween(100_000L, heapBytes / 5 * 2);
    assertThat(fleet.server(C).metric("snapshots_installed_total")).isPositive();
  }

  private static SimulatedFleet withSmallHeaps(FleetLayout layout) {
    var fleet = SimulatedFleet.withSeed(1, layout);
    fleet.servers().forEach(server -> server.setHeap(HEAP_BYTES));
    fleet.restart(A, B, C, D);
    return fleet;
  }

  /** Makes a board on A, B and C, with calls of 4 kB each. */
  private static SimulatedBoard boardOf(SimulatedFleet fleet, String name, int calls) {
    return fill(fleet, fleet.createBoard(name, A, B, C), calls);
  }

  private static SimulatedBoard fill(SimulatedFleet fleet, SimulatedBoard board, int calls) {
    SimulatedClient filler = fleet.planner("filler").via(A).settling();
    for (int i = 0; i < calls; i++) {
      String[] ops = {Ops.book("c" + i, "B1", i, i + 1), Ops.annotate("c" + i, 4_000)};
      fleet.runUntil(filler.submit(board, ops)::isConfirmed);
    }
    return board;
  }
}
