package tessera.control;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.FeedCursor;
import tessera.api.FeedEvent;
import tessera.api.Report;
import tessera.api.Request;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedConsumer;
import tessera.sim.fleet.Submission;

/** The feed of changes, through a server that has neither the boards nor the whole directory. */
class FeedTest extends FleetScenario {
  private final SimulatedConsumer consumer = new SimulatedConsumer(BoardSelection.ALL);

  @Test
  void aConsumerThatWasAwayGetsBothHalvesOfAMoveOffABoardThatIsDeletedSince() {
    begin(1, 7, 1);
    var north = fleet.createBoard("north", D, E, F);
    var south = fleet.createBoard("south", A, B, C);
    assertThat(drain()).containsExactlyInAnyOrder("north CREATED 0", "south CREATED 0");

    fleet.runUntil(fleet.planner("ines").submit(north.part(), south.part())::isConfirmed);
    ask(new CatalogRequest.SetDeleted("north", true, false), A);

    assertThat(drain())
        .containsSubsequence("north 1", "north DELETED")
        .contains("south 1")
        .hasSize(3);
    ask(new CatalogRequest.SetDeleted("north", false, false), A);
    assertThat(drain()).containsExactly("north UNDELETED");
    order(new Command.Delete("north"), A);
    assertThat(drain()).containsExactly("north PURGED");
    assertThat(drain()).isEmpty();
  }

  @Test
  void aFeedThatStartsNowSkipsThePastOfOldBoardsAndNotOfNewOnes() {
    begin(1, 7, 1);
    confirm(fleet.createBoard("north", D, E, F), D);
    consumer.startingNow();
    assertThat(drain()).containsExactly("north START 1");

    confirm(fleet.createBoard("south", D, E, F), D);

    assertThat(drain()).containsExactly("south CREATED 0", "south 1");
  }

  @Test
  void aBoardThatTheFirstPageHasNoRoomForStartsWhereItWasThen() {
    begin(1, 7, 1);
    List<SimulatedBoard> boards = makeBoards(30);
    String[] large =
        IntStream.range(0, 100)
            .mapToObj(
                i ->
                    i % 2 == 0
                        ? Ops.book("c" + i, "B1", i, i + 1)
                        : Ops.annotate("c" + (i - 1), 4_000))
            .toArray(String[]::new);
    boards.forEach(it -> fleet.runUntil(fleet.planner("ines").submit(it, large)::isConfirmed));
    fleet.runFor(Duration.ofSeconds(1));
    var first = (CatalogAnswer.Page) ask(consumer.startingNow().nextRequest(0), G);
    assertThat(first.events()).hasSizeLessThan(boards.size());
    consumer.store(first);

    boards.forEach(board -> confirm(board, A));

    assertThat(drain())
        .containsAll(boards.stream().map(it -> it.name() + " 2").toList())
        .allMatch(it -> it.endsWith(" START 1") || it.matches("b[0-9]+ 2"));
  }

  @Test
  void aFeedStartsNowOnlyOnceEachBoardHasSaidWhereItIs() {
    begin(1, 7, 1);
    var north = fleet.createBoard("north", D, E, F);
    confirm(north, D);
    fleet.pause(D, E, F);
    fleet.runFor(Duration.ofSeconds(2));
    CatalogRequest.Changes start = consumer.startingNow().nextRequest(0);
    Submission refused = fleet.planner("consumer").withAttempts(1).send(start, G);
    fleet.runFor(Duration.ofSeconds(15));
    assertThat(refused.lastAnswer()).isInstanceOf(Answer.Refused.class);

    Submission waiting =
        fleet.planner("patient").withTimeout(Duration.ofSeconds(10)).withAttempts(1).send(start, G);
    fleet.runFor(Duration.ofMillis(700));
    fleet.resume(D, E, F);
    fleet.runUntil(waiting::isFinal);
    consumer.store((CatalogAnswer.Page) waiting.outcome());
    confirm(north, D);

    assertThat(consumer.events()).hasSize(1);
    assertThat(drain()).containsExactly("north 2");
  }

  @Test
  void aRequestWaitsForTheNextEdit() {
    begin(1, 7, 1);
    var north = fleet.createBoard("north", D, E, F);
    drain();
    Submission waiting =
        fleet
            .planner("c")
            .withTimeout(Duration.ofSeconds(35))
            .send(consumer.nextRequest(30_000), G);
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(waiting.isAnswered()).isFalse();

    confirm(north, D);
    fleet.runFor(Duration.ofMillis(500));

    assertThat(((CatalogAnswer.Page) waiting.lastAnswer()).events()).hasSize(1);
  }

