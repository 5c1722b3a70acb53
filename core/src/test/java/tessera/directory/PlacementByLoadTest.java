package tessera.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.directory.ModelFleet.name;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.directory.DirectoryChange.ReportRates;

/** Tests how reported edit rates move replicas. Server {@code n} is in zone {@code n % 3}. */
class PlacementByLoadTest {
  private final ModelFleet fleet = new ModelFleet(1);

  @Test
  void twoHeavyBoardsOnTheSameServersAreSeparated() {
    List<BoardEntry> pair = twoBoardsOnTheSameServers();
    pair.forEach(board -> report(board, 2_000));
    fleet.settle();

    assertThat(heaviestServer()).isEqualTo(2_000);
    // Three busy replicas move, and three quiet ones take their places to level the counts.
    assertThat(fleet.replicasCopied).isEqualTo(6);
    assertThat(fleet.directory.boards()).allMatch(fleet::outlivesAnyZone);
  }

  @Test
  void aLighterBoardLeavesTheServersOfAHeavyOneWhichStays() {
    List<BoardEntry> pair = twoBoardsOnTheSameServers();
    report(pair.get(0), 2_000);
    report(pair.get(1), 600);
    fleet.settle();

    assertThat(heaviestServer()).isEqualTo(2_000);
    assertThat(fleet.board(pair.get(0).name()).roster()).isEqualTo(pair.get(0).roster());
  }

  @Test
  void anUnevenLoadThatAnyServerCanCarryMovesNothing() {
    twoBoardsOnTheSameServers().forEach(board -> report(board, 400));
    assertThat(fleet.step()).isFalse();
  }

  @Test
  void pinnedBoardsStayHoweverHotTheirServersAre() {
    fleet.growTo(15);
    var pinned = new BoardSettings("app", 3, "", List.of(name(3), name(4), name(5)), "");
    report(fleet.make(pinned), 2_000);
    report(fleet.make(pinned), 2_000);
    assertThat(fleet.step()).isFalse();
  }

  @Test
  void nineServersThatShareTheWholePeakMoveNothing() {
    fleet.growTo(9);
    fleet.makeBoards(2_000, 20);
    fleet.settle();
    reportPeak(150_000);
    assertThat(fleet.step()).isFalse();
  }

  @Test
  void busyBoardsStillSpreadToNewServers() {
    fleet.growTo(9);
    fleet.makeBoards(200, 0);
    userBoards().forEach(board -> report(board, 500));
    fleet.growTo(12);
    fleet.settle();
    assertThat(fleet.loads().getMax()).isLessThan(fleet.loads().getMin() * 5 / 4);
  }

  @Test
  void fiveHeavyBoardsInOneCellEndOnServersOfTheirOwn() {
    fleet.growTo(30);
    for (int i = 0; i < 750; i++) {
      fleet.make(new BoardSettings("app", 3, "", List.of(), ""));
    }
    fleet.settle();
    userBoards().stream()
        .filter(board -> board.roster().contains(name(7)))
        .limit(5)
        .forEach(board -> report(board, 1_000 + fleet.random.nextInt(500)));
    assertThat(heaviestServer()).isGreaterThanOrEqualTo(5_000);
    fleet.settle();

    assertThat(heaviestServer()).isLessThan(1_500);
    assertThat(fleet.directory.boards()).allMatch(fleet::outlivesAnyZone);
  }

  @Test
  void aRateSurvivesASnapshotAndAQuietBoardIsWrittenAsBeforeRatesExisted() {
    BoardEntry board = twoBoardsOnTheSameServers().get(0);
    var hashWithoutRates = fleet.directory.hash();
    assertThat(new String(fleet.directory.toJson(), UTF_8)).doesNotContain("\"rate\"");

    report(board, 2_000);
    Directory restored = Directory.fromJson(fleet.directory.toJson());
    assertThat(restored.board(board.name())).isEqualTo(board.withRate(2_000));
    assertThat(restored.hash()).isEqualTo(fleet.directory.hash()).isNotEqualTo(hashWithoutRates);

    report(board, 0);
    assertThat(fleet.directory.hash()).isEqualTo(hashWithoutRates);
  }

  private List<BoardEntry> twoBoardsOnTheSameServers() {
    fleet.growTo(15);
    for (int i = 0; i < 100; i++) {
      fleet.make(new BoardSettings("app", 3, "", List.of(), ""));
    }
    return userBoards().stream()
        .collect(
            Collectors.groupingBy(
                board -> Set.copyOf(board.roster().servers()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .filter(together -> together.size() > 1)
        .findFirst()
        .orElseThrow()
        .subList(0, 2);
  }

  /** Reports Harborline's capped Zipf rates, for boards in random order. */
  private void reportPeak(double total) {
    var boards = new ArrayList<>(userBoards());
    Collections.shuffle(boards, new Random(fleet.random.nextLong()));
    double sharesLeft = 0;
    for (int rank = 1; rank <= boards.size(); rank++) {
      sharesLeft += Math.pow(rank, -0.99);
    }
    for (int rank = 1; rank <= boards.size(); rank++) {
      double share = Math.pow(rank, -0.99);
      double rate = Math.min(2_000, total * share / sharesLeft);
      report(boards.get(rank - 1), (int) rate);
      total -= rate;
      sharesLeft -= share;
    }
  }

  private List<BoardEntry> userBoards() {
    return fleet.directory.boards().stream().filter(board -> !board.isDirectory()).toList();
  }

  private void report(BoardEntry board, int rate) {
    fleet.apply(new ReportRates(List.of(new ReportRates.Rate(board.group(), rate))));
  }

  private int heaviestServer() {
    Map<ServerId, Integer> rates = new HashMap<>();
    for (BoardEntry board : userBoards()) {
      board.roster().servers().forEach(id -> rates.merge(id, board.reportedRate(), Integer::sum));
    }
    return Collections.max(rates.values());
  }
}
