package tessera.group;

import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.DEFERRED_BATCHES;
import static tessera.sim.world.RarePath.REPLICAS_DIVERGED;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Service;
import tessera.group.schedule.DeferredDeliveries;

/** Tests followers that apply edits in batches, because nobody on their servers is waiting. */
final class DeferredDeliveryTest extends GroupScenario {
  private static final Duration AGE_LIMIT = ofNanos(DeferredDeliveries.MAX_AGE_NANOS);
  private static final long SEQ = 4;

  @Test
  void theLastEditsOfABoardAreAppliedInOneBatchAtTheAgeLimit() {
    deferSomeEdits();

    fleet.runFor(AGE_LIMIT);

    assertThat(board.on(E).seq()).isEqualTo(SEQ);
    assertThat(count(E, DEFERRED_BATCHES)).isOne();
  }

  @Test
  void aFollowerThatIsCutOffServesTheEditsThatItHadDeferred() {
    deferSomeEdits();
    network.partition(List.of(E));

    Answer answer = answerTo(fleet.planner("wen").via(E).withAttempts(1).readAtLeast(board, SEQ));

    assertThat(answer).isInstanceOf(Answer.Found.class);
  }

  @Test
  void aServerListsItsReplicasWithTheEditsThatItHadDeferred() {
    deferSomeEdits();

    assertThat(fleet.server(E).service().replicas().next())
        .extracting(Service.ReplicaInfo::seq)
        .containsExactly(SEQ);
  }

  @Test
  void aWatcherEndsTheDeferral() {
    deferSomeEdits();
    fleet.planner("wen").via(E).watch(board, OptionalLong.empty(), true);
    fleet.runFor(MOMENT);

    confirmVia(D);
    fleet.runFor(MOMENT);

    assertThat(board.on(E).seq()).isEqualTo(SEQ + 1);
    assertThat(board.on(F).seq()).isOne();
  }

  @Test
  void aSequencerThatDivergesBeforeTheLastEditOfABatchIsFoundOut() {
    deferSomeEdits();
    board.on(D).replica().tamper();
    attemptVia(D);

    fleet.runFor(AGE_LIMIT);

    assertThat(count(D, REPLICAS_DIVERGED)).isOne();
    recover();
  }

  @Test
  void aFollowerDoesNotServeTheReadThatRevealsItsDivergence() {
    deferSomeEdits();
    board.on(E).replica().tamperInEdit(SEQ);
    network.partition(List.of(E));

    Answer answer = answerTo(fleet.planner("wen").via(E).withAttempts(1).readAtLeast(board, SEQ));

    assertThat(answer).isNotInstanceOf(Answer.Found.class);
  }

  @Test
  void aListingThatRevealsADivergenceDoesNotCallTheReplicaAMember() {
    deferSomeEdits();
    board.on(E).replica().tamper();

    assertThat(fleet.server(E).service().replicas().next())
        .extracting(Service.ReplicaInfo::status)
        .containsExactly("diverged");
    recover();
    assertThat(count(E, REPLICAS_DIVERGED)).isOne();
  }

  private void deferSomeEdits() {
    begin(THREE);
    for (int i = 0; i < SEQ; i++) {
      confirmVia(D);
      fleet.runFor(LAZY_MOMENT);
    }
    assertThat(board.on(E).seq()).as("only a board's first edit is applied at once").isOne();
  }
}
