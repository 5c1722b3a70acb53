package tessera.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.ServerId;

/**
 * Tests the properties that rosters must have at any fleet size, however the fleet reached that
 * size.
 */
class PlacementTest {
  @ParameterizedTest
  @CsvSource({"9, 25", "50, 25", "200, 25", "800, 25", "3200, 6"})
  void boardsAreSpreadOverZonesAndServersWithFewNeighbours(int servers, int boardsEach) {
    var fleet = new ModelFleet(servers);
    fleet.growTo(servers);
    fleet.makeBoards(servers * boardsEach, 0);

    assertSound(fleet);
    assertThat(fleet.loads().getMax() - fleet.loads().getMin()).isLessThanOrEqualTo(6);
    assertThat(fleet.step()).as("a new fleet has nothing to even out").isFalse();
  }

  /** A board of five takes two servers from two of the zones, so the zones' loads drift apart. */
  @Test
  void aNewFleetMovesNoBoardOnlyBecauseItsZonesDifferByOne() {
    for (int seed = 0; seed < 100; seed++) {
      var fleet = new ModelFleet(seed);
      fleet.growTo(30);
      for (int boards = 0; boards < 60; boards++) {
        fleet.makeBoards(1, 0);
        assertThat(fleet.step()).as("seed %d, board %d", seed, boards).isFalse();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 50, 200, 800, 3200})
  void everyCellGetsEveryZoneEvenIfTheyJoinOneZoneAfterAnother(int servers) {
    var fleet = new ModelFleet(servers);
    fleet.growTo(servers, index -> "z" + index * 3 / servers);
    fleet.makeBoards(servers, 0);
    fleet.settle();

    assertSound(fleet);
  }

  @ParameterizedTest
  @CsvSource({"50, 500", "200, 300", "800, 200", "3200, 100"})
  void boardsSpreadOntoServersThatJoinAllAtOnce(int servers, int boards) {
    var fleet = new ModelFleet(servers);
    fleet.growTo(9);
    fleet.makeBoards(boards, 0);

    fleet.growTo(servers);
    fleet.settle();

    assertSound(fleet);
    assertEven(fleet);
  }

  @ParameterizedTest
  @CsvSource({"50, 1, 20", "200, 3, 5", "800, 79, 1"})
  void aFleetStaysSoundWhileItGrowsAndMakesBoards(int servers, int perStep, int boardsEach) {
    var fleet = new ModelFleet(servers);
    fleet.growTo(9);
    while (fleet.servers.size() < servers) {
      fleet.growTo(Math.min(servers, fleet.servers.size() + perStep));
      fleet.makeBoards(perStep * boardsEach, 0);
      fleet.step();
    }
    fleet.settle();

    assertSound(fleet);
    assertEven(fleet);
  }

  @Property(tries = 4, shrinking = ShrinkingMode.OFF)
  void aFleetStaysSoundThroughJoinsDrainsAndDeaths(@ForAll long seed) {
    var fleet = new ModelFleet(seed);
    fleet.growTo(30 + fleet.random.nextInt(120));
    fleet.makeBoards(fleet.servers.size() * 4, fleet.random.nextInt(20));
    for (int i = 0; i < 40; i++) {
      ServerId server = fleet.servers.get(fleet.random.nextInt(fleet.servers.size()));
      switch (fleet.random.nextInt(8)) {
        case 0, 1 -> fleet.growTo(fleet.servers.size() + 3 * fleet.random.nextInt(4));
        case 2, 3 -> fleet.assign(server, FleetPosition.Duty.DRAINED);
        case 4 -> fleet.assign(server, FleetPosition.Duty.ACTIVE);
        case 5 -> fleet.makeBoards(20, 5);
        default -> {
          fleet.kill(server);
          fleet.settle();
        }
      }
      fleet.step();
    }
    fleet.settle();

    assertSound(fleet);
  }

  @Test
  void aFleetThatIsDrainedToATenthMergesItsCells() {
    var fleet = new ModelFleet(1);
    fleet.growTo(210);
    fleet.makeBoards(200, 0);

    for (ServerId server : fleet.servers.subList(0, 189)) {
      assertThat(fleet.assign(server, FleetPosition.Duty.REMOVED)).isEmpty();
      fleet.step();
    }
    fleet.settle();

    assertSound(fleet);
    assertEven(fleet);
  }

  @Test
  void mostPortsHaveAllTheirBoardsInOneCell() {
    var fleet = new ModelFleet(1);
    fleet.growTo(800);
    fleet.makeBoards(20_000, 200);

    var cells = new HashMap<String, Set<Integer>>();
    for (BoardEntry board : fleet.directory.boardsAfter(DirectoryApp.NAME)) {
      for (ServerId server : board.roster().servers()) {
        cells
            .computeIfAbsent(board.settings().affinity(), unused -> new HashSet<>())
            .add(fleet.seat(server).cell());
      }
    }

    assertSound(fleet);
    assertThat(cells.values()).filteredOn(ids -> ids.size() == 1).hasSizeGreaterThan(150);
    assertThat((double) fleet.loads().getMax()).isLessThan(1.3 * fleet.loads().getAverage());
    assertThat(fleet.step()).isFalse();
  }

  private static void assertSound(ModelFleet fleet) {
    assertThat(fleet.mostNeighbours).isLessThanOrEqualTo(48);
    assertThat(fleet.mostArriving).isLessThanOrEqualTo(RebalancePlanner.MAX_ARRIVING);
    for (BoardEntry board : fleet.directory.boards()) {
      assertThat(board.roster().servers())
          .hasSize(board.replicas())
          .allMatch(id -> fleet.seat(id).isActive() && !fleet.seat(id).isDown());
      assertThat(fleet.outlivesAnyZone(board)).as("%s outlives any zone", board).isTrue();
    }
  }

  private static void assertEven(ModelFleet fleet) {
    IntSummaryStatistics loads = fleet.loads();
    assertThat((double) loads.getMax()).isLessThanOrEqualTo(loads.getAverage() * 1.2 + 4);
    assertThat((double) loads.getMin()).isGreaterThanOrEqualTo(loads.getAverage() * 0.8 - 4);
  }
}
