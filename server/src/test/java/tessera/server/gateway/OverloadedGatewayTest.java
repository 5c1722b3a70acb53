package tessera.server.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.gateway.FakeServer.DAY_MILLIS;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.server.runtime.AdmissionQueue;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;
import tools.jackson.databind.JsonNode;

/** The server is overloaded, Ines has her share of its queue, and its clock stands still. */
final class OverloadedGatewayTest {
  private static final String EDIT = "'client':'c','n':1,'boards':{'north':[]}}";

  @AutoClose private final FakeServer server = new FakeServer();
  private final Http ines = server.planner(DAY_MILLIS);

  @BeforeEach
  void flood() {
    AdmissionQueue admissionQueue = server.admissionQueue();
    var edit = new Request.Edit("ines", "c", 1, 0, 0, List.of());
    long[] costNanos = {SECONDS.toNanos(1)};
    for (int turn = 0; turn < 5; turn++) {
      for (int i = 0; i < 1_000; i++) {
        admissionQueue.offer(edit, unused -> server.nanos.addAndGet(costNanos[0]));
      }
      admissionQueue.run(server, false, false);
    }
    costNanos[0] = 0;
    for (int i = 0; i < 1_000 && !admissionQueue.turnsAway(edit); i++) {
      admissionQueue.offer(edit, unused -> {});
    }
  }

  @Test
  void herEditsAreRefusedWithoutTroublingTheService() throws Exception {
    try (var socket = Socket.to(ines)) {
      JsonNode answer = socket.ask("{'type':'edit','ref':1," + EDIT);

      assertThat(answer.path("reason").asString()).isEqualTo("overloaded");
      assertThat(answer.path("retryAfterMs").asInt()).isPositive();
    }
    assertThat(ines.edit("{" + EDIT).field("reason")).isEqualTo("overloaded");
    assertThat(server.requests).isEmpty();
    assertThat(server.admin().metric("tessera_gateway_overloads_total")).isEqualTo(2);
  }

  @Test
  void anotherSubjectsEditIsConfirmed() throws Exception {
    assertThat(server.admin().edit("{" + EDIT).field("status")).isEqualTo("confirmed");
  }

  @Test
  void sheMayStillRead() throws Exception {
    server.answerWith(new Answer.Found(FakeServer.snapshot("{}")));

    assertThat(ines.get("/v1/boards/north").field("board")).isEqualTo("north");
  }
}
