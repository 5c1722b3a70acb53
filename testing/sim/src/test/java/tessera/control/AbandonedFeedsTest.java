package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;

import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedConsumer;
import tessera.sim.world.Connection;

/** Tests that one consumer of the feed cannot shut out the others. */
class AbandonedFeedsTest extends FleetScenario {
  @Test
  void aConsumerThatHasHungUpLeavesRoomForAnother() {
    begin(1, 3);
    var rude = new SimulatedConsumer(BoardSelection.ALL);
    Connection connection = fleet.server(A).connect(() -> {}).orElseThrow();
    for (int i = 0; i < 300; i++) {
      connection.submitUnseen(
          rude.nextRequest(CatalogRequest.Changes.MAX_WAIT_MILLIS),
          Duration.ofSeconds(35).toNanos(),
          answer -> {});
    }
    fleet.runFor(Duration.ofSeconds(1));
    connection.close();
    fleet.runFor(Duration.ofSeconds(2));

    Answer answer = ask(new SimulatedConsumer(BoardSelection.ALL).nextRequest(0), A);

    Violation.require(answer instanceof CatalogAnswer.Page, "the feed is served", "%s", answer);
  }

  @Test
  void aSubjectThatKeepsAskingLeavesRoomForAnother() {
    begin(1, 3);
    var greedy = new CatalogRequest.Changes(BoardSelection.ALL, null, false, 30_000, "greedy");
    var modest = new CatalogRequest.Changes(BoardSelection.ALL, null, false, 5_000, "modest");
    Connection connection = fleet.server(A).connect(() -> {}).orElseThrow();
    var refusals = new ArrayList<Answer>();
    var answers = new ArrayList<Answer>();
    for (int round = 0; round < 8; round++) {
      for (int i = 0; i < 300; i++) {
        connection.submitUnseen(greedy, Duration.ofSeconds(35).toNanos(), refusals::add);
      }
      fleet.runFor(Duration.ofMillis(100));
      if (round == 0) {
        connection.submitUnseen(modest, Duration.ofSeconds(10).toNanos(), answers::add);
      }
      fleet.runFor(Duration.ofMillis(900));
    }

    assertThat(answers).singleElement().isInstanceOf(CatalogAnswer.Page.class);
    assertThat(refusals).hasSize(8 * 300 - 256).allMatch(Answer.Refused.class::isInstance);
  }
}
