package tessera.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.guard.FaultyApp.json;
import static tessera.guard.FaultyApp.wordIn;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.app.Hold;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.base.ByteSource;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.board.machine.AppRegistry;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.DedupTable;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class GuardTest {
  private final FaultyApp saboteur = new FaultyApp();
  private final GuardedApp app = new GuardedApp(saboteur, "1");
  private final GuardedState state = (GuardedState) app.create(json("first"));

  GuardTest(boolean isExact) {
    if (isExact) {
      state.recordEveryCall();
      state.applyUnlessItGrows(json("first"), 0);
      saboteur.writes = 0;
      saboteur.restores = 0;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"apply", "hash", "null", "reject"})
  void anEditThatFailsHalfWayLeavesNoMark(String failure) {
    state.apply(json("second"), 1);
    hold("third").apply(2);

    assertFailsWithoutAMark(() -> state.apply(json(failure), 3));
    assertThat(wordIn(state.toJson())).isEqualTo("third");
  }

  /** A restore may fill a quarter more of the heap than edits may. */
  @Test
  void aStateThatItsEditsHaveGrownCountsForLittleMoreOnceItIsRestored() {
    state.apply(json("x".repeat(7_000)), 1);

    var restored = (GuardedState) app.fromBackup(state.toJson());

    assertThat(restored.memoryBytes()).isLessThanOrEqualTo(state.memoryBytes() * 5 / 4);
  }

  @Test
  void aHoldThatFailsBeforeItsCommitLeavesNoMarkAndHoldsNothing() {
    assertFailsWithoutAMark(() -> hold("hold"));

    assertFailsWithoutAMark(() -> hold("release").release());
    assertThatThrownBy(hold("release")::release).isInstanceOf(AppFailure.class);

    assertThat(wordIn(state.toJson())).isEqualTo("first");
    assertThat(state.apply(json("alone"), 1)).isEmpty();
  }

  @Test
  void aPartWhoseHoldBreaksIsAppliedAsAnEdit() {
    hold("commit").apply(1);

    assertThat(wordIn(app.restore(state.snapshot()).toJson())).isEqualTo("commit");
    assertThat(state.apply(json("alone"), 2)).isEmpty();
  }

  @Test
  void aPartThatAppliesNeitherWayLeavesNoMarkAndIsStillHeld() {
    Hold hold = hold("ever");

    assertFailsWithoutAMark(() -> hold.apply(1));

    assertThat(state.apply(json("alone"), 1)).isPresent();
  }

  @Test
  void holdsOutliveAFailureAndANewBase() {
    Hold hold = hold("held");
    assertFailsWithoutAMark(() -> state.apply(json("apply"), 1));
    assertThat(state.apply(json("alone"), 1)).isPresent();
    for (int seq = 1; seq < 1_000; seq++) {
      state.apply(json("filler"), seq);
    }
    assertThat(state.apply(json("alone"), 1_000)).isPresent();

    hold.apply(1_000);

    assertThat(wordIn(state.toJson())).isEqualTo("held");
    assertThat(state.apply(json("alone"), 1_001)).isEmpty();
  }

  @Test
  void holdsOutliveAMending() {
    Hold hold = hold("held");

    assertThat(state.mendUnlessSound(json("flipped"))).isTrue();

    assertThat(state.apply(json("alone"), 1)).isPresent();
    hold.apply(1);
    assertThat(wordIn(state.toJson())).isEqualTo("held");
    assertThat(state.apply(json("alone"), 2)).isEmpty();
  }

  @Test
  void holdsOutliveAnEditThatIsUndoneForItsGrowth() {
    state.apply(json("second"), 1);
    Hold hold = hold("held");

    assertThat(state.applyUnlessItGrows(json("much longer"), 2).filter(GuardedState::isForGrowth))
        .isPresent();

    assertThat(wordIn(state.toJson())).isEqualTo("second");
    assertThat(state.applyUnlessItGrows(json("alone"), 2))
        .map(Rejection::reason)
        .hasValue(Rejection.HELD);
    assertFailsWithoutAMark(() -> state.applyUnlessItGrows(json("apply"), 2));
    assertThat(state.applyUnlessItGrows(json("less"), 2)).isEmpty();
    hold.apply(3);
    assertThat(wordIn(app.restore(state.snapshot()).toJson())).isEqualTo("held");
  }

  @ParameterizedTest
  @ValueSource(strings = {"toJson", "restore"})
  void withoutRoomAStateThatCannotBeSavedRefusesGrowthAndIsRepairedByAnotherEdit(String failure) {
    state.apply(json(failure), 1);

    assertThat(state.applyUnlessItGrows(json("x".repeat(99)), 2).filter(GuardedState::isForGrowth))
        .isPresent();
    assertThat(state.applyUnlessItGrows(json("fine"), 2)).isEmpty();

    assertThat(wordIn(state.toJson())).isEqualTo("fine");
  }

  @Test
  void aStateIsDiscardedBeforeItsSuccessorIsBuilt() {
    StateHash none = GuardedState.restore(saboteur, ReplayLog.read(unusableLog())).hash();
    var hashes = new ArrayList<StateHash>();
    saboteur.onRestore = () -> hashes.add(state.hash());

    state.applyUnlessItGrows(json("much longer"), 1);
    state.applyUnlessItGrows(json("less"), 1);

    assertThat(hashes).containsExactly(none, none);
  }

  private static byte[] unusableLog() {
    return new Encoder().bytes(json("restore")).fixed64(0).fixed64(0).number(0).toBytes();
  }

  @Test
  void aStateThatDoesNotGrowIsSeldomMeasuredAndCountsForNoMore() {
    String word = "x".repeat(100_000);
    var large = (GuardedState) app.create(json(word));
    saboteur.written = json(word);
    saboteur.writes = 0;

    for (int seq = 1; seq <= 400; seq++) {
      large.apply(json("y".repeat(950)), seq);
      assertThat(large.memoryBytes()).isEqualTo(5 * 100_002 + 2_000L * seq);
    }
    assertThat(saboteur.writes).isLessThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"create", "restore", "hash", "toJson", "garble"})
  void noBoardIsMadeThatCouldNotBeSaved(String failure) {
    assertThatThrownBy(() -> app.create(json(failure))).isInstanceOf(AppFailure.class);
  }

  @Test
  void aValidationThatOverflowsIsAnOrdinaryFailure() {
    assertThatThrownBy(() -> app.validate(json("validate")))
        .isInstanceOf(AppFailure.class)
        .hasCauseInstanceOf(StackOverflowError.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"toJson", "garble"})
  void aStateThatCannotBeShownCanStillBeCopiedAndMended(String failure) {
    state.apply(json(failure), 1);
    assertFailsWithoutAMark(state::toJson);

    State copy = app.restore(state.snapshot());
    assertThat(copy.hash()).isEqualTo(state.hash());
    state.apply(json("mended"), 2);
    assertThat(wordIn(state.toJson())).isEqualTo("mended");
  }

  /**
   * One of the two copies restarts after every edit, and must start failing at the same edit as the
   * other.
   */
  @ParameterizedTest
  @ValueSource(strings = {"toJson", "restore"})
  void aStateThatCannotBeSavedTakesOnlySoManyEditsOnEveryReplica(String failure) {
    GuardedState restarted = state;
    int seq = 0;
    boolean applied = true;
    while (applied) {
      restarted = (GuardedState) app.restore(restarted.snapshot());
      applied = applies(state, failure, ++seq);
      assertThat(applies(restarted, failure, seq)).isEqualTo(applied);
      assertThat(state.snapshot().length).isLessThan(ReplayLog.MIN_STEP_BYTES);
    }
    assertThat(applies(state, "mended", seq)).isTrue();
  }

  @Test
  void heldPartsAloneCannotMakeARecipeGrowForEver() {
    assertThatThrownBy(
            () -> {
              for (int seq = 1; seq < 1_000; seq++) {
                hold("restore" + "\"".repeat(4_096)).apply(seq);
              }
            })
        .isInstanceOf(AppFailure.class);
  }

  @Test
  void ordinaryEditsSeldomWriteOrRestoreTheState() {
    for (int seq = 1; seq <= 10_000; seq++) {
      state.apply(json("word " + seq), seq);
    }
    assertThat(saboteur.writes).isEqualTo(saboteur.restores).isBetween(2, 100);
  }

  @Test
  void aReplicaThatCannotRestoreDiffersFromItsPeersAndAppliesNothing() {
    saboteur.isAmnesiac = true;
    State lost = app.restore(state.snapshot());

    assertThat(lost.hash()).isNotEqualTo(state.hash());
    assertThat(applies(lost, "word", 1)).isFalse();
    assertThatThrownBy(lost::toJson).isInstanceOf(AppFailure.class);
  }

  private Hold hold(String word) {
    return (Hold) state.hold(json(word));
  }

  private static boolean applies(State state, String word, long seq) {
    try {
      return state.apply(json(word), seq).isEmpty();
    } catch (AppFailure failure) {
      return false;
    }
  }

  private void assertFailsWithoutAMark(ThrowingCallable call) {
    var hash = state.hash();
    byte[] snapshot = state.snapshot();
    assertThatThrownBy(call).isInstanceOf(AppFailure.class);
    assertThat(state.hash()).isEqualTo(hash);
    assertThat(state.snapshot()).isEqualTo(snapshot);
  }

  /** Whether a parser's table overflows depends on what it has read before, and on chance. */
  @Test
  void aStateIsNotRefusedBecauseItsNamesCollideInAParser() {
    String members =
        IntStream.range(0, 1 << 16)
            .filter(bits -> Integer.bitCount(bits) == 8)
            .limit(5_000)
            .mapToObj(bits -> "\"prefixprefix" + permutation(bits) + "\":0")
            .collect(joining(",", "{", "}"));

    saboteur.written = members.getBytes(UTF_8);

    assertThat(state.toJson()).hasSize(members.length());
  }

  @Test
  void anAppRenewsItsVersionsAfterALossAndThatOutlivesARestart() {
    state.apply(json("second"), 1);

    state.renewVersionsAfter(0, 9);

    assertThat(wordIn(app.restore(state.snapshot()).toJson())).isEqualTo("second9");
    state.apply(json("renew"), 10);
    assertFailsWithoutAMark(() -> state.renewVersionsAfter(0, 99));
  }

  @Test
  void aStateMustBeUtf8() {
    saboteur.written = new byte[] {'"', (byte) 0xff, '"'};

    assertFailsWithoutAMark(state::toJson);
  }

  /** Jackson's hash of a long name is the same for every order of its four-byte groups. */
  private static String permutation(int bits) {
    return IntStream.range(0, 16)
        .mapToObj(bit -> (bits >> bit & 1) == 0 ? "aaaa" : "bbbb")
        .collect(joining());
  }

  @Test
  void aRestoredReplicaKeepsAHoldThatWasGrantedBeforeTheLogGrewTooLong() {
    var apps = new AppRegistry(List.of(app));
    var machine =
        new BoardStateMachine(
            new BoardContent("north", app, state, 0, BoardContent.Observer.NONE),
            new DedupTable(),
            unused -> {});
    var id = new EditId("ines", "tab", 1);
    var ask = new MultiBoardStep.Ask("north", id, 0, List.of("east", "north"), 1, json("held"));
    machine.deliver(new BoardMessage.Asked(ask), 1);
    String padded = "garble" + "\"".repeat(20_000);
    assertThatThrownBy(() -> LongStream.range(1, 100).forEach(seq -> hold(padded).apply(seq)))
        .isInstanceOf(AppFailure.class);

    var head = new Encoder();
    var tail = new Encoder();
    ByteSource saved = machine.write(head, tail);
    var in =
        new Decoder(
            ByteSource.of(head).followedBy(saved).followedBy(ByteSource.of(tail)).readAll());
    var content = BoardContent.read(in, apps, BoardContent.Observer.NONE);
    BoardStateMachine.read(content, in, Formats.FIRST_VERSIONED, unused -> {});

    assertThat(content.state().apply(json("alone"), 1))
        .map(Rejection::reason)
        .hasValue(Rejection.HELD);
  }
}
