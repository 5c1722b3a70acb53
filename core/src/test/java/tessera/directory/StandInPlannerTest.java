package tessera.directory;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.directory.RebalanceScope.Absences;

class StandInPlannerTest {
  private final ModelFleet fleet = new ModelFleet(1);

  @Test
  void aThirdOfALargeFleetIsStoodInForInAFewRoundsAndGetsItsPlacesBack() {
    List<ServerId> zone = beginWithZoneOf(800, 20_000);
    Map<String, Set<ServerId>> homes = rosters();

    zone.forEach(fleet::kill);
    int rounds = settle(new Absences(zone, List.of()));

    assertThat(rounds).isLessThan(12);
    assertThat(fleet.directory.boards())
        .allMatch(board -> upIn(board) > board.roster().majority() && board.standIns().size() <= 1);
    assertThat(fleet.replicasCopied).isGreaterThan(15_000);
    assertThat(fleet.mostNeighbours).isLessThanOrEqualTo(Placement.MAX_NEIGHBOURS);
    assertThat(fleet.directory.hasOutage()).isTrue();

    zone.forEach(this::revive);
    assertThat(settle(new Absences(List.of(), zone))).isZero();
    settle(new Absences(List.of(), List.of()));

    assertThat(rosters()).isEqualTo(homes);
    assertThat(fleet.directory.boards()).allMatch(board -> board.regulars() == null);
  }

  @Test
  void aServerThatNeverTakesItsStandInsHoldsUpNoOthers() {
    List<ServerId> zone = beginWithZoneOf(24, 4_000);
    ServerId stuck = fleet.servers.stream().filter(it -> !zone.contains(it)).findFirst().get();
    var scope = new RebalanceScope(List.of(), false, new Absences(zone, List.of()));

    zone.forEach(fleet::kill);
    for (int round = 0; round < 30; round++) {
      fleet.review(scope);
      moving().stream().filter(it -> !it.newcomers().contains(stuck)).forEach(fleet::install);
    }

    assertThat(fleet.directory.boards())
        .filteredOn(board -> upIn(board) <= board.roster().majority())
        .hasSize(RebalancePlanner.MAX_ARRIVING)
        .allMatch(board -> board.newcomers().contains(stuck));
  }

  @Test
  void aMemberThatReturnsInTheMiddleStaysAndItsStandInLeaves() {
    List<ServerId> zone = beginWithZoneOf(9, 30);
    Map<String, Set<ServerId>> homes = rosters();
    zone.forEach(fleet::kill);
    fleet.review(new RebalanceScope(List.of(), false, new Absences(zone, List.of())));
    moving().forEach(fleet::install);

    zone.forEach(this::revive);
    assertThat(moving()).isNotEmpty().allMatch(board -> fleet.directory.nextRoster(board) == null);
    int copied = fleet.replicasCopied;
    settle(new Absences(List.of(), List.of()));

    assertThat(rosters()).isEqualTo(homes);
    assertThat(fleet.replicasCopied).isEqualTo(copied);
  }

  @ParameterizedTest
  @ValueSource(ints = {Formats.STAND_INS, Formats.SWAPS})
  void aStandInThatJoinsAfterItsSwapWasCancelledIsStillAStandIn(int format) {
    fleet.growTo(6);
    fleet.apply(new DirectoryChange.RecordFormat(format));
    BoardEntry board = fleet.make(new BoardSettings("app", 3, "", List.of(), ""));
    ServerId missing = board.roster().server(0);
    var absences = new Absences(List.of(missing), List.of());
    fleet.kill(missing);
    fleet.review(new RebalanceScope(List.of(), false, absences));
    BoardEntry swapping = fleet.board(board.name());
    ServerId standIn = swapping.standIns().get(0);
    fleet.kill(standIn);
    fleet.review(new RebalanceScope(List.of(), false, absences));
    assertThat(fleet.board(board.name()).regulars()).isNull();

    revive(standIn);
    fleet.install(swapping);
    settle(absences);

    assertThat(fleet.board(board.name()).absentees()).containsExactly(missing);
    assertThat(fleet.board(board.name()).standIns()).containsExactly(standIn);
  }

  @Test
  void anAbsenteeReturnsInPlaceOfAnotherMemberThatIsMissing() {
    fleet.growTo(6);
    BoardEntry board = fleet.make(new BoardSettings("app", 3, "", List.of(), ""));
    ServerId first = board.roster().server(0);
    ServerId second = board.roster().server(1);
    fleet.kill(first);
    settle(new Absences(List.of(first), List.of()));
    List<ServerId> standIns = fleet.board(board.name()).standIns();

    fleet.kill(second);
    revive(first);
    settle(new Absences(List.of(second), List.of()));

    assertThat(fleet.board(board.name()).absentees()).containsExactly(second);
    assertThat(fleet.board(board.name()).standIns()).hasSize(1).isEqualTo(standIns);
  }

  private List<ServerId> beginWithZoneOf(int servers, int boards) {
    fleet.growTo(servers);
    fleet.makeBoards(boards, 0);
    return fleet.servers.stream()
        .filter(server -> fleet.seat(server).server().zone().equals("z2"))
        .toList();
  }

  /** Returns how many rounds it took. In each, every move that is under way takes one step. */
  private int settle(Absences absences) {
    var scope = new RebalanceScope(List.of(), false, absences);
    int rounds = 0;
    while (fleet.directory.boards().stream().anyMatch(it -> fleet.directory.wantsReview(it, scope))
        || !moving().isEmpty()) {
      assertThat(++rounds).isLessThan(100);
      fleet.review(scope);
      moving().forEach(fleet::install);
    }
    return rounds;
  }

  private List<BoardEntry> moving() {
    return fleet.directory.boards().stream().filter(board -> !board.target().isEmpty()).toList();
  }

  private void revive(ServerId server) {
    fleet.apply(new DirectoryChange.Testify(new Member(server, 1), false));
  }

  private long upIn(BoardEntry board) {
    return board.roster().servers().stream().filter(it -> !fleet.seat(it).isDown()).count();
  }

  private Map<String, Set<ServerId>> rosters() {
    return fleet.directory.boards().stream()
        .collect(toMap(BoardEntry::name, board -> Set.copyOf(board.roster().servers())));
  }
}
