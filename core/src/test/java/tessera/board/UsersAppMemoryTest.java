package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.board.machine.BoardRefusals;
import tessera.group.api.Group;
import tessera.guard.GuardedApp;
import tessera.guard.GuardedState;
import tessera.testing.BrokenPromise;

/** Tests boards of a user's app, whose growth only an edit itself can show, on a full heap. */
class UsersAppMemoryTest {
  private static final int HEAP = 10 << 20;
  private static final int STEP = 20_000;

  private final LengthApp app = new LengthApp();
  private final ScriptedReplica replica = ScriptedReplica.ofUsersApp(app, HEAP);
  private long lastN;

  @Test
  void aBoardThatHasFilledTheHeapCanBeShrunkAndThenGrowsAgain() {
    long length = fill();

    assertThat(replica.ask(edit(-length / 2))).isInstanceOf(Answer.Confirmed.class);

    assertThat(replica.ask(edit(STEP))).isInstanceOf(Answer.Confirmed.class);
    assertThat(replica.tally()).isEqualTo(length - length / 2 + STEP);
  }

  @Test
  void aBoardThatNeverGrowsIsNeverRefusedForTheEditsThatItKeeps() {
    for (int i = 0; i < 20; i++) {
      replica.ask(edit(STEP));
    }

    for (int i = 0; i < 300; i++) {
      assertThat(replica.ask(edit(0))).isInstanceOf(Answer.Confirmed.class);
      assertThat(replica.metric("board_state_bytes")).isLessThan(HEAP / 5 * 2);
    }
  }

