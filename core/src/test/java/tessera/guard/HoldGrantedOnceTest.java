package tessera.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.guard.FaultyApp.json;
import static tessera.guard.FaultyApp.wordIn;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.app.Hold;

/** An app grants a hold, and edits then lead to a state in which it would not grant it again. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class HoldGrantedOnceTest {
  private final GuardedApp app = new GuardedApp(new FaultyApp(), "1");
  private final GuardedState state = (GuardedState) app.create(json("first"));
  private long seq;

  HoldGrantedOnceTest(boolean isExact) {
    if (isExact) {
      state.recordEveryCall();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {FaultyApp.HOLDS_THROW, FaultyApp.HOLDS_ARE_REJECTED})
  void theStateCanBeRebuiltAfterThePartIsApplied(String closed) {
    for (String part : new String[] {"one part", "another"}) {
      holdAndThen(part, closed).apply(++seq);
    }

    failAnEdit();

    assertThat(wordIn(state.toJson())).isEqualTo("another");
    assertThat(wordIn(app.restore(state.snapshot()).toJson())).isEqualTo("another");
    assertThat(state.apply(json("alone"), ++seq)).as("nothing is held").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {FaultyApp.HOLDS_THROW, FaultyApp.HOLDS_ARE_REJECTED})
  void theStateCanBeRebuiltWhileThePartIsHeld(String closed) {
    Hold hold = holdAndThen("part", closed);

    failAnEdit();

    assertThat(wordIn(state.toJson())).isEqualTo(closed);
    hold.apply(++seq);
    assertThat(wordIn(app.restore(state.snapshot()).toJson())).isEqualTo("part");
  }

  @Test
  void aHoldThatThrowsInAnEarlierStateDoesNotSpoilTheSearch() {
    state.apply(json(FaultyApp.HOLDS_THROW), ++seq);
    state.apply(json("alone"), ++seq);
    holdAndThen("part", FaultyApp.HOLDS_THROW).apply(++seq);

    failAnEdit();

    assertThat(wordIn(state.toJson())).isEqualTo("part");
    assertThat(wordIn(app.restore(state.snapshot()).toJson())).isEqualTo("part");
  }

  @Test
  void aPartWhoseEffectDependsOnTheStateAtItsGrantIsReplayed() {
    state.recordEveryCall();
    holdAndThen(FaultyApp.AS_AT_THE_GRANT, "later").apply(++seq);
    var before = state.hash();

    failAnEdit();

    assertThat(state.hash()).isEqualTo(before);
  }

  private Hold holdAndThen(String part, String closed) {
    state.apply(json("open"), ++seq);
    var hold = (Hold) state.hold(json(part));
    state.apply(json(closed), ++seq);
    state.apply(json(closed), ++seq);
    return hold;
  }

  private void failAnEdit() {
    assertThatThrownBy(() -> state.apply(json("apply"), seq + 1)).isInstanceOf(AppFailure.class);
  }
}
