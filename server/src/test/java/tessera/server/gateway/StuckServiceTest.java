package tessera.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.gateway.FakeServer.DAY_MILLIS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;
import tools.jackson.databind.JsonNode;

/** The service's thread stays stuck until the test has its answers, so no passing test is timed. */
final class StuckServiceTest {
  private static final String EDIT = "'client':'c','n':1,'boards':{'north':[]},'timeoutMs':1000}";
  private static final Reply CONFIRMED = new Reply(new Answer.Confirmed(Map.of("north", 1L)), null);

  @AutoClose private final FakeServer server = new FakeServer();
  private final Http admin = server.admin();
  private final CompletableFuture<Void> unstuck = new CompletableFuture<>();

  /** A JVM's first request loads many classes, and that time counts towards its timeout. */
  @BeforeEach
  void warmUp() throws Exception {
    admin.insist("POST", "/v1/edits", "{'client':'w','n':1,'boards':{'north':[]}}");
    server.requests.clear();
  }

  @AfterEach
  void release() {
    unstuck.complete(null);
  }

  @Test
  void anEditThatWasTakenIsUnknown() throws Exception {
    server.behaviour = (request, reply) -> answerAndStick(reply);

    assertThat(admin.edit("{" + EDIT).field("status")).isEqualTo("unknown");
  }

  @Test
  void aReadThatWasTakenIsRefused() throws Exception {
    server.behaviour = (request, reply) -> answerAndStick(reply);

    assertThat(admin.get("/v1/boards/north?timeoutMs=1000").field("status")).isEqualTo("refused");
    assertThat(server.requests).hasSize(1);
  }

  @Test
  void everyRequestIsAnsweredOnceAndWhatWasRefusedHasNoEffect() throws Exception {
    server.behaviour = (request, reply) -> answerAndStick(reply);
    try (var socket = Socket.to(server.planner(DAY_MILLIS))) {
      socket.send("{'type':'edit','ref':1," + EDIT);
      Await.until("the service has the edit", () -> server.requests.size() == 1);
      socket.send("{'type':'edit','ref':2," + EDIT);
      socket.send("{'type':'watch','ref':3,'board':'north'}");
      socket.send("{'type':'cluster','ref':4}");

      var statuses = new HashMap<Integer, String>();
      for (int i = 0; i < 4; i++) {
        JsonNode answer = socket.next();
        statuses.put(answer.path("ref").asInt(), answer.path("status").asString());
      }
      release();

      assertThat(statuses)
          .isEqualTo(Map.of(1, "unknown", 2, "refused", 3, "refused", 4, "refused"));
      assertThat(socket.ask("{'type':'cluster','ref':5}").path("ref").asInt()).isEqualTo(5);
      assertThat(server.requests).hasSize(1);
      assertThat(server.watchers).isEmpty();
      assertThat(admin.metric("tessera_gateway_in_flight_bytes")).isZero();
      Await.until("memory is freed", () -> admin.metric("tessera_gateway_unsent_bytes") == 0);
    }
  }

  @Test
  void theTimeThatARequestWaitsForTheGatewaysThreadCountsTowardsItsTimeout() throws Exception {
    var starved = new CompletableFuture<Void>();
    var resumed = new CompletableFuture<Void>();
    String edit = EDIT.replace("1000", "300000");
    try (var socket = Socket.to(server.planner(DAY_MILLIS))) {
      server.onGatewayThread =
          () -> {
            starved.complete(null);
            resumed.join();
          };
      socket.send("{'type':'edit','ref':1," + edit);
      starved.join();
      socket.send("{'type':'edit','ref':2," + edit);
      Thread.sleep(900);
      resumed.complete(null);

      assertThat(List.of(socket.next(), socket.next())).hasSize(2);
      // The way back gets 250 ms, and 50 ms of a wait are not counted.
      assertThat(server.requests).hasSize(2);
      assertThat(server.lastTimeoutMillis).isLessThanOrEqualTo(300_000 - 250 - (900 - 50));
    }
  }

  /** An answer crosses to the loop only when the turn ends. */
  private void answerAndStick(Consumer<Reply> reply) {
    reply.accept(CONFIRMED);
    unstuck.join();
  }
}
