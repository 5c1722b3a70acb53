package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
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

  private int waitingMoves;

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

    assertThat(started).hasSize(WINDOW + 10 + 10 / 4);
    assertThat(started.subList(0, WINDOW + 10))
        .filteredOn(each -> each.edit().subject().equals("ines"))
        .hasSize(5);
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

  @Test
  void movesAloneGetTenTimesThePlaces() {
    assertThat(movesUnderWayAfterRounds(40, 0)).isEqualTo(512);
  }

  @Test
  void singleEditsThatStayPromptLeaveThemThosePlaces() {
    learnThatSingleEditsTake(10);

    assertThat(movesUnderWayAfterRounds(40, 3)).isGreaterThanOrEqualTo(512);
  }

  @Test
  void singleEditsThatAreLateTakeThePlacesAway() {
    learnThatSingleEditsTake(2);
    movesUnderWayAfterRounds(40, 0);

    assertThat(movesUnderWayAfterRounds(5, 10)).isLessThan(WINDOW + 5);
  }

  @Test
  void theDelayThatASurgeCausesBeforeItFillsTheWindowDoesNotBecomeUsual() {
    learnThatSingleEditsTake(2);
    for (int i = 0; i < 20; i++) {
      submitAtOnce(30, "ines", "east", "west");
      submit(50, "omar", "south");
      pass(11);
      started.sort(Comparator.comparing(each -> each.edit().parts().size()));
      started.forEach(each -> each.reply().accept(new Reply(new Answer.Reached(1), null)));
      started.clear();
    }

    assertThat(movesUnderWayAfterRounds(40, 10)).isLessThan(WINDOW + 5);
  }

  private void learnThatSingleEditsTake(int millis) {
    submit(1, "omar", "south");
    pass(millis - 1);
    answerAll();
  }

  /** In each round of 12 ms, all edits that have started are answered, the moves first. */
  private long movesUnderWayAfterRounds(int rounds, int singleEdits) {
    for (int round = 0; round < rounds; round++) {
      answerAll();
      for (int i = 0; i < 64 && waitingMoves < 1_000; i++, waitingMoves += 10) {
        submitAtOnce(10, "ines", "east" + i, "west");
      }
      submitAtOnce(singleEdits, "omar", "south");
      for (int i = 0; i < 12; i++) {
        pass(1);
      }
    }
    return started.stream().filter(each -> each.edit().parts().size() > 1).count();
  }

  private void answerAll() {
    var open = new ArrayList<>(started);
    started.clear();
    open.sort(Comparator.comparing(each -> -each.edit().parts().size()));
    for (Started each : open) {
      waitingMoves -= each.edit().parts().size() - 1;
      each.reply().accept(new Reply(new Answer.Reached(1), null));
    }
  }

  private void submit(int count, String subject, String... boards) {
    submitAtOnce(count, subject, boards);
    pass(1);
  }

  private void submitAtOnce(int count, String subject, String... boards) {
    List<Request.Part> parts =
        Stream.of(boards).map(board -> new Request.Part(board, new byte[2])).toList();
    for (int n = 1; n <= count; n++) {
      queue.submit(
          new Request.Edit(subject, "client", n, 0, 0, parts),
          clock.nanos() + SECONDS.toNanos(5),
          unused -> {});
    }
  }

  private void pass(int millis) {
    clock.advance(clock.nanos() + MILLISECONDS.toNanos(millis), 0);
    clock.runDueTimers();
    clock.runDueTimers(); // A timer that another has set waits for the next call.
  }
}
