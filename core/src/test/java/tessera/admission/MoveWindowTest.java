package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.Metrics;
import tessera.runtime.Clock;

/** Tests the window for moves through the queue that uses it. */
final class MoveWindowTest {
  private static final int WINDOW = 48;

  private record Started(Request.Edit edit, Consumer<Reply> reply) {}

  private final Clock clock = new Clock();
  private final List<Started> started = new ArrayList<>();
  private final AdmissionQueue queue =
      new AdmissionQueue(
          AdmissionSettings.DEFAULT,
          (edit, deadlineNanos, reply) -> started.add(new Started(edit, reply)),
          clock,
          new Metrics());

  @Test
  void aSubjectsOtherEditsPassItsWaitingMoves() {
    submit(1_000, "ines", "east", "west");
    assertThat(started).hasSize(WINDOW);

    submit(1, "ines", "east");

    assertThat(started.get(WINDOW).edit().parts()).hasSize(1);
  }

  @Test
  void subjectsTakeTurnsAtThePlacesThatBecomeFree() {
    submit(1_000, "greedy", "east", "west");
    submit(5, "ines", "north", "south");

    for (int i = 0; i < 10; i++) {
      started.get(i).reply().accept(new Reply(new Answer.Reached(1), null));
      submit(1, "greedy", "board" + i, "west");
    }

    assertThat(started).hasSize(WINDOW + 10);
    assertThat(started).filteredOn(each -> each.edit().subject().equals("ines")).hasSize(5);
  }

  @Test
  void movesThatStallSoonGiveUpTheirPlaces() {
    submit(WINDOW, "ines", "east", "stalled");
    submit(1, "ines", "north", "south");

    pass(200);

    assertThat(started).hasSize(WINDOW + 1);
  }

  @Test
  void movesKeepTheirShareWhenAllEditsAreSlow() {
    for (int i = 0; i < 100; i++) {
      submit(19, "ines", "board" + i);
      submit(1, "ines", "east", "west");
    }

    assertThat(started).hasSize(2_000);
  }

  private void submit(int count, String subject, String... boards) {
    List<Request.Part> parts =
        Stream.of(boards).map(board -> new Request.Part(board, new byte[2])).toList();
    for (int n = 1; n <= count; n++) {
      queue.submit(
          new Request.Edit(subject, "client", n, 0, 0, parts),
          clock.nanos() + SECONDS.toNanos(5),
          unused -> {});
    }
    pass(1);
  }

  private void pass(int millis) {
    clock.advance(clock.nanos() + MILLISECONDS.toNanos(millis), 0);
    clock.runDueTimers();
    clock.runDueTimers(); // A timer that another has set waits for the next call.
  }
}
