package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.ifVersion;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.GroupSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Tests what a version that a client saw before an accepted loss matches afterwards. */
@SuppressWarnings("NullAway.Init")
class SurvivorsTailTest extends FleetScenario {
  private static final Duration NOTICED = Duration.ofSeconds(3);

  private SimulatedBoard board;
  private SimulatedBoard decider;

  @Test
  void aVersionFromALostEditMatchesNoLaterEdit() {
    cutOffTheSequencer();
    long lostVersion = loseAnEdit();
    finish(D, annotate("aurora", 1));

    assertThat(finish(D, ifVersion(lostVersion, annotate("aurora", 3))).isRejectedAs("changed"))
        .isTrue();
  }

  @Test
  void aVersionFromALostEditMatchesNoEditThatTheSurvivorHadLogged() {
    cutOffTheSequencer();
    fleet.planner("omar").via(D).withAttempts(1).submit(board, annotate("aurora", 1));
    long lostVersion = loseAnEdit();

    assertThat(finish(D, ifVersion(lostVersion, annotate("aurora", 3))).isRejectedAs("changed"))
        .isTrue();
  }

  /** P23 as it is written. The test above demands the opposite for the same request. */
  @Test
  @ExpectedToFail(
      value = "a lost edit may have had the same seq",
      withExceptions = AssertionError.class)
  void aCallThatOnlyTheSurvivorHadWrittenKeepsTheSeqOfThatEditAsItsVersion() {
    cutOffTheSequencer();
    fleet.planner("omar").via(D).withAttempts(1).submit(board, annotate("aurora", 1));
    long seq = loseAnEdit();

    assertThat(finish(D, ifVersion(seq, annotate("aurora", 3))).isConfirmed()).isTrue();
  }

  /** The survivor wakes with the edit in its socket, before it notices that it is cut off. */
  @Test
  void anEditThatReachesTheSurvivorHasNoEffectIfItNamesALostVersion() {
    cutOffTheSequencer();
    fleet.planner("omar").via(D).withAttempts(1).submit(board, annotate("aurora", 1));
    fleet.runFor(Duration.ofMillis(10));
    fleet.pause(D);
    fleet.runFor(NOTICED);
    long lostVersion = finish(E, annotate("aurora", 2)).seq();
    var pia = fleet.planner("pia").via(D).withAttempts(1);
    Submission stale = pia.submit(board, ifVersion(lostVersion, annotate("aurora", 3)));
    fleet.runFor(Duration.ofMillis(10));
    fleet.resume(D);
    loseAnEdit();
    finish(D, book("borealis", "B1", 20, 30));

    assertThat(board.appliedEdits()).doesNotContain(stale.id());
  }

  @Test
  void aVersionThatNoLostEditCanHaveHadStillMatches() {
    cutOffTheSequencer();
    fleet.planner("omar").via(D).withAttempts(1).submit(board, book("borealis", "B1", 20, 30));
    loseAnEdit();

    assertThat(finish(D, ifVersion(1, annotate("aurora", 3))).isConfirmed()).isTrue();
  }

  @Test
  void aVersionFromALostEditMatchesNoCallThatWasHeldDuringTheLoss() {
    cutOffTheSequencer();
    var omar = fleet.planner("omar").via(D).withAttempts(1);
    omar.submit(board, annotate("aurora", 1));
    fleet.runFor(Duration.ofMillis(10));
    omar.submit(decider.part(), board.part(annotate("aurora", 4)));
    long lostVersion = loseAnEdit();
    fleet.runFor(NOTICED);

    assertThat(finish(D, ifVersion(lostVersion, annotate("aurora", 3))).isRejectedAs("changed"))
        .isTrue();
  }

  @Test
  void aPartThatNamesAVersionWhichTheSurvivorHasNotReachedIsNotHeld() {
    cutOffTheSequencer();
    var omar = fleet.planner("omar").via(D).withAttempts(1);
    omar.submit(board, annotate("aurora", 1));
    fleet.runFor(Duration.ofMillis(10));
    omar.submit(decider.part(), board.part(ifVersion(2, annotate("aurora", 4))));
    loseAnEditWhileTheDeciderIsDown();

    assertThat(board.on(D).replica().holds()).isEmpty();
  }

