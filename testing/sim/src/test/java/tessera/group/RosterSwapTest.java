package tessera.group;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.ROSTERS_CARRIED_ON;
import static tessera.sim.world.RarePath.ROSTERS_PROPOSED;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.sim.fleet.Submission;

/** A board on D, E and F replaces F, which is cut off, with C. */
final class RosterSwapTest extends GroupScenario {
  @Test
  void aFailedMemberIsReplacedInOneChange() {
    begin(THREE);
    proposeC();

    fleet.runFor(AGES);

    assertThat(board.roster()).containsExactlyInAnyOrder(D, E, C);
    assertThat(board.epoch()).isEqualTo(1);
    recover();
  }

  @Test
  void thatTakesTwoChangesUntilAnUpgradeIsFinalized() {
    beginOnRelease(THREE);
    proposeC();

    fleet.runUntil(() -> !board.roster().contains(F));

    assertThat(board.epoch()).isEqualTo(2);
    recover();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1_000, 2_000, 4_000, 20_000, 200_000})
  void noMomentIsABadOneForTheNewcomerToFail(int micros) {
    begin(THREE);
    proposeC();
    fleet.runFor(Duration.ofNanos(1_000L * micros));

    fleet.crash(C);
    fleet.runFor(AGES);

    assertThat(answerTo(attemptVia(E))).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  @Test
  void aMajorityOfTheFormerRosterWaitsForTheEditThatOnlyTheNewcomerHas() {
    begin(THREE);
    proposeC();
    // E acknowledges the swap, and then hears nothing more.
    fleet.runUntil(() -> board.epoch() == 1);
    network.partition(List.of(E));
    Submission edit = confirmVia(D);
    fleet.crash(D);

    network.heal();
    network.partition(List.of(E, F));
    assertStuck(E, F);
    assertThat(count(E, ROSTERS_CARRIED_ON) + count(F, ROSTERS_CARRIED_ON)).isZero();

    network.heal();
    confirmVia(E);
    assertThat(board.on(E).appliedEdits()).containsOnlyOnce(edit.id());
    recover();
  }

  @Test
  void theNewcomerVotesToFinishASwapWhoseCoordinatorHasDied() {
    leaveTheSwapToEAndF();

    confirmVia(E);

    assertThat(count(E, ROSTERS_CARRIED_ON)).isPositive();
    assertThat(board.roster()).containsExactlyInAnyOrder(D, E, C);
    recover();
  }

  /** For all that E and F know, D and C had installed the swap and confirmed edits. */
  @Test
  void aNewcomerThatHasLostItsDiskDoesNot() {
    leaveTheSwapToEAndF();

    fleet.wipe(C);
    fleet.restart(C);

    assertStuck(E, F);
    recover();
  }

  private void leaveTheSwapToEAndF() {
    begin(THREE);
    proposeC();
    for (ServerId member : List.of(E, C)) {
      network.cutOneWay(member, D);
    }
    fleet.runFor(MOMENT);
    fleet.crash(D);
    assertThat(board.epoch()).isZero();
    network.heal();
  }

  /** Stops when D has logged the view that brings C in, and nobody has heard of it. */
  private void proposeC() {
    confirmVia(D);
    network.partition(List.of(F));
    fleet.runFor(AGES);
    fleet.order(new Command.Drain(F), A, 1);
    runUntilNext(D, ROSTERS_PROPOSED);
  }
}
