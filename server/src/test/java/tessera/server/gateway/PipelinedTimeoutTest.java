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
  void oneThatRanOutOfTimeIsRefusedUnservedAndEndsTheOneBefore() {
    read(1_000);
    pass(900);
    assertThat(client.heard).as("the first request has time until then").isEmpty();
    pass(100);

    unanswered.remove().accept(new Reply(new Answer.Unknown("first"), null));
    gateway.turn();
    client.runPendingTasks();
    gateway.turn();

    assertThat(client.heard)
        .containsSubsequence("refused", "a later request", "refused", "too far behind")
        .doesNotContain("first");
    assertThat(gateway.service.requests).hasSize(1);
  }

  @Test
  void itIsAnsweredWithinItsTimeout() {
    read(1_000);

    pass(10_000);

    BrokenPromise.require(
        !client.heard.isEmpty(),
        "every request is answered within its timeout",
        "nothing was sent");
  }

  @Test
  void anEditThatIsCutShortIsUnknownAndNotRefused() {
    String token = gateway.tokenOf("ines");
    String edit = "{'client':'c','n':1,'at':%d,'timeoutMs':300000,'boards':{'north':[{}]}}";
    Client writer =
        gateway
            .connect()
            .request("POST /v1/edits", token, edit.formatted(System.currentTimeMillis()));
    gateway.turn();

    writer.request("POST /v1/reads", token, "{'boards':['north'],'timeoutMs':1000}");
    pass(1_000);

    assertThat(writer.heard).startsWith("HTTP/1.1 504").contains("unknown");
  }

  @Test
  @ExpectedToFail(
      value = "a connection is not read while one of its requests waits",
      withExceptions = BrokenPromise.class)
  void oneBehindAWaitingRequestIsAnsweredWithinItsTimeout() {
    read(300_000);
    if (client.config().isAutoRead()) { // Otherwise it stays in the socket.
      read(1_000);
    }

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
