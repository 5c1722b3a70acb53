package tessera.group;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.REPLICAS_DIVERGED;
import static tessera.sim.world.RarePath.REPLICAS_REBUILT;
import static tessera.sim.world.RarePath.SNAPSHOTS_INSTALLED;

import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.log.LogSettings;
import tessera.sim.fleet.SimulatedBoard;

/** Tests a group with one corrupt replica and a member so far behind that it needs a snapshot. */
class DivergenceTest extends GroupScenario {
  /** Enough to push every entry that the absent member lacks out of the others' small logs. */
  private static final int EDITS_THAT_LAP_THE_LOG = 600;

  @Test
  void aWrongStateThatNobodyHasNoticedIsNotGivenToALaggingMember() {
    leaveFFarBehind();
    fleet.pause(E);
    board.on(D).replica().tamper();

    fleet.restart(F);
    fleet.runUntil(() -> count(F, SNAPSHOTS_INSTALLED) > 0);

    assertThat(board.on(F).replica().isTampered()).isFalse();
    recover();
    assertOnlyOutvoted(D);
  }

  @Test
  void twoMembersInDisputeCanFillTheThirdThatMustJudgeThem() {
    leaveFFarBehind();
    board.on(E).replica().tamper();
    attemptVia(D);
    fleet.runFor(AGES);
    assertThat(board.on(D).status()).isEqualTo(Group.Status.DIVERGED);
    assertThat(board.on(E).status()).isEqualTo(Group.Status.DIVERGED);

    recover();

    assertThat(count(F, SNAPSHOTS_INSTALLED)).isPositive();
    assertOnlyOutvoted(E);
  }

  @Test
  void twoMembersInDisputeCanFillAThirdWithAnEmptyDiskThoughTheSequencerIsTheWrongOne() {
    leaveFFarBehind();
    fleet.wipe(F);
    board.on(D).replica().tamper();
    attemptVia(E);
    fleet.runFor(AGES.multipliedBy(4)); // By now the view has dropped F.
    assertThat(board.on(D).status()).isEqualTo(Group.Status.DIVERGED);
    assertThat(board.on(E).status()).isEqualTo(Group.Status.DIVERGED);

    recover();

    assertThat(count(F, SNAPSHOTS_INSTALLED)).isPositive();
    assertOnlyOutvoted(D);
  }

  @Test
  void twoMembersInDisputeCanFillAThirdAfterAnotherBoardHasLappedTheirLogs() {
    leaveFFarBehind();
    SimulatedBoard filler = fleet.createBoard("filler", A, D, E);
    board.on(E).replica().tamper();
    attemptVia(D);
    fleet.runFor(AGES);
    for (int i = 0; i < 2 * EDITS_THAT_LAP_THE_LOG; i++) {
      fleet.runUntil(fleet.planner("bulk").via(A).submit(filler)::isConfirmed);
    }
    assertThat(board.on(D).status()).isEqualTo(Group.Status.DIVERGED);
    assertThat(board.on(E).status()).isEqualTo(Group.Status.DIVERGED);

    recover();

    assertThat(count(F, SNAPSHOTS_INSTALLED)).isPositive();
    assertOnlyOutvoted(E);
  }

  @Test
  void twoOfThreeRecoverAloneThoughNobodyCanVouchForTheDonor() {
    begin(THREE.withSmallSettings());
    fleet.pause(F);
    confirmManyVia(D, EDITS_THAT_LAP_THE_LOG);
    fleet.crash(E);

    fleet.resume(F);
    confirmVia(F);
    board.deliverDeferred();

    assertThat(count(F, SNAPSHOTS_INSTALLED)).isPositive();
    assertThat(board.on(F).appliedEdits()).hasSize(EDITS_THAT_LAP_THE_LOG + 1);
  }

  @Test
  void aSnapshotThatIsNotWhatItsDigestSaysIsRefused() {
    leaveFFarBehind();
    // The hash is right, so D still vouches for E.
    board.on(E).replica().tamperBehindTheHash();

    network.cut(D, F);
    fleet.restart(F);
    fleet.runUntil(() -> fleet.server(F).metric("snapshots_refused_total") > 0);
    assertThat(count(F, SNAPSHOTS_INSTALLED)).isZero();

    network.heal();
    fleet.runUntil(() -> board.hasView(D, E, F));
    assertThat(board.on(F).replica().isTampered()).isFalse();
  }

  @Test
  void aStateThatIsNotWhatItsHashSaysIsRebuiltInsteadOfCheckpointed() {
    begin(THREE.withSmallSettings());
    SimulatedBoard filler = fleet.createBoard("filler", A, B, E);
    confirmManyVia(D, 3);
    fleet.runFor(MOMENT);
    board.on(E).replica().tamperBehindTheHash();
    for (int i = 0; i < EDITS_THAT_LAP_THE_LOG; i++) {
      fleet.runUntil(fleet.planner("bulk").via(A).submit(filler)::isConfirmed);
    }

    recover();
    assertThat(board.on(E).replica().isTampered()).isFalse();
    assertOnlyOutvoted(E);
  }

  @Test
  void aWrongStateIsNotCheckpointedWhenTheLogWantsItsSegmentsBack() {
    begin(THREE.withSmallSettings());
    SimulatedBoard filler = fleet.createBoard("filler", A, B, D);
    confirmManyVia(D, 3);
    fleet.runFor(MOMENT);
    fleet.pause(E, F);
    board.on(D).replica().tamper();

    for (int i = 0; i < EDITS_THAT_LAP_THE_LOG; i++) {
      fleet.runUntil(fleet.planner("bulk").via(A).submit(filler)::isConfirmed);
    }
    fleet.runFor(AGES);
    assertThat(fleet.server(D).disk().usedBytes())
        .isLessThanOrEqualTo(LogSettings.small().budgetBytes());
    fleet.restart(D);

    assertThat(board.on(D).replica().isTampered()).isFalse();
    recover();
    assertThat(count(REPLICAS_DIVERGED)).isZero();
  }

  @Test
  void vouchingForCheckpointsCostsAnIdleBoardNothing() {
    begin(THREE.withSmallSettings());
    SimulatedBoard filler = fleet.createBoard("filler", A, B, D);
    confirmManyVia(D, 3);

    // D's log asks for a checkpoint on every lap, and D needs witnesses only for the first.
    for (int i = 0; i < 3 * EDITS_THAT_LAP_THE_LOG; i++) {
      fleet.runUntil(fleet.planner("bulk").via(A).submit(filler)::isConfirmed);
    }

    assertThat(fleet.server(D).metric("log_ledgers_moved_total")).isGreaterThan(3);
    assertThat(fleet.server(D).metric("audits_called_total")).isLessThanOrEqualTo(2);
  }

  private void leaveFFarBehind() {
    begin(THREE.withSmallSettings());
    fleet.crash(F);
    confirmManyVia(D, EDITS_THAT_LAP_THE_LOG);
    fleet.runFor(LAZY_MOMENT);
    board.deliverDeferred();
  }

  private void assertOnlyOutvoted(ServerId wrong) {
    assertThat(count(REPLICAS_DIVERGED)).isOne();
    assertThat(count(wrong, REPLICAS_REBUILT)).isOne();
  }
}
