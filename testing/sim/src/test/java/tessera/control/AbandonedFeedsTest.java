package tessera.control;

import static tessera.sim.fleet.SimulatedFleet.A;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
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
  @ExpectedToFail(
      value = "a request that waits keeps its place after its connection has closed",
      withExceptions = Violation.class)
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
}
