package tessera.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.directory.ModelFleet.name;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.app.Rejection;
import tessera.base.ServerId;

/**
 * Tests single moves and the commands that cause them. Server {@code n} is in zone {@code n % 3}.
 */
class RebalancePlannerTest {
  private static final RebalanceScope ORDERS_ONLY = new RebalanceScope(List.of(), false);

  private final ModelFleet fleet = new ModelFleet(1);

  @Test
  void aNewcomerIsAddedBeforeTheLeaverGoes() {
    fleet.growTo(7);
    String board = pin(3, 4, 5);
    fleet.assign(name(3), FleetPosition.Duty.DRAINED);
    fleet.review(ORDERS_ONLY);

    fleet.install(fleet.board(board));
    assertThat(fleet.board(board).roster().servers()).isEqualTo(names(3, 4, 5, 6));
    fleet.install(fleet.board(board));
    assertThat(fleet.board(board).roster().servers()).isEqualTo(names(4, 5, 6));
    assertThat(fleet.board(board).target()).isEmpty();
  }

  @Test
  void tokensFindHomesOnNewServersAndStayEvenThroughADrainAndADeath() {
    fleet.growTo(9);
    fleet.makeBoards(2_000, 0);
    fleet.growTo(18);
    fleet.settle();
    assertHomesAreEven();

    fleet.assign(name(4), FleetPosition.Duty.DRAINED);
    fleet.kill(name(5));
    fleet.settle();
    assertHomesAreEven();
  }

  @Test
  void restoredBoardsStayAwayFromALargeOneAndStillSpreadToNewServers() {
    fleet.growTo(6);
    var settings = new BoardSettings("app", 3, "", List.of(), "");
    for (int i = 0; i <= 100; i++) {
      int bytes = i == 0 ? 60 << 20 : 100 << 10;
      fleet.apply(new DirectoryChange.CreateBoard("r" + i, settings, "{}", List.of(), bytes));
      fleet.apply(new DirectoryChange.MarkFounded("r" + i, fleet.board("r" + i).group()));
    }
    fleet.settle();
    assertThat(fleet.replicasCopied).isZero();

    fleet.growTo(9);
    fleet.settle();

    assertThat(fleet.board("r0").roster().servers()).allMatch(server -> boardsOn(server) == 1);
    assertThat(names(6, 7, 8)).allMatch(server -> boardsOn(server) > 40);
  }

  private long boardsOn(ServerId server) {
    return fleet.directory.boards().stream()
        .filter(board -> !board.isDirectory() && board.roster().contains(server))
        .count();
  }

  private void assertHomesAreEven() {
    var homes =
        fleet.servers.stream()
            .filter(id -> fleet.seat(id).isActive() && !fleet.seat(id).isDown())
            .mapToLong(
                id ->
                    fleet.directory.boards().stream()
                        .filter(board -> board.roster().rankOf(id) == 0)
                        .count())
            .summaryStatistics();
    assertThat(homes.getMax()).as("%s", homes).isLessThan(homes.getMin() * 5 / 4);
  }

  @Test
  void aMoveWhoseNewcomerDiesIsCancelledAndPlannedAgain() {
    fleet.growTo(7);
    String board = pin(3, 4, 5);
    fleet.assign(name(3), FleetPosition.Duty.DRAINED);
    fleet.review(ORDERS_ONLY);

    fleet.kill(name(6));
    fleet.review(ORDERS_ONLY);
    assertThat(fleet.board(board).target()).isEmpty();
    fleet.review(ORDERS_ONLY);
    assertThat(fleet.board(board).newcomers()).containsExactly(name(0));
  }

  @Test
  void aPinnedRosterStaysThroughGrowthAndDeathUntilItsServerIsRemoved() {
    fleet.growTo(9);
    String board = pin(0, 3, 6);
    fleet.growTo(100);
    fleet.kill(name(3));
    fleet.settle();
    assertThat(fleet.board(board).roster().servers()).isEqualTo(names(0, 3, 6));

    fleet.assign(name(3), FleetPosition.Duty.REMOVED);
    fleet.settle();
    assertThat(fleet.board(board).roster().servers())
        .hasSize(3)
        .containsAll(names(0, 6))
        .doesNotContain(name(3));
  }

