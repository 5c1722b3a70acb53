package tessera.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.base.ServerId;

/** Tests placement on servers with several lanes. The model refuses any roster with siblings. */
class LanePlacementTest {
  private static final ServerId FIRST = ModelFleet.name(0);
  private static final BoardSettings OF_THREE = new BoardSettings("app", 3, "", List.of(), "");

  private final ModelFleet fleet = new ModelFleet(1);

  @ParameterizedTest
  @CsvSource({"9, 3", "9, 8", "60, 4"})
  void newBoardsAreLevelOverAllLanesAndMostStayOnOneLaneNumber(int servers, int lanes) {
    begin(servers, lanes);

    fleet.makeBoards(servers * lanes * 50, 0);

    assertThat(shares().getMax()).isLessThan((int) (shares().getAverage() * 1.1));
    long mixed =
        fleet.directory.boards().stream()
            .filter(board -> board.involved().stream().map(ServerId::lane).distinct().count() > 1)
            .count();
    assertThat(mixed).isLessThan(fleet.directory.boards().size() / 20);
  }

  @Test
  void aHostsShareFollowsItsLanes() {
    fleet.growTo(9, unused -> "");
    fleet.restart(FIRST, 2);
    fleet.restart(ModelFleet.name(1), 3);

    make(400);

    assertThat(shares().getMin()).isGreaterThan(95);
    assertThat(fleet.directory.replicasOn(FIRST)).isBetween(190, 210);
  }

  @Test
  void lanesThatAreAddedEverywhereAreFilledByOrdinaryMoves() {
    begin(6, 1);
    make(480);

    fleet.servers.forEach(server -> fleet.restart(server, 4));
    while (fleet.step()) {
      assertThat(fleet.directory.boards()).allMatch(board -> board.roster().size() >= 3);
    }

    assertThat(shares().getMax()).isLessThan(70);
    assertThat(fleet.directory.boards()).allMatch(fleet::outlivesAnyZone);
  }

  @Test
  void busyBoardsLeaveAHotLaneByWayOfOtherHosts() {
    fleet.growTo(4, unused -> "");
    fleet.servers.forEach(server -> fleet.restart(server, 4));
    make(160);
    ServerId hot = FIRST.withLane(2);
    List<BoardEntry> busy = boardsOn(hot).limit(6).toList();

    fleet.apply(
        new DirectoryChange.ReportRates(
            busy.stream()
                .map(it -> new DirectoryChange.ReportRates.Rate(it.group(), 2_000))
                .toList()));
    fleet.settle();

    assertThat(lanes()).allMatch(lane -> boardsOn(lane).filter(it -> it.weight() > 0).count() <= 2);
  }

  @Test
  void aGoneLaneIsReplacedOnAnotherHostIfThereIsOne() {
    begin(4, 4);
    make(40);

    fleet.restart(ModelFleet.name(1), 2);
    while (fleet.step()) {
      assertThat(fleet.directory.boards()).allMatch(board -> board.roster().size() >= 3);
    }

    assertThat(boardsOn(ModelFleet.name(1).withLane(3))).isEmpty();
    assertThat(fleet.directory.boards()).allMatch(fleet::outlivesAnyZone);
  }

  @Test
  void otherwiseItLeavesBeforeItsSiblingJoins() {
    begin(3, 4);
    make(40);

    fleet.restart(FIRST, 2);
    fleet.settle();

    assertThat(boardsOn(FIRST.withLane(3))).isEmpty();
    assertThat(boardsOn(FIRST).count() + boardsOn(FIRST.withLane(1)).count()).isEqualTo(41);
  }

  @Test
  void aLaneThatIsBackInTimeKeepsItsBoards() {
    begin(3, 2);
    make(4);
    fleet.restart(FIRST, 1);
    fleet.review(new RebalanceScope(List.of(), false));
    assertThat(boardsOn(FIRST.withLane(1))).isNotEmpty().noneMatch(it -> it.target().isEmpty());

    fleet.restart(FIRST, 2);

    assertThat(fleet.directory.boards()).allMatch(it -> fleet.directory.nextRoster(it) == null);
    assertThat(fleet.step()).isFalse();
  }

  @Test
  void aReportAboutAnyLaneStandsForItsHostUnlessThatLaneIsGone() {
    begin(3, 2);

    assertThat(fleet.apply(reportDown(FIRST.withLane(2)))).isPresent();
    assertThat(fleet.seat(FIRST).isDown()).isFalse();
    assertThat(fleet.apply(reportDown(FIRST.withLane(1)))).isEmpty();
    assertThat(fleet.seat(FIRST).isDown()).isTrue();
  }

  @Test
  void aHostHasRoomOnlyOnceEveryLaneHas() {
    begin(3, 2);
    List<ServerId> lanes = fleet.seat(FIRST).lanes();
    lanes.forEach(lane -> reportRoom(lane, false));

    reportRoom(lanes.get(0), true);
    assertThat(fleet.seat(FIRST).hasRoom()).isFalse();
    reportRoom(lanes.get(1), true);
    assertThat(fleet.seat(FIRST).hasRoom()).isTrue();
  }

  @Test
  void aCopyFromASnapshotPlacesAndRepairsAsTheOriginalDoes() {
    begin(5, 3);
    make(60);
    fleet.restart(FIRST, 2);
    reportRoom(ModelFleet.name(1).withLane(2), false);
    Directory copy = Directory.fromJson(fleet.directory.toJson());

    for (DirectoryChange change :
        List.of(
            new DirectoryChange.CreateBoard("new", OF_THREE, "{}", List.of()),
            new DirectoryChange.Review(
                copy.boards().stream().map(BoardEntry::group).toList(),
                new RebalanceScope(List.of(), true)))) {
      assertThat(fleet.apply(change)).isEmpty();
      copy.apply(change);
    }

    assertThat(copy.hash()).isEqualTo(fleet.directory.hash());
  }

  private void begin(int servers, int lanes) {
    fleet.growTo(servers);
    fleet.servers.forEach(server -> fleet.restart(server, lanes));
  }

  private void make(int boards) {
    for (int i = 0; i < boards; i++) {
      fleet.make(OF_THREE);
    }
  }

  private DirectoryChange reportDown(ServerId lane) {
    return new DirectoryChange.Testify(fleet.seat(lane).server().member(), true);
  }

  private void reportRoom(ServerId lane, boolean hasRoom) {
    fleet.apply(new DirectoryChange.ReportRoom(fleet.seat(lane).server().member(), hasRoom));
  }

  private Stream<ServerId> lanes() {
    return fleet.directory.positions().stream().flatMap(host -> host.lanes().stream());
  }

  private Stream<BoardEntry> boardsOn(ServerId lane) {
    return fleet.directory.boards().stream().filter(board -> board.roster().contains(lane));
  }

  private IntSummaryStatistics shares() {
    return lanes().mapToInt(lane -> (int) boardsOn(lane).count()).summaryStatistics();
  }
}
