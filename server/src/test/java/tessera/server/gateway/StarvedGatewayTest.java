package tessera.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.server.gateway.EmbeddedGateway.Client;
import tessera.server.testing.Await;

/** Tests an edit that lies in its socket while the gateway's thread waits for the processor. */
final class StarvedGatewayTest {
  private static final long STARVED_MILLIS = 200;

  @AutoClose private final EmbeddedGateway gateway = new EmbeddedGateway();

  StarvedGatewayTest() {
    gateway.service.behaviour =
        (request, reply) ->
            reply.accept(new Reply(new Answer.Confirmed(Map.of("north", 1L)), null));
  }

  @Test
  void anEditWithALongTimeoutIsConfirmed() {
    assertThat(answerToAnEditWithin(300_000)).contains("confirmed");
  }

  @Test
  void anEditWhoseTimeoutHasPassedIsRefusedWithoutEffectAndCanBeSentAgain() {
    assertThat(answerToAnEditWithin(106))
        .contains("refused", "overloaded", "too far behind", "retryAfterMs");
    assertThat(gateway.service.requests).isEmpty();

    assertThat(answerToAnEditWithin(300_000)).contains("confirmed");
    assertThat(gateway.service.requests).hasSize(1);
  }

  @Test
  void theGatewaysOwnDeadlineCountsTheWait() throws Exception {
    Client client = gateway.connect().greet(gateway.tokenOf("ines"));
    gateway.loop.advanceTimeBy(299_600, MILLISECONDS);

    client.text(
        "{'type':'edit','ref':1,'client':'c','n':1,'boards':{'north':[]},'timeoutMs':300000}");

    // The service never has a turn. Five more minutes would outlast the test's patience.
    Await.until(
        "the edit is refused",
        () -> {
          gateway.loop.advanceTimeBy(25, MILLISECONDS);
          gateway.loop.runPendingTasks();
          client.runPendingTasks();
          return client.heard.toString().contains("too far behind");
        });
  }

  @Test
  void itsAnswerIsLateOnlyByTheTimeWithoutAProcessor() {
    long sentNanos = gateway.loop.eventLoop().ticker().nanoTime();

    assertThat(answerToAnEditWithin(106)).contains("too far behind");

    assertThat(gateway.loop.eventLoop().ticker().nanoTime() - sentNanos)
        .isEqualTo(MILLISECONDS.toNanos(STARVED_MILLIS));
  }

  private String answerToAnEditWithin(long timeoutMillis) {
    Client client = gateway.connect();
    gateway.loop.advanceTimeBy(STARVED_MILLIS, MILLISECONDS);
    client.request(
        "POST /v1/edits",
        gateway.tokenOf("ines"),
        "{'client':'c','n':1,'boards':{'north':[]},'timeoutMs':" + timeoutMillis + "}");
    gateway.turn();
    return client.heard.toString();
  }
}