  @Test
  void shrinkingDropsTheDeadFirst() {
    fleet.growTo(6);
    String board = pin(0, 1, 2, 3, 4);
    fleet.kill(name(2));
    fleet.apply(new DirectoryChange.Resize(board, 3, List.of()));
    fleet.review(ORDERS_ONLY);

    fleet.install(fleet.board(board));
    assertThat(fleet.board(board).roster().servers()).isEqualTo(names(0, 1, 3, 4));
  }

  @Test
  void ordersThatCannotBeCarriedOutAreTurnedDown() {
    fleet.growTo(5);
    String board = pin(0, 1, 2, 3, 4);

    assertThat(reasonOf(fleet.assign(name(9), FleetPosition.Duty.DRAINED)))
        .isEqualTo("NO_SUCH_SERVER");
    assertThat(reasonOf(fleet.assign(name(4), FleetPosition.Duty.DRAINED)))
        .isEqualTo("UNPLACEABLE");
    assertThat(reasonOf(fleet.apply(new DirectoryChange.Resize(board, 7, List.of()))))
        .isEqualTo("UNPLACEABLE");
    assertThat(reasonOf(fleet.apply(new DirectoryChange.Resize(board, 3, names(2, 3, 4)))))
        .isEqualTo("NO_MAJORITY");
    assertThat(reasonOf(fleet.apply(new DirectoryChange.Delete("other", List.of()))))
        .isEqualTo("NO_SUCH_BOARD");
  }

  @Test
  void aThirdOfTheFleetDownIsAnOutageAndTwoOfNineAreNot() {
    fleet.growTo(9);
    fleet.makeBoards(20, 0);
    fleet.kill(name(0));
    fleet.kill(name(3));
    assertThat(fleet.directory.hasOutage()).isFalse();
    fleet.kill(name(6));
    assertThat(fleet.directory.hasOutage()).isTrue();
  }

  @Test
  void aRestoredCopyMovesBoardsExactlyAsTheOriginal() {
    fleet.growTo(25);
    fleet.makeBoards(200, 7);
    fleet.growTo(70);
    fleet.assign(name(4), FleetPosition.Duty.DRAINED);
    fleet.step();
    // Moves are paced, so the next review has work only if some have ended. Half stay under way.
    List<BoardEntry> moving =
        fleet.directory.boards().stream().filter(board -> !board.target().isEmpty()).toList();
    for (BoardEntry board : moving.subList(0, moving.size() / 2)) {
      while (!fleet.board(board.name()).target().isEmpty()) {
        fleet.install(fleet.board(board.name()));
      }
    }
    Directory restored = Directory.fromJson(fleet.directory.toJson());
    var review =
        new DirectoryChange.Review(
            restored.boards().stream().map(BoardEntry::group).toList(),
            new RebalanceScope(List.of(), true));
    var create =
        new DirectoryChange.CreateBoard(
            "new", new BoardSettings("app", 5, "port3", List.of(), ""), "{}", List.of());

    for (DirectoryChange change :
        List.of(
            review,
            create,
            new DirectoryChange.Assign(name(4), FleetPosition.Duty.ACTIVE, List.of()))) {
      assertThat(fleet.apply(change)).isEmpty();
      restored.apply(change.toJson(), 0);
      assertThat(restored.hash()).isEqualTo(fleet.directory.hash());
    }
  }

  private String pin(int... servers) {
    return fleet.make(new BoardSettings("app", servers.length, "", names(servers), "")).name();
  }

  private static List<ServerId> names(int... servers) {
    return Arrays.stream(servers).mapToObj(ModelFleet::name).toList();
  }

  private static String reasonOf(Optional<Rejection> rejection) {
    return rejection.map(Rejection::reason).orElse("applied");
  }
}
