package tessera.control;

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
import org.junit.jupiter.api.Test;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.Command;
import tessera.api.FeedEvent;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedConsumer;
import tessera.sim.fleet.Submission;

/** What a page of the feed waits for, and what a consumer costs its keeper. */
class FeedPaceTest extends FleetScenario {
  private final SimulatedConsumer consumer = new SimulatedConsumer(BoardSelection.ALL);

  @Test
  void aPageDoesNotWaitForALateBoardAndTheNextOneDoes() {
    begin(1, 7);
    var near = fleet.createBoard("near", A, D, G);
    var remote = fleet.createBoard("remote", B, C, E);
    // This keeps heartbeats flowing. A stranger that far away is suspected before it can answer.
    fleet.createBoard("shared", B, C, E, D, G);
    consumer.drain(fleet, G);
    confirm(remote, B);
    confirm(near, A);
    // A board that is so far from the keeper misses the surveys, and is unavailable, not late.
    ServerId reader = keeper().equals(G) ? D : G;
    List.of(B, C, E).forEach(it -> fleet.network().delay(it, reader, MILLISECONDS.toNanos(250)));
    List.of(B, C, E).forEach(it -> fleet.network().delay(reader, it, MILLISECONDS.toNanos(250)));
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(boardsOfNextPage(reader)).containsExactly("near");

    confirm(near, A);
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(boardsOfNextPage(reader)).containsExactlyInAnyOrder("near", "remote");
  }

  @Test
  void aBoardThatTheSurveysMissIsReadTogetherWithOthers() {
    begin(1, 7);
    var heard = fleet.createBoard("heard", A, D, G);
    var missed = fleet.createBoard("missed", B, C, E);
    consumer.drain(fleet, G);
    List.of(B, C, E).forEach(member -> fleet.network().cut(keeper(), member));
    fleet.runFor(Duration.ofSeconds(5));
    confirm(missed, B);
    confirm(heard, D);

    var page = (CatalogAnswer.Page) ask(consumer.nextRequest(0), besideKeeper());

    assertThat(page.events()).map(FeedEvent::board).containsExactlyInAnyOrder("heard", "missed");
    assertThat(page.unavailable()).isEmpty();
  }

  @Test
  void aFeedStartsNowAlthoughTheSurveysMissABoard() {
    begin(1, 7);
    var missed = fleet.createBoard("missed", B, C, E);
    confirm(missed, B);
    consumer.drain(fleet, G);
    List.of(B, C, E).forEach(member -> fleet.network().cut(keeper(), member));
    fleet.runFor(Duration.ofSeconds(5));
    var late = new SimulatedConsumer(BoardSelection.ALL).startingNow();

    late.store((CatalogAnswer.Page) ask(late.nextRequest(0), besideKeeper()));

    confirm(missed, B);
    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(late.drain(fleet, G))
        .map(
            it ->
                it instanceof FeedEvent.State first
                    ? first.state().seq()
                    : ((FeedEvent.Edit) it).edit().seq())
        .containsExactly(1L, 2L);
  }

  @Test
  void aRelayThatFailsHoldsUpNoBoard() {
    begin(1, 7, 1);
    var north = fleet.createBoard("north", B, C, E);
    consumer.drain(fleet, F);
    for (ServerId paused : List.of(D, G, E)) {
      confirm(north, B);
      fleet.pause(paused);
      fleet.runFor(Duration.ofSeconds(1));

      var page = (CatalogAnswer.Page) ask(consumer.nextRequest(0), F);

      assertThat(page.events()).as("while %s is paused", paused).hasSize(1);
      consumer.store(page);
      fleet.resume(paused);
      fleet.runFor(Duration.ofSeconds(3));
    }
  }

  @Test
  void consumersThatWaitAreNotSentTheSameHeadsAgainAndStillHearOfNews() {
    begin(1, 7);
    List<SimulatedBoard> boards = makeBoards(200);
    consumer.drain(fleet, G);
    List<Submission> waiting =
        List.of(beginWaiting(), beginWaiting(), beginWaiting(), beginWaiting());
    fleet.runFor(Duration.ofSeconds(1));
    long sentBefore = fleet.server(keeper()).metric("sent_bytes_total");
    long surveysBefore = fleet.server(keeper()).metric("board_surveys_total");

    fleet.runFor(Duration.ofSeconds(5));

    long surveys = fleet.server(keeper()).metric("board_surveys_total") - surveysBefore;
    long bytesPerSurvey =
        (fleet.server(keeper()).metric("sent_bytes_total") - sentBefore) / surveys;
    assertThat(bytesPerSurvey).as("one list of heads has 3,000 bytes").isLessThan(3_000);
    order(new Command.Delete(boards.get(7).name()), A);
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(waiting)
        .map(it -> ((CatalogAnswer.Page) it.lastAnswer()).events())
        .containsOnly(List.of(new FeedEvent.Fate("b7", FeedEvent.Fate.Type.PURGED)));
  }

  /** Returns the server that has surveyed for G's zone. */
  private ServerId keeper() {
    return fleet.zoneOf(G).stream()
        .filter(it -> fleet.server(it).metric("board_surveys_total") > 0)
        .findFirst()
        .orElseThrow();
  }

  private ServerId besideKeeper() {
    return keeper().equals(G) ? A : G;
  }

  private Submission beginWaiting() {
    return fleet
        .planner("consumer")
        .withTimeout(Duration.ofSeconds(35))
        .send(consumer.nextRequest(30_000), besideKeeper());
  }

  private List<String> boardsOfNextPage(ServerId reader) {
    var page = (CatalogAnswer.Page) ask(consumer.nextRequest(0), reader);
    assertThat(page.unavailable()).isEmpty();
    consumer.store(page);
    return page.events().stream().map(FeedEvent::board).toList();
  }
}
