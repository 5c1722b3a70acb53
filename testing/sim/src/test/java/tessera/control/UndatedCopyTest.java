package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.check.Violation.require;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.Ops;

/** Tests a late copy of an edit without {@code at}, through the stamps of real connections. */
final class UndatedCopyTest extends NorthScenario {
  private static final String AURORA = book("aurora", "B1", 0, 10);

  @Test
  void anEditWithoutATimeIsAppliedOnceHoweverLateItIsResent() {
    beginWithNorthOn(3, A, B, C);
    Request.Edit edit = edit(1, AURORA + "," + Ops.cancel("aurora"), "north");
    Answer first = askWithoutATime(edit, A);
    assertConfirmed(first);
    for (int minute = 0; minute < 13; minute++) {
      fleet.runFor(Duration.ofMinutes(1));
      confirmAddition("later" + minute, A);
    }

    Answer late = askWithoutATime(edit, A);

    require(
        late.equals(first) || late instanceof Answer.Invalid,
        "an edit is applied once",
        "%s",
        late);
  }

  @Test
  void oneThatASlowClockHasMadeExpireIsNotAppliedThroughAnotherServer() {
    beginWithNorthOn(4, A, B, C);
    fleet.server(D).setClock(-Duration.ofHours(1).toMillis());
    fleet.runFor(NOTICED);
    Request.Edit edit = edit(1, AURORA, "north");

    for (ServerId server : List.of(D, A)) {
      assertThat(askWithoutATime(edit, server))
          .isInstanceOfSatisfying(
              Answer.Invalid.class,
              it -> assertThat(it.reason()).isEqualTo(Answer.Invalid.Reason.EXPIRED));
    }
    assertConfirmed(askWithoutATime(edit(2, AURORA, "north"), A));
  }

  private Request.Edit edit(long n, String op, String... boards) {
    byte[] ops = ("[" + op + "]").getBytes(UTF_8);
    var parts = Stream.of(boards).map(board -> new Request.Part(board, ops)).toList();
    return new Request.Edit("s", "ines", n, fleet.server(A).wallMillis(), 0, parts);
  }

  private static void assertConfirmed(Answer answer) {
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
  }

  private Answer askWithoutATime(Request.Edit edit, ServerId via) {
    var answers = new ArrayList<Answer>();
    fleet
        .server(via)
        .connect(() -> {})
        .orElseThrow()
        .submitUnstamped(edit, CALM.toNanos(), answers::add);
    fleet.runUntil(() -> !answers.isEmpty());
    return answers.get(0);
  }
}
