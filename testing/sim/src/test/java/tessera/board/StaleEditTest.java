package tessera.board;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * A member that hears only its sequencer still takes edits, but does not know a majority's clocks.
 */
class StaleEditTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(7, FleetLayout.of(5));
  private final SimulatedBoard board = fleet.createBoard("north", A, B, C, D, E);

  @BeforeEach
  void leaveOneMemberWithOnlyItsSequencer() {
    fleet.runFor(ofSeconds(5));
    assertThat(board.sequencer()).contains(A);
    List.of(B, C, D).forEach(server -> fleet.network().cut(server, E));
    fleet.runFor(ofSeconds(1));
  }

  @Test
  void itPassesAnEditThatIsTooOldToAMemberThatCallsItExpired() {
    assertThat(sendAged(10).lastAnswer())
        .isInstanceOfSatisfying(
            Answer.Invalid.class,
            invalid -> assertThat(invalid.reason()).isEqualTo(Answer.Invalid.Reason.EXPIRED));
  }

  @Test
  void itConfirmsAnEditThatIsNotTooOld() {
    assertThat(sendAged(4).isConfirmed()).isTrue();
  }

  private Submission sendAged(int ageMinutes) {
    Submission edit =
        fleet
            .planner("ines")
            .backdating(ofMinutes(ageMinutes))
            .withAttempts(1)
            .via(E)
            .submit(board);
    fleet.runUntil(edit::isAnswered);
    return edit;
  }
}