  @Test
  void aSilentBoardIsUnavailableAndHoldsUpNoOther() {
    begin(1, 7, 1);
    var north = fleet.createBoard("north", D, E, F);
    var south = fleet.createBoard("south", A, B, C);
    drain();
    confirm(north, D);
    fleet.pause(D, E, F);
    fleet.runFor(Duration.ofSeconds(2));
    confirm(south, A);

    var page = (CatalogAnswer.Page) ask(consumer.nextRequest(0), G);

    assertThat(page.unavailable()).containsExactly("north");
    assertThat(page.events()).map(FeedTest::textOf).containsExactly("south 1");
    consumer.store(page);
    fleet.resume(D, E, F);
    assertThat(drain()).containsExactly("north 1");
  }

  @Test
  void aServerThatIsCutOffGivesNoEmptyPageThatHidesANewBoard() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);
    drain();
    fleet.network().partition(List.of(G));
    fleet.createBoard("south", A, B, C);
    fleet.runFor(Duration.ofSeconds(5));

    Submission once = fleet.planner("ines").withAttempts(1).send(consumer.nextRequest(0), G);
    fleet.runUntil(once::isAnswered);

    assertThat(once.lastAnswer()).isInstanceOf(Answer.Refused.class);
    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(drain()).containsExactly("south CREATED 0");
  }

  @Test
  void aWrittenOffBoardIsUnavailableAndNotPurged() {
    begin(1, 7, 1);
    fleet.createBoard("north", D, E, F);
    drain();
    fleet.crash(D, E, F);
    fleet.runFor(Duration.ofSeconds(10));
    order(new Command.AcceptLoss(List.of(D, E, F), "north", true), A);

    var page = (CatalogAnswer.Page) ask(consumer.nextRequest(0), G);

    assertThat(page.events()).isEmpty();
    assertThat(page.unavailable()).containsExactly("north");
    var fromNow = new SimulatedConsumer(BoardSelection.ALL).startingNow();
    var first = (CatalogAnswer.Page) ask(fromNow.nextRequest(0), G);
    assertThat(first.unavailable()).containsExactly("north");
  }

  @Test
  void anEditThatALossHasTakenIsTakenBackByASnapshot() {
    begin(1, 7, 1);
    var north = fleet.createBoard("north", D, E, F);
    confirm(north, D);
    fleet.runFor(Duration.ofSeconds(3));
    fleet.isolate(F);
    fleet.runUntil(fleet.planner("ines").via(D).submit(north, Ops.addBerth("lost"))::isConfirmed);
    drain();
    fleet.heal();
    fleet.crash(D, E);
    fleet.runFor(Duration.ofSeconds(10));
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    confirm(north, F);

    assertThat(drain()).containsExactly("north JUMP " + (north.seq() - 1), "north " + north.seq());
    assertThat(consumer.hashOf("north")).isEqualTo(north.on(F).stateHash());
  }

  /** A board's first edit has a base, so the state before the renumbered edit could be given. */
  @Test
  void aSnapshotStandsInForTheEditsThatALossHasRenumbered() {
    begin(1, 7, 1);
    var north = fleet.createBoard("north", D, E, F);
    drain();
    fleet.crash(E, F);
    fleet
        .planner("ines")
        .withAttempts(1)
        .via(D)
        .submit(north, Ops.addBerth("unsure"), Ops.book("c", "unsure", 0, 1));
    fleet.runFor(Duration.ofSeconds(10));
    var rescue = ask(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    assertThat(rescue)
        .isInstanceOfSatisfying(Report.Rescue.class, it -> assertThat(it.unsure()).hasSize(1));
    confirm(north, D);

    assertThat(drain()).containsExactly("north JUMP " + (north.seq() - 1), "north " + north.seq());
    assertThat(consumer.hashOf("north")).isEqualTo(north.on(D).stateHash());
  }

  @Test
  void aConsumerThatOutstaysTheHistoryIsToldThatEditsAreMissing() {
    begin(1, 7, 1);
    var north = fleet.createBoard("north", D, E, F);
    ask(new Request.Retention("north", 1), A);
    drain();
    for (int day = 0; day < 4; day++) {
      confirm(north, D);
      for (int hour = 0; hour < 24; hour++) {
        fleet.lapse(HOURS.toNanos(1));
        long offsetMillis = HOURS.toMillis(24L * day + hour + 1);
        fleet.servers().forEach(server -> server.setClock(offsetMillis));
        fleet.runFor(Duration.ofSeconds(3));
      }
    }

    assertThat(drain()).first().asString().startsWith("north GONE ");
    assertThat(consumer.hashOf("north")).isEqualTo(north.on(D).stateHash());
  }

  @Test
  void pagesAreBoundedAndBoardsTakeTurns() {
    begin(1, 7, 1);
    List<SimulatedBoard> boards = makeBoards(3);
    drain();
    String[] large =
        IntStream.range(0, 30).mapToObj(unused -> Ops.annotate("c", 4_000)).toArray(String[]::new);
    for (SimulatedBoard board : boards) {
      fleet.runUntil(fleet.planner("ines").submit(board, Ops.book("c", "B1", 0, 1))::isConfirmed);
      for (int i = 0; i < 30; i++) {
        fleet.runUntil(fleet.planner("ines").submit(board, large)::isConfirmed);
      }
    }

    var page = (CatalogAnswer.Page) ask(consumer.nextRequest(0), G);

    assertThat(page.bytes()).isBetween(3L << 20, 5L << 20);
    assertThat(page.events().stream().map(FeedEvent::board).distinct()).hasSize(3);
    assertThat(page.behind()).isEqualTo(93 - page.events().size());
    consumer.store(page);
    assertThat(drain()).hasSize((int) page.behind());
  }

  @Test
  void aBusyBoardAmongManyQuietOnesNeedsFewRoundTrips() {
    begin(1, 7, 1);
    var busy = fleet.createBoard("busy", D, E, F);
    List<SimulatedBoard> quiet = makeBoards(100);
    drain();
    quiet.forEach(board -> confirm(board, A));
    for (int edits = 0; edits < 3_000; edits += 100) {
      List<Submission> batch =
          IntStream.range(0, 100).mapToObj(i -> fleet.planner("p" + i).submit(busy)).toList();
      fleet.runUntil(() -> batch.stream().allMatch(Submission::isConfirmed));
    }
    fleet.runFor(Duration.ofSeconds(2));
    List.of(D, E, F).forEach(member -> fleet.network().delay(member, G, MILLISECONDS.toNanos(50)));

    var page = (CatalogAnswer.Page) ask(consumer.nextRequest(0), G);

    assertThat(page.behind()).isZero();
    assertThat(page.events()).hasSize(3_100);
  }

  @Test
  void aConsumerThatIsBehindDoesNotWaitForSlowSurveys() {
    begin(1, 7, 1);
    var north = fleet.createBoard("north", A, B, C);
    drain();
    String[] large =
        IntStream.range(0, 30).mapToObj(unused -> Ops.annotate("c", 4_000)).toArray(String[]::new);
    fleet.runUntil(fleet.planner("ines").submit(north, Ops.book("c", "B1", 0, 1))::isConfirmed);
    for (int i = 0; i < 50; i++) {
      fleet.runUntil(fleet.planner("ines").submit(north, large)::isConfirmed);
    }
    List.of(A, B, C, D, E, G)
        .forEach(other -> fleet.network().delay(F, other, MILLISECONDS.toNanos(300)));
    fleet.runFor(Duration.ofSeconds(5));
    Submission surveyed = beginAsking(consumer.nextRequest(0), A);
    fleet.runFor(Duration.ofMillis(250));
    assertThat(surveyed.isAnswered()).as("the survey is slow").isFalse();
    fleet.runUntil(surveyed::isAnswered);
    var first = (CatalogAnswer.Page) surveyed.lastAnswer();
    consumer.store(first);

    Submission second = beginAsking(consumer.nextRequest(0), A);
    fleet.runFor(Duration.ofMillis(200));

    assertThat(second.isAnswered()).isTrue();
    assertThat(((CatalogAnswer.Page) second.lastAnswer()).events())
        .hasSize(51 - first.events().size())
        .isNotEmpty();
  }

  @Test
  void aCursorServesItsOwnPartsAndGrantsNoRight() {
    begin(1, 7, 1);
    List<SimulatedBoard> boards = makeBoards(6);
    drain();
    boards.forEach(board -> confirm(board, A));
    var even = consumer.splitOff(new BoardSelection.Part(0, 2));
    var odd = consumer.splitOff(new BoardSelection.Part(1, 2));

    assertThat(even.drain(fleet, G).size() + odd.drain(fleet, G).size()).isEqualTo(6);

    FeedCursor cursor = even.nextRequest(0).cursor();
    for (var other :
        List.of(
            odd.nextRequest(0).selection(),
            BoardSelection.ALL,
            new BoardSelection("x*", new BoardSelection.Part(0, 2), List.of("*")))) {
      var request = new CatalogRequest.Changes(other, cursor, false, 0);
      assertTurnedDown(request, G, Answer.Invalid.Reason.BAD_CURSOR, "cursor");
    }
    var noRights = new BoardSelection("*", BoardSelection.Part.WHOLE, List.of());
    var page =
        (CatalogAnswer.Page)
            ask(
                new CatalogRequest.Changes(noRights, consumer.nextRequest(0).cursor(), false, 0),
                G);
    assertThat(page.events()).isEmpty();
    assertThat(page.unavailable()).isEmpty();
    consumer.store(page);
    assertThat(drain()).hasSize(6);
  }

  private List<String> drain() {
    return consumer.drain(fleet, G).stream().map(FeedTest::textOf).toList();
  }

  private static String textOf(FeedEvent event) {
    if (event instanceof FeedEvent.State given) {
      return event.board() + " " + given.reason() + " " + given.state().seq();
    }
    return event.board()
        + " "
        + (event instanceof FeedEvent.Edit it ? it.edit().seq() : ((FeedEvent.Fate) event).type());
  }
}
