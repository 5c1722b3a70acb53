package tessera.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.REPLICAS_DIVERGED;
import static tessera.sim.world.RarePath.REPLICAS_REBUILT;

import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.sim.fleet.Ops;

/** Tests that a wrong state is not shown to the readers of an idle board. */
class CorruptReplicaReadTest extends GroupScenario {
  @Test
  void aStateThatHasChangedSinceItsLastEditIsNotShown() {
    beginIdle(1);
    board.on(F).replica().tamper();

    assertIsRebuiltInsteadOfShown(F);
  }

  @Test
  void aStateThatDoesNotMatchItsHashIsNotShown() {
    beginIdle(1);
    board.on(F).replica().tamperBehindTheHash();

    assertIsRebuiltInsteadOfShown(F);
  }

  /** A member that gets two hashes at once keeps only the earlier, and no later one follows. */
  @Test
  void aLastEditThatWasAppliedWronglyIsNotShown() {
    beginIdle(1);
    fleet.pause(F);
    for (int i = 0; i < 2; i++) {
      confirmVia(D);
      fleet.runFor(LAZY_MOMENT);
    }
    board.on(F).replica().tamperInEdit(board.seq());
    fleet.resume(F);
    fleet.runFor(AGES);

    assertIsRebuiltInsteadOfShown(F);
  }

  @Test
  void aLargeStateThatDoesNotMatchItsHashIsNotShown() {
    beginIdle(80);
    board.on(F).replica().tamperBehindTheHash();

    assertIsRebuiltInsteadOfShown(F);
  }

  private void beginIdle(int calls) {
    begin(THREE);
    for (int i = 0; i < calls; i++) {
      confirmVia(D, Ops.book("c" + i, "B1", 10L * i, 10L * i + 5), Ops.annotate("c" + i, 4_000));
    }
    fleet.runFor(AGES);
  }

  private void assertIsRebuiltInsteadOfShown(ServerId wrong) {
    Answer answer = answerTo(fleet.planner("omar").via(wrong).read(board));
    if (answer instanceof Answer.Found found) {
      assertThat(new String(found.snapshot().stateJson(), UTF_8).contains("ghost")).isFalse();
    }
    fleet.runFor(AGES);

    assertThat(count(wrong, REPLICAS_REBUILT)).isOne();
    assertThat(count(REPLICAS_DIVERGED)).isOne();
    recover();
  }
}
