package tessera.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.gateway.FakeServer.DAY_MILLIS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.admission.AdmissionQueue;
import tessera.admission.AdmissionSettings;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.runtime.Clock;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;
import tools.jackson.databind.JsonNode;

/** A real admission queue is behind the gateway, and Ines has filled her share of it. */
final class OverloadedGatewayTest {
  private static final String EDIT = "'client':'c','n':1,'boards':{'north':[]}}";
  private static final String FLOOD = "flood";
  private static final Reply CONFIRMED = new Reply(new Answer.Confirmed(Map.of("north", 1L)), null);
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(5_000);

  @AutoClose private final FakeServer server = new FakeServer();
  private final Http ines = server.planner(DAY_MILLIS);
  private final Clock clock = new Clock();
  private final AdmissionQueue queue =
      new AdmissionQueue(AdmissionSettings.DEFAULT, this::start, clock, server.metrics());

  /** Holds the edits of the flood that were started, which stay open until a test ends them. */
  private final Queue<Consumer<Reply>> open = new ArrayDeque<>();

  private final AtomicInteger startedForClients = new AtomicInteger();
  private int refusedInFlood;

  @BeforeEach
  void flood() {
    var part = new Request.Part("north", new byte[0]);
    var edit = new Request.Edit("ines", FLOOD, 1, 0, 0, List.of(part));
    while (refusedInFlood == 0) {
      queue.submit(
          edit,
          TIMEOUT_NANOS,
          reply -> refusedInFlood += reply.answer() instanceof Answer.Refused ? 1 : 0);
    }
    server.behaviour =
        (request, reply) -> queue.submit((Request.Edit) request, TIMEOUT_NANOS, reply);
  }

  private void start(Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
    if (edit.client().equals(FLOOD)) {
      open.add(reply);
    } else {
      startedForClients.incrementAndGet();
      reply.accept(CONFIRMED);
    }
  }

  @Test
  void herEditsAreRefusedWithAnAdvisedDelayAndNeverStarted() throws Exception {
    try (var socket = Socket.to(ines)) {
      JsonNode answer = socket.ask("{'type':'edit','ref':1," + EDIT);

      assertThat(answer.path("status").asString()).isEqualTo("refused");
      assertThat(answer.path("reason").asString()).isEqualTo("overloaded");
      assertThat(answer.path("retryAfterMs").asInt()).isGreaterThanOrEqualTo(100);
    }
    var response = ines.edit("{" + EDIT);

    assertThat(response.code()).isEqualTo(503);
    assertThat(response.field("reason")).isEqualTo("overloaded");
    assertThat(Integer.parseInt(response.field("retryAfterMs"))).isGreaterThanOrEqualTo(100);
    assertThat(startedForClients).hasValue(0);
    assertThat(server.admin().metric("tessera_edits_shed_total")).isEqualTo(refusedInFlood + 2);
  }

  @Test
  void anotherSubjectsEditOfTheSameBoardIsConfirmedAheadOfHerBacklog() throws Exception {
    server.behaviour =
        server.behaviour.andThen(
            (request, reply) -> {
              open.remove().accept(CONFIRMED);
              open.remove().accept(CONFIRMED);
              clock.advance(1, 0);
              clock.runDueTimers();
            });

    assertThat(server.admin().edit("{" + EDIT).field("status")).isEqualTo("confirmed");
  }
}
