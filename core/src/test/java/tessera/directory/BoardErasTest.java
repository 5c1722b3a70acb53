package tessera.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.app.Rejection;
import tessera.base.ServerId;
import tessera.directory.DirectoryChange.IssueEras;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

class BoardErasTest {
  private final ModelFleet fleet = new ModelFleet(1);
  private final BoardEntry north;
  private final BoardEntry south;

  BoardErasTest() {
    fleet.growTo(6);
    var settings = new BoardSettings("app", 3, "", List.of(), "");
    north = fleet.make(settings);
    south = fleet.make(settings);
  }

  @Test
  void oneChangeGivesEachBoardItsNextEra() {
    assertThat(issue(of(north, 0), of(south, 5))).isEmpty();

    assertThat(rosterOf(north).era()).isOne();
    assertThat(rosterOf(south).era()).isEqualTo(6);
    assertThat(rosterOf(north).isDecreed()).isTrue();
    assertThat(rosterOf(north).servers()).containsExactly(north.roster().server(0));
    assertThat(rosterOf(north).isStartedBy(77)).isTrue();
  }

  @Test
  void aDelayedChangeLeavesABoardAloneWhoseRosterHasChanged() {
    Roster later = north.roster().without(north.roster().server(0));
    fleet.apply(
        new DirectoryChange.Report(
            List.of(new DirectoryChange.Report.Installed(north.group(), later))));

    issue(of(north, 0), of(south, 0));

    assertThat(rosterOf(north)).isEqualTo(later);
    assertThat(rosterOf(south).era()).isOne();
  }

  @Test
  void aChangeThatArrivesTwiceIssuesOneEra() {
    issue(of(north, 0));

    assertThat(issue(of(north, 0)).map(Rejection::reason)).contains("STALE");
    assertThat(rosterOf(north).era()).isOne();
  }

  @Test
  void aRosterThatAnEarlierReleaseForcedDoesNotEndAnIssuedEra() {
    issue(of(north, 0));
    var forced = new Roster(3L << 20, north.roster().servers().subList(2, 3), false);

    fleet.apply(
        new DirectoryChange.Report(
            List.of(new DirectoryChange.Report.Installed(north.group(), forced))));

    assertThat(rosterOf(north).era()).isOne();
  }

  @Test
  void theErasRunOut() {
    issue(of(north, BoardEras.MAX_ERA - 1));
    BoardEntry last = fleet.board(north.name());
    assertThat(last.roster().era()).isEqualTo(BoardEras.MAX_ERA);

    assertThat(new BoardEras(fleet.directory).obstacleTo(last, of(last, 0)).orElseThrow())
        .contains("no era left");
    assertThat(issue(of(last, 0))).isPresent();
    assertThat(rosterOf(north)).isEqualTo(last.roster());
  }

  @Test
  void aThousandBoardsFitInOneChangeAndLongNamesAreSplitToFitAMessage() {
    List<IssueEras.Issue> usual = IntStream.range(0, 1_000).mapToObj(i -> of(north, 0)).toList();
    List<ServerId> nine =
        IntStream.range(0, 9).mapToObj(i -> new ServerId("s".repeat(63) + i)).toList();
    List<IssueEras.Issue> wide =
        IntStream.range(0, 4_096)
            .mapToObj(i -> new IssueEras.Issue(new GroupId(i), 0, 0, nine, nine, -1, 0))
            .toList();

    assertThat(BoardEras.changesFor(usual)).hasSize(1);
    assertThat(BoardEras.changesFor(wide))
        .allMatch(change -> change.toJson().length < 300 << 10)
        .flatExtracting(change -> ((IssueEras) change).issues())
        .isEqualTo(wide);
  }

  @Test
  void aFrozenCopyReinstatesABoardExceptInALogOfAnEarlierFormat() {
    issue(of(north, 0));
    fleet.apply(new DirectoryChange.WriteOff(north.group(), north.roster().servers()));
    ServerId frozen = north.roster().server(1);

    assertThat(fleet.apply(new DirectoryChange.Reinstate(north.group(), frozen, 0L, null)))
        .isPresent();
    assertThat(fleet.apply(new DirectoryChange.Reinstate(north.group(), frozen, 0))).isEmpty();
    assertThat(rosterOf(north).era()).isOne();
  }

  private static IssueEras.Issue of(BoardEntry board, int knownEra) {
    List<ServerId> servers = board.roster().servers();
    return new IssueEras.Issue(
        board.group(),
        board.roster().epoch(),
        knownEra,
        servers.subList(0, 1),
        servers.subList(1, servers.size()),
        77,
        0);
  }

  private Optional<Rejection> issue(IssueEras.Issue... issues) {
    return fleet.apply(new IssueEras(List.of(issues)));
  }

  private Roster rosterOf(BoardEntry board) {
    return fleet.board(board.name()).roster();
  }
}
