package tessera.server.gateway.timing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.testing.Http.json;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.base.WaitTracer;
import tessera.server.gateway.json.JsonWriter;
import tools.jackson.databind.JsonNode;

final class EditTimesTest {
  private static final Answer CONFIRMED = new Answer.Confirmed(Map.of());

  private final List<SlowEdit> notable = new ArrayList<>();
  private final EditTimes times = new EditTimes(notable::add);
  private final WaitTracer tracer = new WaitTracer();

  @Test
  void theStagesOfAnOrderedEditAddUpAndNameTheLastMember() {
    tracer.setDelivered(steps(3, 6, 10, 460, "s2#1"));

    edit("north", 0, 1, 465, 472, CONFIRMED);

    JsonNode slowest = summarySince(0).path("slowest").get(0);
    assertThat(slowest.path("micros").asLong()).isEqualTo(472_000);
    assertThat(slowest.path("board").asString()).isEqualTo("north");
    assertThat(slowest.path("waitedFor").asString()).isEqualTo("s2");
    assertThat(slowest.path("stageMicros"))
        .isEqualTo(
            json(
                """
                {"lane_queue": 1000, "admission": 2000, "ordering": 3000, "own_disk": 4000,
                 "majority": 450000, "delivery": 5000, "gateway_queue": 7000}"""));
    assertThat(notable).extracting(SlowEdit::longestStage).containsExactly(Stage.MAJORITY);
  }

  @Test
  void aLateSequencerIsNamedInsteadOfTheMemberThatAnsweredLast() {
    WaitTracer.Steps steps = steps(0, 130, 133, 134, "s3");
    steps.sequencer = new ServerId("s2");
    tracer.setDelivered(steps);

    edit("north", 0, 0, 135, 135, CONFIRMED);

    assertThat(summarySince(0).path("slowest").get(0).path("waitedFor").asString()).isEqualTo("s2");
  }

  @Test
  void theDiskIsNotBlamedForAnEditThatOthersMadeSafeFirst() {
    tracer.setDelivered(steps(0, 0, 9, 4, "s2"));

    edit("north", 0, 0, 9, 9, CONFIRMED);

    assertThat(summarySince(0).path("slowest").get(0).path("stageMicros"))
        .isEqualTo(json("{\"majority\": 4000, \"delivery\": 5000}"));
    assertThat(notable).isEmpty();
  }

  @Test
  void anEditWithoutAnOutcomeIsAmongTheSlowestButInNoBand() {
    tracer.setAnswerer(new ServerId("s3"));

    edit("north", 0, 0, 50, 50, new Answer.Unknown("it stopped"));

    JsonNode summary = summarySince(0);
    assertThat(summary.path("edits")).isEmpty();
    assertThat(summary.path("slowest").get(0).path("confirmed").asBoolean()).isFalse();
    assertThat(summary.path("slowest").get(0).path("stageMicros").propertyNames())
        .containsExactly("forwarded");
  }

  @Test
  void onlySoManyOfTheSlowestAreKeptAndOnlyRecentMinutesAreShown() {
    edit("old", 0, 0, 900, 900, CONFIRMED);
    long later = MINUTES.toMillis(3);
    for (int millis = 1; millis <= 100; millis++) {
      edit("new-" + millis, later, later, later + millis, later + millis, CONFIRMED);
    }

    JsonNode recent = summarySince(MINUTES.toNanos(2));

    assertThat(recent.path("slowest")).hasSize(TimeSummary.MAX_SLOWEST);
    assertThat(recent.path("slowest").get(0).path("board").asString()).isEqualTo("new-100");
    assertThat(recent.path("edits").valueStream().mapToLong(it -> it.path("count").asLong()).sum())
        .isEqualTo(100);
    assertThat(summarySince(0).path("slowest").get(0).path("board").asString()).isEqualTo("old");
  }

  /** All times are in milliseconds. */
  private void edit(String board, long read, long taken, long answered, long back, Answer answer) {
    var parts = List.of(new Request.Part(board, "[]".getBytes(UTF_8)));
    var edit = new Request.Edit("ada", "tab", 1, 0, 0, parts);
    var stopwatch = new EditStopwatch(times, edit, MILLISECONDS.toNanos(read), 0);
    tracer.setTime(() -> MILLISECONDS.toNanos(taken));
    Consumer<Reply> reply = stopwatch.onTaken(tracer, given -> {});
    tracer.setTime(() -> MILLISECONDS.toNanos(answered));
    reply.accept(new Reply(answer, null));
    stopwatch.onBack(MILLISECONDS.toNanos(back));
  }

  private static WaitTracer.Steps steps(long sent, long logged, long synced, long safe, String by) {
    var steps = new WaitTracer.Steps();
    steps.sentNanos = MILLISECONDS.toNanos(sent);
    steps.loggedNanos = MILLISECONDS.toNanos(logged);
    steps.syncedNanos = MILLISECONDS.toNanos(synced);
    steps.safeNanos = MILLISECONDS.toNanos(safe);
    steps.lastMember = new ServerId(by);
    return steps;
  }

  private JsonNode summarySince(long nanos) {
    var sum = new TimeSummary();
    times.addTo(sum, nanos);
    return json(new String(new JsonWriter().object(sum::write), UTF_8));
  }
}
