package tessera.board;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import org.junit.jupiter.api.Test;
import tessera.api.StallDetector;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * Tests an edit without {@code at} that waits in a paused server while its retry is applied
 * elsewhere.
 */
class LongPauseTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(7, FleetLayout.of(4));
  private final SimulatedBoard board = fleet.createBoard("north-quay", A, B, C);

  @Test
  void anEditThatWaitedOutALongPauseInASocketIsRefused() {
    fleet.pause(C);
    Submission edit = sendUnstampedVia(C);
    resendAndOutliveItsOutcome(edit);

    fleet.resume(C);

    assertAppliedOnce(edit);
    assertThat(edit.lastAnswer()).isEqualTo(StallDetector.REFUSAL);
  }

  @Test
  void soIsOneThatWaitedWhileTheMonotonicClockStoodStill() {
    fleet.server(C).suspend();
    Submission edit = sendUnstampedVia(C);
    resendAndOutliveItsOutcome(edit);

    fleet.resume(C);

    assertAppliedOnce(edit);
    assertThat(edit.lastAnswer()).isEqualTo(StallDetector.REFUSAL);
  }

  @Test
  void anEditThatWasStampedBeforeASuspensionIsNotForwardedAfterIt() {
    Submission edit = forwardFromAFastClock();
    fleet.server(D).suspend();
    resendAndOutliveItsOutcome(edit);

    // A turns the old copy away, and D has time left to try another member.
    fleet.heal();

    assertAppliedOnce(edit);
  }

  @Test
  void aCopyThatWasForwardedToASuspendedMemberIsNotTakenForAYoungOne() {
    Submission edit = forwardFromAFastClock();
    fleet.network().cut(B, D);
    fleet.network().cut(C, D);
    fleet.server(A).suspend();
    resendAndOutliveItsOutcome(edit);

    fleet.resume(A);
    fleet.runFor(ofSeconds(10));
    fleet.heal();

    assertAppliedOnce(edit);
  }

  @Test
  void aRefusedEditIsConfirmedWhenItIsSentAgainToTheSameServer() {
    fleet.pause(C);
    Submission edit = sendUnstampedVia(C);
    fleet.runFor(ofMinutes(2));
    fleet.resume(C);
    fleet.runFor(ofMillis(StallDetector.RECOVERY_MILLIS));
    assertThat(edit.answers()).containsExactly(StallDetector.REFUSAL);

    edit.resendVia(C);

    fleet.runUntil(edit::isConfirmed);
    assertAppliedOnce(edit);
  }

  @Test
  void aPauseOfSecondsRefusesNothing() {
    fleet.pause(C);
    Submission edit = sendUnstampedVia(C);
    fleet.runFor(ofSeconds(50));

    fleet.resume(C);

    fleet.runUntil(edit::isAnswered);
    assertThat(edit.lastAnswer()).isNotEqualTo(StallDetector.REFUSAL);
  }

  /** D is no member. Its stamp will not expire, and the copy that it sends to A is held up. */
  private Submission forwardFromAFastClock() {
    fleet.server(D).setClock(ofDays(1).toMillis());
    fleet.runFor(ofSeconds(5));
    fleet.runUntil(fleet.planner("reader").via(D).read(board)::isFinal);
    fleet.network().hold(D, A);
    fleet.planner("ines").withTimeout(ofSeconds(5));
    Submission edit = sendUnstampedVia(D);
    fleet.runFor(ofMillis(1));
    return edit;
  }

  private Submission sendUnstampedVia(ServerId server) {
    return fleet.planner("ines").unstamped().withAttempts(1).via(server).submit(board);
  }

  private void resendAndOutliveItsOutcome(Submission edit) {
    fleet.runFor(ofSeconds(2));
    edit.resendVia(B);
    fleet.runUntil(edit::isConfirmed);
    for (int minute = 0; minute < 13; minute++) {
      fleet.runFor(ofMinutes(1));
      fleet.runUntil(fleet.planner("omar").settling().via(B).submit(board)::isConfirmed);
    }
  }

  private void assertAppliedOnce(Submission edit) {
    fleet.runFor(ofSeconds(10));
    fleet.settle();
    assertThat(board.appliedEdits()).containsOnlyOnce(edit.id());
  }
}
