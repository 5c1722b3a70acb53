package tessera.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.api.ServerHeap;
import tessera.app.StateHash;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/** Tests the limit on the copies that reads of several boards hold while they wait. */
final class MultiBoardReadTest {
  private static final byte[] LARGE = new byte[16 << 20];
  private static final byte[] SMALL = new byte[100];

  private final Clock clock = new Clock();
  private final TimeoutQueue deadlines = new TimeoutQueue(clock);
  private MultiBoardRead.HeldCopies held = withRoom(1 << 30);

  @Test
  void whileOneReadHoldsALargeCopyOnlySmallReadsGoOn() {
    Read first = new Read().copy("north", LARGE);

    assertThat(new Read().copy("north", LARGE).answers)
        .singleElement()
        .isInstanceOf(Answer.Refused.class);
    new Read().copy("north", SMALL).copy("south", SMALL).assertDone();
    first.copy("south", LARGE).assertDone();
    new Read().copy("north", LARGE).copy("south", LARGE).assertDone();
  }

  @Test
  void aReadThatHasFailedHoldsNothing() {
    new Read().copy("north", LARGE).answer("south", RoutingRefusals.noMajority("cut off"));
    new Read().answer("north", RoutingRefusals.noMajority("cut off")).copy("south", LARGE);

    new Read().copy("north", LARGE).copy("south", LARGE).assertDone();
  }

  @Test
  void aReadAndTheAnswersBeforeItMustFitTheHeap() {
    held = withRoom(40 << 20);
    new Read().copy("north", LARGE).copy("south", LARGE).assertDone();

    assertThat(new Read().copy("north", LARGE).answers)
        .singleElement()
        .isInstanceOf(Answer.Refused.class);
    new Read().copy("north", SMALL).copy("south", SMALL).assertDone();
    clock.advance(2_000_000_000L, 0);
    clock.runDueTimers();
    new Read().copy("north", LARGE).copy("south", LARGE).assertDone();
  }

  private static MultiBoardRead.HeldCopies withRoom(long bytes) {
    return new MultiBoardRead.HeldCopies(new ServerHeap(2 * bytes).copyRoom());
  }

  private final class Read {
    final List<Answer> answers = new ArrayList<>();
    private final Map<String, Consumer<Answer>> commits = new HashMap<>();

    Read() {
      var id = new EditId("", "reader", 1);
      new MultiBoardRead(
              id, List.of("north", "south"), this::send, deadlines, 1_000, held, answers::add)
          .begin();
    }

    private void send(MultiBoardStep step, long unused, Consumer<Answer> answer) {
      if (step instanceof MultiBoardStep.Fence) {
        answer.accept(new Answer.Voted(1));
      } else if (step instanceof MultiBoardStep.Commit commit) {
        commits.put(commit.board(), answer);
      }
    }

    Read copy(String board, byte[] state) {
      return answer(
          board,
          new Answer.Found(new Event.Snapshot(board, 1, StateHash.ZERO, 1, state, List.of())));
    }

    Read answer(String board, Answer answer) {
      requireNonNull(commits.get(board)).accept(answer);
      return this;
    }

    void assertDone() {
      assertThat(answers).singleElement().isInstanceOf(Answer.Cut.class);
    }
  }
}