  @Test
  void anEditThatIsRefusedForItsGrowthHasNoEffectAndCanBeSentAgain() {
    long length = fill();
    long seq = replica.board.seq();
    Request.Edit growing = edit(STEP);

    assertThat(replica.ask(growing)).isEqualTo(BoardRefusals.noRoomToGrow());
    assertThat(replica.board.seq()).isEqualTo(seq);
    assertThat(replica.board.state().toJson()).hasSize((int) length + 1);

    assertThat(replica.ask(edit(-length))).isInstanceOf(Answer.Confirmed.class);
    replica.pass(ofSeconds(7));
    assertThat(replica.ask(growing)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aReplayWithAnotherHeapRefusesAndAppliesTheSameEdits() {
    fill();
    replica.ask(edit(-1));
    long digest = replica.board.digest();
    byte[] saved = ((GuardedState) replica.board.state()).snapshot();

    replica.heapBytes = 100L * HEAP;
    replica.restart();
    replica.redeliverAfter(0);

    assertThat(replica.board.digest()).isEqualTo(digest);
    assertThat(((GuardedState) replica.board.state()).snapshot()).isEqualTo(saved);
  }

  @Test
  void oneEditAtATimeIsTriedAndNoReplicaWaitsForMemoryBeforeIt() {
    fill();

    List<Answer> first = replica.submit(edit(STEP));
    List<Answer> second = replica.submit(edit(STEP));

    assertThat(first).isEmpty();
    assertThat(second).containsExactly(BoardRefusals.noRoomToGrow());
    assertThat(replica.board.memoryForMessage(replica.undelivered.element().message())).isZero();
    replica.become(Group.Status.STALLED);
    replica.become(Group.Status.MEMBER);
    assertThat(replica.ask(edit(-1))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aGrownBoardCountsForAtMostAQuarterMoreOnceItIsRestored() {
    for (int i = 0; i < 30; i++) {
      replica.ask(edit(STEP));
      var state = (GuardedState) replica.board.state();

      assertThat(5L * state.toJson().length).isLessThanOrEqualTo(state.memoryBytes() * 5 / 4);
    }
  }

  @Test
  void aBoardLeavesAsMuchFreeAsItTakes() {
    fill();

    assertThat(5 * replica.tally()).isLessThan(HEAP / 5 * 5 / 4);
  }

  @Test
  void anEditThatWasRefusedForItsGrowthIsNotTriedAgainOnTheSameState() {
    fill();
    Request.Edit growing = edit(STEP);
    replica.ask(growing);
    app.restores = 0;

    assertThat(replica.ask(growing)).isEqualTo(BoardRefusals.noRoomToGrow());
    assertThat(app.restores).isZero();
  }

  @Test
  void aBackupWithoutRoomBuildsNoSecondStateAndCanBeRestored() {
    fill();
    replica.heapBytes = HEAP / 4 * 3;
    replica.restart();
    replica.redeliverAfter(0);
    app.restores = 0;

    byte[] saved = backUp();

    assertThat(app.restores).isZero();
    assertThat(restore(saved).hash()).isEqualTo(replica.board.hash());
  }

  @Test
  void aBackupFailsIfItCanNeitherTestTheStateNorSaveTheLog() {
    ScriptedReplica large = withALongLogOnAHeapOf(200 << 20);

    assertThat(copyOf(large).getClass()).isEqualTo(Answer.Invalid.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStateWithALongLogOnANearlyFullHeapIsTestedInPlace(boolean restores) {
    ScriptedReplica large = withALongLogOnAHeapOf(512 << 20);
    StateHash hash = large.board.hash();
    app.unreadableLength = restores ? -1 : large.tally();

    Answer copy = copyOf(large);

    assertThat(copy.getClass()).isEqualTo(Answer.Found.class);
    byte[] saved = ((Answer.Found) copy).snapshot().stateJson();
    assertThat(saved.length == large.tally() + 1).as("is JSON").isEqualTo(restores);
    assertThat(restore(saved).hash()).isEqualTo(hash);
    assertThat(large.board.hash()).isEqualTo(hash);
    assertThat(large.board.state().toJson().length).isEqualTo(large.tally() + 1);
  }

  @Test
  void noEditIsTriedOnABoardThatIsTooLargeToBeRestoredInTheFreeHeap() {
    fill();
    replica.heapBytes = HEAP / 5 * 2;
    replica.restart();
    replica.redeliverAfter(0);

    assertThat(replica.submit(edit(-1))).containsExactly(BoardRefusals.noRoomToGrow());
    assertThat(replica.submit(partThatAddsNothing())).containsExactly(BoardRefusals.noRoomToGrow());
    assertThat(replica.undelivered).isEmpty();
  }

  /** With this heap, the server would itself refuse to try the edit, as the test above shows. */
  @Test
  void aMemberWithASmallerHeapWaitsBeforeATrialThatItHasNoRoomFor() {
    fill();
    replica.submit(edit(-1));
    byte[] trial = replica.undelivered.remove().message();
    replica.heapBytes = HEAP / 5 * 2;
    replica.restart();
    replica.redeliverAfter(0);

    long needed = replica.board.memoryForMessage(trial);

    assertThat(replica.board.hasMemoryFor(needed)).as("it goes on to the trial").isFalse();
  }

  @Test
  void aRestartCopiesTheReplayLogOutOfTheCheckpointOnlyOnce() {
    var large = ScriptedReplica.ofUsersApp(app, 4L << 30);
    large.ask(large.edit("ines", 1, 0, (16 << 20) + " ".repeat(STEP)));
    large.ask(large.edit("ines", 2, 0, "0"));
    byte[] checkpoint = large.board.snapshot();
    large.restart();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    large.board.restore(checkpoint);

    long allocated = threads.getCurrentThreadAllocatedBytes() - before;
    // The replay log has one copy of the base, and the app is given another, as at any new base.
    assertThat(allocated).isLessThan(40L << 20);
    assertThat(large.tally()).isEqualTo(16 << 20);
  }

  @Test
  void aBoardThatGetsOnlyMultiBoardEditsIsNotRefusedForGoodForTheEditsThatItKeeps() {
    replica.ask(edit(80_000));

    for (int i = 0; i < 100; i++) {
      MultiBoardStep.Ask part = partThatAddsNothing();
      Answer vote = replica.ask(part);
      if (vote instanceof Answer.Refused) {
        replica.pass(ofSeconds(7));
        vote = replica.ask(part);
      }
      assertThat(vote).isInstanceOf(Answer.Voted.class);
      commit(part, (Answer.Voted) vote);
    }

    assertThat(replica.board.seq()).isEqualTo(101);
    byte[] saved = ((GuardedState) replica.board.state()).snapshot();
    replica.restart();
    replica.redeliverAfter(0);
    assertThat(((GuardedState) replica.board.state()).snapshot()).isEqualTo(saved);
  }

  @Test
  void aRefusedPartCausesNoRebaseThatWouldFreeLittle() {
    fill();
    replica.ask(partThatAddsNothing());
    assertThat(replica.ask(edit(-1))).isInstanceOf(Answer.Confirmed.class);
    long position = replica.position();

    assertThat(replica.ask(partThatAddsNothing())).isEqualTo(BoardRefusals.noRoomToGrow());

    assertThat(replica.position()).isEqualTo(position);
  }

  /** Only a rebase shows that a small edit has made most of the base needless. */
  @Test
  void aSmallEditIsWorthOneRebaseInHalfAMinute() {
    replica.ask(edit(300_000));
    replica.ask(edit(0));
    replica.ask(edit(-299_900, 0));

    replica.ask(partThatAddsNothing(10 * STEP));
    assertThat(((GuardedState) replica.board.state()).memoryBytes()).isLessThan(10_000);

    replica.ask(edit(300_000));
    replica.ask(edit(0));
    replica.ask(edit(0, 0));
    long position = replica.position();
    replica.ask(partThatAddsNothing(10 * STEP));
    assertThat(replica.position()).isEqualTo(position);
  }

  @Test
  void aBoardWithoutEditsIsNeverRebased() {
    long position = replica.position();

    assertThat(replica.ask(partThatAddsNothing(HEAP / 10))).isInstanceOf(Answer.Refused.class);

    assertThat(replica.position()).isEqualTo(position);
  }

  @Test
  void refusedPartsCauseOneRebaseForEachState() {
    fill();
    long position = replica.position();

    for (int i = 0; i < 5; i++) {
      replica.submit(partThatAddsNothing());
      assertThat(replica.ask(partThatAddsNothing())).isEqualTo(BoardRefusals.noRoomToGrow());
    }

    assertThat(replica.position()).isEqualTo(position + 1);
  }

  @Test
  @ExpectedToFail(
      value = "an edit at the limit is tried by saving and restoring the whole state",
      withExceptions = AssertionError.class)
  void aSmallEditAtTheLimitDoesNotCostAsMuchAsTheWholeState() {
    long length = fill();
    app.savedAndRestoredBytes = 0;

    replica.ask(edit(STEP));

    assertThat(app.savedAndRestoredBytes).isLessThan(length);
  }

  @Test
  void editsThatAddMoreThanTheirSizeAreCountedForIt() {
    for (int i = 0; i < 100; i++) {
      replica.ask(edit(3_000, 1_000));
      var state = (GuardedState) replica.board.state();

      assertThat(state.memoryBytes()).isGreaterThan(4L * state.toJson().length * 97 / 100);
    }
  }

  @Test
  void aStateThatHasOutgrownItsCountALittleIsSavedInAFormThatCountsForLess() {
    growUnseenBy(60_000);

    assertRestoreCountsForAtMostAQuarterMore();
  }

  @Test
  @ExpectedToFail(
      value = "the JSON is not measured after an edit that allocates little",
      withExceptions = AssertionError.class)
  void aStateThatOneSmallEditHasMultipliedFitsItsRestore() {
    growUnseenBy(600_000);
    replica.ask(edit(0, 1));
    long counted = ((GuardedState) replica.board.state()).memoryBytes();

    assertThat(counted).isGreaterThan(4L * replica.board.state().toJson().length * 4 / 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSmallEditThatAllocatesMuchIsCountedAtOnceAndAfterARestart(boolean isHeld) {
    var guarded = new GuardedApp(app, "1", () -> app.addedBytes, () -> {}, false);
    var state = (GuardedState) guarded.create(("0" + " ".repeat(100_000)).getBytes(UTF_8));

    byte[] ops = "600000".getBytes(UTF_8);
    if (isHeld) {
      ((Hold) state.hold(ops)).apply(1);
    } else {
      state.apply(ops, 1);
    }

    assertThat(state.memoryBytes()).isGreaterThan(4 * 700_000);
    assertThat(((GuardedState) guarded.restore(state.snapshot())).memoryBytes())
        .isEqualTo(state.memoryBytes());
    state.apply("0".getBytes(UTF_8), 2);
    assertThat(state.memoryBytes()).isBetween(4 * 700_000L, 5 * 700_000L);
  }

  @Test
  @ExpectedToFail(
      value = "a parser's need is estimated from the size of the JSON alone",
      withExceptions = BrokenPromise.class)
  void theRoomForATrialCoversWhatTheAppsParserHasNeeded() {
    int bytesPerParsedByte = 100;
    var guarded =
        new GuardedApp(
            app, "1", () -> bytesPerParsedByte * app.savedAndRestoredBytes, () -> {}, false);
    byte[] json = ("0" + " ".repeat(100_000)).getBytes(UTF_8);

    var state = (GuardedState) guarded.fromBackup(json);

    long room = state.memoryBytes() + state.rebaseBytes();
    BrokenPromise.require(
        room >= (long) bytesPerParsedByte * json.length,
        "a board at its limit fits the heap",
        room);
  }

  /** Makes a base of 100,000 bytes, and then adds so much with one small edit. */
  private void growUnseenBy(long growth) {
    replica.ask(edit(100_000));
    replica.ask(edit(0));
    replica.ask(edit(growth, 1));
  }

  private void assertRestoreCountsForAtMostAQuarterMore() {
    long counted = ((GuardedState) replica.board.state()).memoryBytes();
    assertThat(restore(backUp()).memoryBytes()).isLessThanOrEqualTo(counted * 5 / 4);
  }

  /** The base has 13 MiB, and the log about 50. */
  private ScriptedReplica withALongLogOnAHeapOf(long heapBytes) {
    var large = ScriptedReplica.ofUsersApp(app, 4L << 30);
    large.ask(large.edit("ines", 1, 0, String.valueOf(13 << 20)));
    for (int n = 2; n < 200; n++) {
      assertThat(large.ask(large.edit("ines", n, 0, "0" + " ".repeat(200_000))))
          .isInstanceOf(Answer.Confirmed.class);
    }
    large.ask(large.edit("ines", 200, 0, "-1"));
    large.heapBytes = heapBytes;
    large.restart();
    large.redeliverAfter(0);
    return large;
  }

  private static Answer copyOf(ScriptedReplica source) {
    var answers = new ArrayList<Answer>();
    source.board.archive(new BackupRequest.Copy("north"), answers::add);
    source.pass(ofSeconds(10));
    source.settle();
    return answers.get(0);
  }

  private byte[] backUp() {
    return ((Answer.Found) copyOf(replica)).snapshot().stateJson();
  }

  private MultiBoardStep.Ask partThatAddsNothing() {
    return partThatAddsNothing(STEP);
  }

  private MultiBoardStep.Ask partThatAddsNothing(int padding) {
    var id = new EditId("planners", "ines", ++lastN);
    byte[] ops = ("0" + " ".repeat(padding)).getBytes(UTF_8);
    return new MultiBoardStep.Ask(
        "north", id, replica.clock.wallMillis(), List.of("a", "north"), lastN, ops);
  }

  private void commit(MultiBoardStep.Ask part, Answer.Voted voted) {
    long vote = voted.timestamp();
    replica.ask(new MultiBoardStep.Commit("north", part.id(), vote, vote));
    replica.ask(new MultiBoardStep.Release("north", part.id(), vote, 0));
  }

  private GuardedState restore(byte[] saved) {
    return (GuardedState) new GuardedApp(app, "1").fromBackup(saved);
  }

  /** Returns the length at which the board was refused. */
  private long fill() {
    while (replica.ask(edit(STEP)) instanceof Answer.Confirmed) {
      replica.pass(ofSeconds(1));
      assertThat(replica.tally()).isLessThan(HEAP / 5);
    }
    return replica.tally();
  }

  private Request.Edit edit(long growth) {
    return edit(growth, STEP);
  }

  private Request.Edit edit(long growth, int padding) {
    lastN++;
    return replica.edit("ines", lastN, 0, growth + " ".repeat(padding));
  }

  /** Its state is a zero that is followed by blanks. An edit says how many to add. */
  private static final class LengthApp implements App {
    int restores;
    long addedBytes;
    long savedAndRestoredBytes;
    long unreadableLength = -1;

    @Override
    public String name() {
      return "length";
    }

    @Override
    public State create(byte[] initJson) {
      return restore(initJson);
    }

    @Override
    public State restore(byte[] stateJson) {
      restores++;
      savedAndRestoredBytes += stateJson.length;
      if (stateJson.length - 1 == unreadableLength) {
        throw new IllegalStateException("cannot read that");
      }
      return new State() {
        private int length = stateJson.length - 1;

        @Override
        public Optional<Rejection> apply(byte[] opsJson, long seq) {
          int growth = Integer.parseInt(new String(opsJson, UTF_8).strip());
          length += growth;
          addedBytes += Math.max(0, growth);
          return Optional.empty();
        }

        @Override
        public HoldAttempt hold(byte[] opsJson) {
          State state = this;
          return new Hold() {
            @Override
            public void apply(long seq) {
              state.apply(opsJson, seq);
            }

            @Override
            public void release() {}
          };
        }

        @Override
        public StateHash hash() {
          return new StateHash(0, length);
        }

        @Override
        public byte[] toJson() {
          savedAndRestoredBytes += length;
          return ("0" + " ".repeat(length)).getBytes(UTF_8);
        }
      };
    }

    @Override
    public void validate(byte[] opsJson) {}
  }
}
