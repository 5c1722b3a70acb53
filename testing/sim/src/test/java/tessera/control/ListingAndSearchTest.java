package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.app.SearchingApp;
import tessera.base.ServerId;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

class ListingAndSearchTest extends FleetScenario {
  private static final SearchingApp.Search AURORA = new SearchingApp.Search("aUr", "", "");

  @Test
  void aListingFiltersByNameRightLabelAndDeletionAndPages() {
    begin(1, 7, 1);
    for (String name : List.of("ams", "rtm-a", "rtm-b", "rtm-c", "rtm-d", "rtm-secret")) {
      fleet.createBoard(name, D, E, F);
      ask(new CatalogRequest.Relabel(name, Map.of("odd", "" + name.hashCode() % 2), List.of()), A);
    }
    ask(new CatalogRequest.SetDeleted("rtm-c", true, false), A);
    var mine =
        new BoardSelection(
            "rtm-*", BoardSelection.Part.WHOLE, List.of("ams", "*-a", "*-b", "*-c", "*-d"));
    String label = "odd:" + "rtm-a".hashCode() % 2;

    CatalogAnswer.Heads first = list(new CatalogRequest.ListBoards(mine, List.of(), false, "", 2));
    CatalogAnswer.Heads rest =
        list(new CatalogRequest.ListBoards(mine, List.of(), false, first.next(), 2));

    assertThat(namesIn(first)).containsExactly("rtm-a", "rtm-b");
    assertThat(namesIn(rest)).containsExactly("rtm-d");
    assertThat(rest.next()).isEmpty();
    assertThat(namesIn(list(new CatalogRequest.ListBoards(mine, List.of(label), true, "", 9))))
        .containsExactly("rtm-a", "rtm-c");
  }

  @Test
  void aListingDoesNotShareASurveyThatAPauseHasMadeOld() {
    begin(1, 7, 1);
    var north = fleet.createBoard("north", D, E, F);
    var all = new CatalogRequest.ListBoards(BoardSelection.ALL, List.of(), false, "", 9);
    fleet.network().hold(G, A);
    fleet.planner("early").withTimeout(Duration.ofSeconds(20)).send(all, A);
    fleet.runFor(Duration.ofMillis(50));
    fleet.pause(A);
    confirm(north, D);
    fleet.runFor(Duration.ofSeconds(6));
    Submission late = beginAsking(all, A);
    fleet.runFor(Duration.ofMillis(50));

    fleet.heal();

    fleet.runUntil(late::isAnswered);
    assertThat(((CatalogAnswer.Heads) late.lastAnswer()).entries().get(0).head().seq()).isOne();
  }

  @Test
  void aListingHasTheBoardsOfAServerThatHasJustDiedAndNamesThoseWithoutAMajority() {
    begin(1, 7, 1);
    fleet.createBoard("north", D, E, F);
    fleet.createBoard("south", E, B, C);
    var all = new CatalogRequest.ListBoards(BoardSelection.ALL, List.of(), false, "", 9);

    fleet.crash(E);
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(list(all).entries()).hasSize(2).allMatch(it -> it.head().isKnown());

    fleet.crash(F);
    fleet.runFor(Duration.ofSeconds(5));
    assertThat(list(all).entries()).map(it -> it.head().isKnown()).containsExactly(false, true);
  }

  @Test
  void aServerThatIsCutOffGivesNoListingThatLacksANewBoard() {
    begin(1, 7, 1);
    fleet.createBoard("north", D, E, F);
    var all = new CatalogRequest.ListBoards(BoardSelection.ALL, List.of(), false, "", 9);
    assertThat(namesIn(list(all))).containsExactly("north");

    fleet.network().partition(List.of(G));
    fleet.createBoard("south", A, B, C);
    fleet.runFor(Duration.ofSeconds(5));

    for (int attempt = 0; attempt < 2; attempt++) {
      Submission once = fleet.planner("ines").withAttempts(1).send(all, G);
      fleet.runUntil(once::isAnswered);
      assertThat(once.lastAnswer()).isInstanceOf(Answer.Refused.class);
    }
    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(namesIn(list(all))).containsExactly("north", "south");
  }

