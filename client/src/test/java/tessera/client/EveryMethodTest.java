package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import tessera.client.ScriptedEnvironment.Request;

/** Runs one table of faults against every request of a {@link Session}. */
final class EveryMethodTest {
  private static final Edit EDIT = Edit.on("east", "[]");

  private record Call(String name, Function<Session, CompletableFuture<?>> start) {
    @Override
    public String toString() {
      return name;
    }
  }

  private static final List<Call> CALLS =
      List.of(
          new Call("edit", it -> it.edit(EDIT)),
          new Call("editLatest", it -> it.editLatest("key", EDIT)),
          new Call("editUnordered", it -> it.editUnordered(EDIT)),
          new Call("revert", it -> it.revert("east", 0, 1, false)),
          new Call("read", it -> it.read("east")),
          new Call("readWithSha256", it -> it.readWithSha256("east")),
          new Call("readAtLeast", it -> it.readAtLeast("east", 0)),
          new Call("readTogether", it -> it.readTogether(List.of("east", "north"))),
          new Call("history", it -> it.history("east", 0, 10)),
          new Call("history", it -> it.history("east", HistoryFilter.ALL)),
          new Call("readAt", it -> it.readAt("east", 1)),
          new Call("readCsv", it -> it.readCsv("east")),
          new Call("diff", it -> it.diff(Diff.Side.of("east"), Diff.Side.of("east", 0))),
          new Call("retention", it -> it.retention("east")),
          new Call("retain", it -> it.retain("east", 1)),
          new Call("createBoard", it -> it.createBoard("east", new BoardSpec("json", 3, "{}"))),
          new Call("label", it -> it.label("east", Map.of("stage", "final"))),
          new Call("delete", it -> it.delete("east")),
          new Call("undelete", it -> it.undelete("east")),
          new Call("purge", it -> it.purge("east")),
          new Call("boards", it -> it.boards(BoardFilter.matching("*"))),
          new Call("search", it -> it.search("Aurora", "*")),
          new Call("changes", it -> it.changes(Feed.of("*"), null, Duration.ZERO)));

  private final ScriptedEnvironment world = new ScriptedEnvironment();

  @Test
  void theTableLacksOnlyTheSurveyWhichTheFakeServersAnswerThemselves() {
    assertThat(
            Arrays.stream(Session.class.getMethods())
                .filter(method -> method.getReturnType() == CompletableFuture.class)
                .map(Method::getName)
                .filter(name -> CALLS.stream().noneMatch(call -> call.name().equals(name))))
        .containsExactly("placement");
  }

  @ParameterizedTest
  @FieldSource("CALLS")
  void leavesASilentServer(Call call) {
    CompletableFuture<?> result = call.start().apply(world.session);
    world.next().socket().server.paused = true;

    serve(result, 2_000, request -> answerUnless(request.socket().server.paused, request));

    assertSucceeded(result);
  }

  @ParameterizedTest
  @FieldSource("CALLS")
  void leavesAServerThatIsCutOff(Call call) {
    CompletableFuture<?> result = call.start().apply(world.session);
    Request first = world.next();
    world.requests.addFirst(first);

    serve(
        result,
        2_000,
        request -> {
          if (request.server().equals(first.server())) {
            request.fail("refused", "no_majority");
          } else {
            answer(request);
          }
        });

    assertSucceeded(result);
  }

  @ParameterizedTest
  @FieldSource("CALLS")
  void isRepeatedIfItsTokenIsTurnedDown(Call call) {
    CompletableFuture<?> result = call.start().apply(world.session);
    world.next().fail("invalid", "revoked");

    serve(result, 2_000, EveryMethodTest::answer);

    assertSucceeded(result);
  }

  @ParameterizedTest
  @FieldSource("CALLS")
  void awaitsAnAnswerForAsLongAsItsBytesArrive(Call call) {
    CompletableFuture<?> result = call.start().apply(world.session);

    serve(
        result,
        200_000,
        request -> {
          for (int piece = 0; piece < 800; piece++, world.pass(50)) {
            if (request.is("http")) {
              request.socket().listener.onHttpProgress(request.number("ref"));
            } else {
              request.socket().listener.onPartialMessage();
            }
          }
          assertThat(world.requests).as("further attempts").isEmpty();
          answer(request);
        });

    assertSucceeded(result);
  }

  @ParameterizedTest
  @FieldSource("CALLS")
  void endsWithItsPatience(Call call) {
    CompletableFuture<?> result = call.start().apply(world.session);

    serve(result, 35_000, request -> request.fail("refused", "no_majority"));

    assertThat(world.millis).isGreaterThan(ScriptedEnvironment.PATIENCE.toMillis() - 1_000);
  }

  @ParameterizedTest
  @FieldSource("CALLS")
  void endsWithItsSession(Call call) {
    CompletableFuture<?> result = call.start().apply(world.session);
    world.next();

    world.session.close();

    assertThat(result).isDone();
  }

  private void serve(CompletableFuture<?> result, long limitMillis, Consumer<Request> server) {
    for (long deadline = world.millis + limitMillis; !result.isDone(); world.pass(1)) {
      assertThat(world.millis).as("the time without an end").isLessThan(deadline);
      while (!world.requests.isEmpty()) {
        server.accept(world.requests.removeFirst());
      }
    }
  }

  private static void answerUnless(boolean isSilent, Request request) {
    if (!isSilent) {
      answer(request);
    }
  }

  private static void answer(Request request) {
    if (request.is("edit") || request.text().contains("/revert")) {
      request.confirm("east", 2);
    } else {
      request.answer(
          "'board':'east','sha256':'00','features':['past','ifSeq','undelete','listing','revisions']");
    }
  }

  private static void assertSucceeded(CompletableFuture<?> result) {
    if (result.join() instanceof Outcome outcome) {
      assertThat(outcome).isInstanceOf(Outcome.Confirmed.class);
    }
  }
}
