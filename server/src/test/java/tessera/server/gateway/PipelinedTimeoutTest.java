package tessera.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.server.gateway.EmbeddedGateway.Client;
import tessera.testing.BrokenPromise;

/** Tests the timeout of an HTTP request that waits for the answer to the one before it. */
final class PipelinedTimeoutTest {
  @AutoClose private final EmbeddedGateway gateway = new EmbeddedGateway();
  private final Queue<Consumer<Reply>> unanswered = new ArrayDeque<>();
  private final Client client = gateway.connect();

  PipelinedTimeoutTest() {
    gateway.service.behaviour = (request, reply) -> unanswered.add(reply);
    read(300_000);
    gateway.turn();
  }

  @Test
  void theWaitCountsTowardsItsTimeout() {
    read(300_000);
    pass(100_000);

    unanswered.remove().accept(new Reply(new Answer.Unknown("late"), null));
    gateway.turn();
    client.runPendingTasks();
    gateway.turn();

    assertThat(unanswered).hasSize(1);
    assertThat(gateway.service.lastTimeoutMillis).isBetween(100_000L, 200_000L);
  }

  @Test
  void oneThatRanOutOfTimeIsRefusedUnservedAsSoonAsTheOneBeforeIsAnswered() {
    read(1_000);
    pass(2_000);
    assertThat(client.heard).as("the first request keeps its own timeout").isEmpty();

    unanswered.remove().accept(new Reply(new Answer.Unknown("first"), null));
    gateway.turn();
    client.runPendingTasks();
    gateway.turn();

    assertThat(client.heard).containsSubsequence("first", "refused", "too far behind");
    assertThat(gateway.service.requests).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "HTTP answers in order, and the request before it keeps its own timeout",
      withExceptions = BrokenPromise.class)
  void itIsAnsweredWithinItsTimeout() {
    read(1_000);

    pass(10_000);

    BrokenPromise.require(
        !client.heard.isEmpty(),
        "every request is answered within its timeout",
        "nothing was sent");
  }

  private void read(long timeoutMillis) {
    client.request("GET /v1/boards/north?timeoutMs=" + timeoutMillis, gateway.tokenOf("ines"), "");
  }

  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed += 25) {
      gateway.loop.advanceTimeBy(25, MILLISECONDS);
      gateway.loop.runPendingTasks();
    }
  }
}
