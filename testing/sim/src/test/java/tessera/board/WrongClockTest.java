package tessera.board;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.StallDetector;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * Tests edits without {@code at} under wrong clocks. Each attempt is stamped by the server that
 * receives it.
 */
class WrongClockTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(7, FleetLayout.of(4));
  private final SimulatedBoard board = fleet.createBoard("north-quay", A, B, C);

  @Test
  void anEditThatASlowClockBroughtToAnIdleBoardIsNotForgottenAtOnce() {
    setClocks(ofHours(-1), B);
    Submission edit = sendUnstampedVia(B);
    fleet.runUntil(edit::isConfirmed);

    confirmAnotherEdit();
    edit.resendVia(A);

    assertAppliedOnce(edit);
  }

  @Test
  void oneSlowClockExpiresOnlyTheEditsThatItStamps() {
    setClocks(ofHours(-1), D);

    Submission backdated = sendUnstampedVia(D);
    fleet.runUntil(backdated::isAnswered);

    assertThat(backdated.lastAnswer())
        .isInstanceOfSatisfying(
            Answer.Invalid.class,
            it -> assertThat(it.reason()).isEqualTo(Answer.Invalid.Reason.EXPIRED));
    fleet.runUntil(sendUnstampedVia(A)::isConfirmed);
  }

  @Test
  void clocksThatLeapAheadTogetherMakeABoardForgetNothing() {
    Submission edit = sendUnstampedVia(A);
    fleet.runUntil(edit::isConfirmed);

    setClocks(ofHours(1), A, B, C);
    edit.resendVia(B);
    confirmAnotherEdit();
    setClocks(ofHours(2), A, B, C);
    confirmAnotherEdit();
    edit.resendVia(C);

    assertAppliedOnce(edit);
  }

  @Test
  void aCopyThatAFastClockStampedMayWaitInAMemberUntilItsOutcomeIsForgotten() {
    setClocks(ofDays(1), C);
    fleet.network().partition(List.of(C));
    Submission edit = sendUnstampedVia(C);
    fleet.runFor(ofMillis(20));
    edit.resendVia(A);
    fleet.runUntil(edit::isConfirmed);

    outliveItsOutcome();
    fleet.heal();

    assertAppliedOnce(edit);
  }

  @Test
  void aCopyThatAFastClockStampedMayWaitInALinkUntilItsOutcomeIsForgotten() {
    setClocks(ofDays(1), D);
    Submission edit = sendUnstampedVia(A);
    fleet.runUntil(edit::isConfirmed);
    fleet.runUntil(fleet.planner("reader").via(D).read(board)::isFinal);
    fleet.network().partition(List.of(D));
    edit.resendVia(D);

    outliveItsOutcome();
    fleet.heal();

    assertAppliedOnce(edit);
  }

  private Submission sendUnstampedVia(ServerId server) {
    return fleet.planner("ines").unstamped().withAttempts(1).via(server).submit(board);
  }

  private void setClocks(Duration error, ServerId... servers) {
    for (ServerId server : servers) {
      fleet.server(server).setClock(error.toMillis());
    }
    // A leap looks like a suspension, and until the server recovers it would refuse the edits.
    fleet.runFor(ofMillis(StallDetector.RECOVERY_MILLIS));
  }

  private void confirmAnotherEdit() {
    fleet.runUntil(fleet.planner("omar").settling().via(A).submit(board)::isConfirmed);
  }

  private void outliveItsOutcome() {
    for (int minute = 0; minute < 12; minute++) {
      fleet.runFor(ofMinutes(1));
      confirmAnotherEdit();
    }
  }

  private void assertAppliedOnce(Submission edit) {
    fleet.runFor(ofSeconds(10));
    fleet.settle();
    assertThat(board.appliedEdits()).containsOnlyOnce(edit.id());
  }
}