  @Test
  void oneKeeperSurveysForItsZoneAndOthersStandInWhileItIsPaused() {
    begin(1, 7);
    var board = fleet.createBoard("north", B, C, D);
    fleet.runUntil(fleet.planner("ines").submit(board, book("c1"))::isConfirmed);
    var search = new CatalogRequest.Search(BoardSelection.ALL, AURORA);
    List<ServerId> zone = fleet.zoneOf(A);
    assertThat(zone).hasSizeGreaterThan(1);

    zone.forEach(via -> ask(search, via));

    List<ServerId> surveyors =
        zone.stream().filter(it -> fleet.server(it).metric("board_surveys_total") > 0).toList();
    assertThat(surveyors).hasSize(1);

    fleet.pause(surveyors.get(0));
    for (ServerId via : zone.stream().filter(it -> !surveyors.contains(it)).toList()) {
      Submission once = fleet.planner("ines").withAttempts(1).send(search, via);
      fleet.runUntil(once::isAnswered);

      assertThat(((CatalogAnswer.Matches) once.lastAnswer()).matches()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aSettledSearchShowsAShipOnceThoughItMovesMeanwhile(long seed) {
    begin(seed, 7, 1);
    var boards = List.of(fleet.createBoard("north", D, E, F), fleet.createBoard("south", A, B, C));
    var ines = fleet.planner("ines");
    fleet.runUntil(ines.submit(boards.get(0), book("c1"))::isConfirmed);

    for (int round = 0; round < 60; round++) {
      SimulatedBoard from = boards.get(round % 2);
      SimulatedBoard to = boards.get(1 - round % 2);
      Submission search = beginAsking(new CatalogRequest.Search(BoardSelection.ALL, AURORA), G);
      fleet.runFor(Duration.ofNanos(700_000L * round));
      Submission move = ines.submit(from.part(Ops.cancel("c1")), to.part(book("c1")));
      fleet.runUntil(() -> search.isAnswered() && move.isConfirmed());

      var found = (CatalogAnswer.Matches) search.lastAnswer();
      assertThat(found.isSettled()).isTrue();
      assertThat(found.unavailable()).isEmpty();
      assertThat(found.matches()).as("round %d", round).hasSize(1);
      fleet.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void rightsApplyBeforeTheLimitAndADeletedBoardHasNoMatch() {
    begin(1, 7, 1);
    String[] many = IntStream.range(0, 201).mapToObj(i -> book("c" + i, i)).toArray(String[]::new);
    fleet.runUntil(
        fleet.planner("ines").submit(fleet.createBoard("a", D, E, F), many)::isConfirmed);
    for (String name : List.of("b", "c")) {
      fleet.runUntil(
          fleet.planner("ines").submit(fleet.createBoard(name, D, E, F), book("c1"))::isConfirmed);
    }
    ask(new CatalogRequest.SetDeleted("c", true, false), A);

    CatalogAnswer.Matches all = search(BoardSelection.ALL);
    CatalogAnswer.Matches own =
        search(new BoardSelection("*", BoardSelection.Part.WHOLE, List.of("b", "c")));

    assertThat(all.matches()).hasSize(200);
    assertThat(all.isTruncated()).isTrue();
    assertThat(own.matches()).map(CatalogAnswer.Matches.Match::board).containsExactly("b");
    assertThat(own.isTruncated()).isFalse();
  }

  private static String book(String call) {
    return book(call, 0);
  }

  private static String book(String call, long start) {
    return "{\"op\":\"book\",\"call\":{\"id\":\"%s\",\"vessel\":\"Aurora\",\"berth\":\"B1\",\"start\":%d,\"end\":%d}}"
        .formatted(call, start, start + 1);
  }

  private CatalogAnswer.Matches search(BoardSelection selection) {
    return (CatalogAnswer.Matches) ask(new CatalogRequest.Search(selection, AURORA), G);
  }

  private CatalogAnswer.Heads list(CatalogRequest.ListBoards request) {
    return (CatalogAnswer.Heads) ask(request, G);
  }

  private static List<String> namesIn(CatalogAnswer.Heads page) {
    return page.entries().stream().map(CatalogAnswer.Heads.Entry::board).toList();
  }
}
