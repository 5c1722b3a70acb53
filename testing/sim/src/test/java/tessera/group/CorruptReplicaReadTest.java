package tessera.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.REPLICAS_DIVERGED;
import static tessera.sim.world.RarePath.REPLICAS_REBUILT;

import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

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

  /**
   * A state of this size is not hashed anew before it is written. On these seeds the restarted
   * replica is read before it has a peer's hash to compare.
   */
  @ParameterizedTest
  @ValueSource(longs = {6, 8})
  void aCheckpointThatDoesNotMatchItsHashIsNotShownAfterARestart(long seed) {
    beginWithACorruptCheckpointOnF(seed);

    fleet.crash(F);
    confirmManyVia(D, 5);
    fleet.restart(F);
    fleet.runUntil(() -> board.isOn(F));
    assertThat(board.on(F).replica().isTampered()).isTrue();

    var reads = new ArrayList<Submission>();
    for (int millis = 0; millis < 500; millis++) {
      submitVia(D, Ops.annotate("c0", 1));
      reads.add(fleet.planner("omar").via(F).withAttempts(1).readAtLeast(board, 0));
      fleet.runFor(Duration.ofMillis(1));
    }
    for (Submission read : reads) {
      if (answerTo(read) instanceof Answer.Found found) {
        assertThat(new String(found.snapshot().stateJson(), UTF_8).contains("ghost")).isFalse();
      }
    }
    fleet.runFor(AGES);
    assertThat(board.on(F).replica().isTampered()).isFalse();
  }

  /** A replay would begin at the same checkpoint, and would cost the replica its history. */
  @ParameterizedTest
  @ValueSource(longs = {6, 8})
  void aDoubtAboutACheckpointCausesNoReplayWhileNoMajorityCanVote(long seed) {
    beginWithACorruptCheckpointOnF(seed);
    fleet.crash(D, E, F);
    fleet.restart(F);
    fleet.runUntil(() -> board.isOn(F));
    assertThat(board.on(F).replica().isTampered()).isTrue();
    fleet.runFor(Duration.ofSeconds(5));
    long applied = fleet.server(F).metric("edits_applied_total");

    fleet.runFor(Duration.ofMinutes(2));

    assertThat(fleet.server(F).metric("edits_applied_total")).isEqualTo(applied);
    fleet.restart(D, E);
    fleet.runFor(AGES);
    assertThat(board.on(F).replica().isTampered()).isFalse();
  }

  private void beginWithACorruptCheckpointOnF(long seed) {
    fleet = SimulatedFleet.unchecked(seed, THREE); // The checkers forbid such a checkpoint.
    fleet.foundCluster();
    board = fleet.createBoard("north-quay", D, E, F);
    bookAndIdle(80);
    board.on(F).replica().tamperBehindTheHash();
    for (int i = 0; i < 800; i++) {
      confirmVia(D, Ops.annotate("c0", 4_000));
    }
    fleet.runFor(AGES);
  }

  private void beginIdle(int calls) {
    begin(THREE);
    bookAndIdle(calls);
  }

  private void bookAndIdle(int calls) {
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
