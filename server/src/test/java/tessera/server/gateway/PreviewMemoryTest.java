package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.PastRequest;
import tessera.api.Reply;
import tessera.app.StateHash;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

final class PreviewMemoryTest {
  @AutoClose private final FakeServer server = new FakeServer();

  @Test
  void aPreviewThatWaitsForTheHistoryIsChargedForItsSteps() throws Exception {
    String document = "{\"" + "n".repeat(1_000) + "\":[" + "%1$d,".repeat(99) + "%1$d]}";
    byte[] present = document.formatted(0).getBytes(UTF_8);
    var scan = new CompletableFuture<Consumer<Reply>>();
    server.behaviour =
        (request, reply) -> {
          if (request instanceof PastRequest.Filter) {
            scan.complete(reply);
          } else {
            var state = new Answer.Past("north", "json", 9, StateHash.ZERO, 0, present, null);
            reply.accept(new Reply(state, null));
          }
        };
    Http admin = server.admin();
    String body =
        "{'board':'north','timeoutMs':30000,'to':{'state':" + document.formatted(1) + "}}";
    var preview = new FutureTask<>(() -> admin.send("POST", "/v1/previews", body));
    new Thread(preview).start();

    Await.until("the history is asked", () -> scan.isDone() || preview.isDone());
    assertThat(scan.isDone() ? "" : preview.get().text()).as("an answer without waiting").isEmpty();
    Consumer<Reply> waiting = scan.get();
    double chargedBytes = server.admin().metric("tessera_gateway_in_flight_bytes");
    server.execute(() -> waiting.accept(new Reply(new Answer.Edits(List.of()), null)));

    assertThat(preview.get().code()).isEqualTo(200);
    assertThat(chargedBytes).isGreaterThan(200_000);
  }
}
