package tessera.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  private CutRoom held = withRoom(1 << 30);
  private int reads;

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

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void readsOfBoardsThatWereLargeTakeTurnsOverAllLanesBeforeAnyCopyIsMade(int laneCount) {
    var heap = new ServerHeap(1 << 30, laneCount, new HashMap<>());
    List<CutRoom> lanes = Stream.generate(() -> new CutRoom(heap)).limit(laneCount).toList();
    lanes.forEach(lane -> lane.noteSize("north", LARGE.length));
    CutRoom.Share first = lanes.get(0).newShare();
    CutRoom.Share second = lanes.get(laneCount - 1).newShare();

    assertThat(first.expect(List.of("north", "south"))).isNull();
    assertThat(second.expect(List.of("north", "south"))).isInstanceOf(Answer.Refused.class);
    assertThat(second.expect(List.of("south", "west"))).isNull();
    first.endTurn();
    assertThat(second.expect(List.of("north", "south"))).isNull();
  }

  private static CutRoom withRoom(long bytes) {
    return new CutRoom(new ServerHeap(2 * bytes));
  }

  /** Reads two boards that no earlier read has named, so that their sizes are not known. */
  private final class Read {
    private final int number = ++reads;
    final List<Answer> answers = new ArrayList<>();
    private final Map<String, Consumer<Answer>> commits = new HashMap<>();

    Read() {
      var id = new EditId("", "reader", 1);
      new MultiBoardRead(
              id,
              List.of("north" + number, "south" + number),
              this::send,
              deadlines,
              1_000,
              held,
              answers::add)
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
      requireNonNull(commits.get(board + number)).accept(answer);
      return this;
    }

    void assertDone() {
      assertThat(answers).singleElement().isInstanceOf(Answer.Cut.class);
    }
  }
}
