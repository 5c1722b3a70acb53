package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.client.ScriptedEnvironment.Request;

/** A healthy server behind a slow network is not taken for a dead one for ever. */
final class SlowLinkTest {
  private final ScriptedEnvironment world = new ScriptedEnvironment();

  @Test
  void aSnapshotIsAwaitedForAsLongAsItsBytesKeepArriving() {
    var read = world.session.read("east");
    Request request = world.next();
    request.socket().stuck = true; // The answer to a ping waits behind the snapshot.

    for (int piece = 0; piece < 400; piece++) {
      request.socket().listener.onPartialMessage();
      world.pass(50);
    }
    request.answer("'board':'east','seq':7");

    assertThat(read).isCompleted();
    assertThat(world.requests).isEmpty();
  }

  @Test
  void aDistantServerIsGivenItsRoundTrip() {
    world.servers.forEach(server -> server.roundTripMillis = 800);
    Consumer<Request> confirm = edit -> world.schedule(800, () -> edit.confirm("east", 1));
    serveUntil(world.session.edit(Edit.on("east", "[]")), confirm);
    world.pass(5_000);

    assertThat(serveUntil(world.session.edit(Edit.on("east", "[]")), confirm)).isEqualTo(1);
  }

  @Test
  void anEditThatTakesLongToUploadGetsMoreTime() {
    CompletableFuture<Outcome> outcome = world.session.edit(Edit.on("east", "[]"));

    serveUntil(
        outcome,
        edit -> {
          edit.socket().stuck = true;
          world.schedule(
              2_000,
              () -> {
                edit.socket().stuck = false;
                edit.confirm("east", 1);
              });
        });

    assertThat(outcome.join()).isInstanceOf(Outcome.Confirmed.class);
  }

  @Test
  void aLargeEditMayKeepItsLinkSilentForLongerThanADeadServerIsAwaited() {
    CompletableFuture<Outcome> outcome =
        world.session.edit(Edit.on("east", "[\"" + "x".repeat(200_000) + "\"]"));

    serveUntil(
        outcome,
        edit -> {
          edit.socket().stuck = true;
          world.schedule(12_500, () -> edit.confirm("east", 1));
        });

    assertThat(outcome.join()).isInstanceOf(Outcome.Confirmed.class);
  }

  /** Hands each request to the server until the outcome is known, and returns their number. */
  private int serveUntil(CompletableFuture<Outcome> outcome, Consumer<Request> server) {
    int requests = 0;
    for (long deadline = world.millis + 60_000; !outcome.isDone(); world.pass(1)) {
      assertThat(world.millis).as("the time without an outcome").isLessThan(deadline);
      for (; !world.requests.isEmpty(); requests++) {
        server.accept(world.requests.removeFirst());
      }
    }
    return requests;
  }
}
