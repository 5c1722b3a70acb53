package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.api.Service;

/** Tests the limits on the memory and the time that all of a server's readers take together. */
class ReaderBudgetTest {
  /** This has room for two pages of history, and for three cached states. */
  private static final long HEAP = 100 << 20;

  private final ScriptedReplica replica = ScriptedReplica.ofBallast(HEAP);

  @Test
  void requestsAndWatchersReadFewPagesAtATimeAndAllAreServed() {
    replica.applyEdits(1, "1");
    var answers = IntStream.range(0, 100).mapToObj(i -> replica.submit(history())).toList();
    var seen = IntStream.range(0, 100).mapToObj(i -> replica.watch(OptionalLong.of(0))).toList();
    replica.clock.runDueTimers();

    while (!replica.diskReads.isEmpty()) {
      assertThat(replica.diskReads).hasSizeLessThanOrEqualTo(2);
      replica.diskReads.remove().run();
    }

    assertThat(answers).allMatch(given -> given.get(0) instanceof Answer.Edits);
    assertThat(seen).containsOnly(List.of("edit 1"));
  }

  @Test
  void watchersGetSmallPagesWhileTheClientsHaveMuchToRead() {
    replica.applyEdits(200, "1");
    replica.boards.heap().countClients(() -> HEAP / 8);
    var seen = replica.watch(OptionalLong.of(0));
    replica.clock.runDueTimers();

    while (!replica.diskReads.isEmpty()) {
      int before = seen.size();
      replica.diskReads.remove().run();
      assertThat(seen.size() - before).isLessThan(100);
    }

    assertThat(seen).hasSize(200).endsWith("edit 200");
  }

  @Test
  void aFloodOnOneBoardDelaysAnotherByOnePage() {
    ScriptedReplica south = neighbour("0");
    south.applyEdits(1, "1");
    replica.applyEdits(1, "1");
    IntStream.range(0, 100).forEach(i -> replica.submit(history()));
    List<Answer> answers = south.submit(history());

    // Two pages were being read already. Then come one more of the flood, and this one.
    IntStream.range(0, 4).forEach(page -> replica.diskReads.remove().run());

    assertThat(answers).singleElement().isInstanceOf(Answer.Edits.class);
  }

  @Test
  void nothingIsReadForCancelledWatchesOrForRequestsThatHaveWaitedTooLong() {
    replica.applyEdits(1, "1");
    var answers = IntStream.range(0, 3).mapToObj(i -> replica.submit(history())).toList();
    var watch = replica.board.watch(OptionalLong.of(0), event -> {});
    replica.clock.runDueTimers();
    watch.cancel();
    replica.pass(ofSeconds(4));

    replica.diskReads.remove().run();
    replica.diskReads.remove().run();

    assertThat(replica.diskReads).isEmpty();
    assertThat(answers.get(2)).singleElement().isInstanceOf(Answer.Refused.class);
  }

  @Test
  void watchersWithoutRoomForABacklogReadItFromTheHistory() {
    replica.applyEdits(1, "1");
    var seen = IntStream.range(0, 20).mapToObj(i -> replica.watch(OptionalLong.of(0))).toList();
    replica.clock.runDueTimers();
    replica.applyEdits(4, "1" + " ".repeat(100_000));
    replica.installView();
    replica.applyEdits(4, "1" + " ".repeat(100_000));

    int reads = 0;
    for (; !replica.diskReads.isEmpty(); reads++) {
      replica.diskReads.remove().run();
    }

    var expected =
        new ArrayList<>(LongStream.rangeClosed(1, 9).mapToObj(i -> "edit " + i).toList());
    expected.add(5, "view 2");
    assertThat(seen).containsOnly(expected);
    assertThat(reads).isGreaterThan(seen.size());
  }

  @Test
  void largeBoardsTakeTurnsAndEachIsSerializedOnceForAllWhoWait() {
    var boards = IntStream.range(0, 5).mapToObj(i -> neighbour("7000000")).toList();
    var seen = new ArrayList<List<String>>();
    var answers = new ArrayList<List<Answer>>();
    for (int i = 0; i < 100; i++) {
      for (ScriptedReplica board : boards) {
        seen.add(board.watch(OptionalLong.empty()));
        answers.add(board.submit(new Request.Read("north", OptionalLong.of(0))));
      }
    }
    replica.settle();
    assertThat(boards.stream().mapToInt(ReaderBudgetTest::serializations).sum()).isLessThan(4);
    assertThat(replica.ask(new Request.Read("north", OptionalLong.empty())))
        .isInstanceOf(Answer.Found.class);

    for (int turn = 0; turn < 20; turn++) {
      replica.pass(ofMillis(10));
      replica.settle();
    }

    assertThat(seen).containsOnly(List.of("snapshot 0"));
    assertThat(answers).allMatch(given -> given.get(0) instanceof Answer.Found);
    assertThat(boards).allMatch(board -> serializations(board) <= 2);
  }

  /** A copy of all watchers for each one would allocate gigabytes. */
  @Test
  void addingAndCancellingAWatchDoesNotCopyTheOthers() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    IntStream.range(0, 20_000)
        .mapToObj(i -> replica.board.watch(OptionalLong.empty(), event -> {}))
        .toList()
        .forEach(Service.Watch::cancel);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100 << 20);
  }

  @Test
  void readersShareOneListOfThePendingEdits() {
    List<String> boards = List.of("a", "north");
    replica.ask(
        new MultiBoardStep.Ask("north", new EditId("s", "c", 1), 0, boards, 1, new byte[] {'1'}));
    var read = new Request.Read("north", OptionalLong.of(0));
    var first = (Answer.Found) replica.ask(read);

    replica.applyEdits(1, "1");
    var second = (Answer.Found) replica.ask(read);

    assertThat(second.snapshot().pending()).hasSize(1).isSameAs(first.snapshot().pending());
  }

  private ScriptedReplica neighbour(String init) {
    ScriptedReplica other = replica.neighbour();
    other.board.create("north", "ballast", init.getBytes(UTF_8));
    other.deliverAll();
    return other;
  }

  private static int serializations(ScriptedReplica of) {
    return ((BallastApp.Ballast) of.board.state()).serializations;
  }

  private static Request.History history() {
    return new Request.History("north", 0, 1);
  }
}