  /**
   * The part names a version in advance, and reaches the sequencer after the edit that takes it.
   * The decider is down during the loss, so the part is still held after the jump.
   */
  @Test
  void aHeldPartThatNamesARenewedVersionIsStillHeld() {
    makeBoardsWithTheDeciderOn(E, A, B);
    fleet.network().hold(E, D);
    var part = board.part(ifVersion(2, annotate("aurora", 4)));
    fleet.planner("pia").via(E).withAttempts(1).submit(decider.part(), part);
    fleet.runFor(Duration.ofMillis(100));
    fleet.crash(A, B);
    fleet.network().partition(List.of(D), true, false);
    fleet.planner("omar").via(D).withAttempts(1).submit(board, annotate("aurora", 1));
    fleet.runFor(Duration.ofMillis(10));
    fleet.network().repairOneWay(E, D);
    fleet.runFor(Duration.ofMillis(10));
    fleet.network().partition(List.of(D));
    loseAnEditWhileTheDeciderIsDown();

    assertThat(finish(D, ifVersion(2, annotate("aurora", 3))).isRejectedAs("held")).isTrue();
    fleet.restart(A, B, E);
    awaitRoster(board, 3);
    fleet.runFor(NOTICED);

    assertThat(finish(D, ifVersion(2, annotate("aurora", 3))).isRejectedAs("changed")).isTrue();
  }

  @Test
  void theHistoryBeforeAnAcceptedLossOutlivesItsSurvivor() {
    fleet = SimulatedFleet.withSeed(1, FleetLayout.of(6).withSmallSettings());
    fleet.foundCluster();
    board = fleet.createBoard("north", D, E, F);
    for (int left = 2 * GroupSettings.small().longestTail() + 50; left > 0; left--) {
      confirm(board, D);
    }
    fleet.wipe(E, F);
    fleet.heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    awaitRoster(board, 3);
    fleet.runFor(NOTICED);
    fleet.crash(D);
    fleet.runFor(NOTICED);

    assertThat(ask(new Request.History("north", 0, 10), A)).isInstanceOf(Answer.Edits.class);
  }

  @Test
  void theJumpInTheHistoryIsToldAlthoughAMemberIsDown() {
    cutOffTheSequencer();
    long lostSeq = loseAnEdit();
    awaitRoster(board, 3);
    fleet.runFor(NOTICED);
    fleet.crash(D);
    fleet.runFor(NOTICED);

    assertThat(ask(new Request.History("north", lostSeq, 10), A))
        .isEqualTo(Answer.Invalid.inGap(lostSeq - 1));
  }

  private void cutOffTheSequencer() {
    makeBoardsWithTheDeciderOn(D, A, B);
    fleet.network().partition(List.of(D));
  }

  private void makeBoardsWithTheDeciderOn(ServerId... roster) {
    begin(1, 6);
    decider = fleet.createBoard("east", roster);
    board = fleet.createBoard("north", D, E, F);
    finish(D, book("aurora", "B1", 0, 10));
    fleet.runFor(NOTICED);
  }

  private void loseAnEditWhileTheDeciderIsDown() {
    fleet.runFor(NOTICED);
    finish(F, annotate("aurora", 2));
    fleet.wipe(E, F);
    fleet.crash(A, B);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B, E, F), "north", true), C);
    fleet.runFor(NOTICED);
  }

  private long loseAnEdit() {
    fleet.runFor(NOTICED);
    long seq = finish(E, annotate("aurora", 2)).seq();
    fleet.wipe(E, F);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    return seq;
  }

  private Submission finish(ServerId via, String op) {
    Submission edit = fleet.planner("ines").via(via).submit(board, op);
    fleet.runUntil(edit::isFinal);
    return edit;
  }
}
