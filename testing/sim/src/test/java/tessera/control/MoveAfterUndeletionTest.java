package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.CatalogRequest;
import tessera.api.Report;
import tessera.sim.check.Violation;
import tessera.sim.fleet.Submission;

/** Tests that a deletion which has been undone aborts no move. */
class MoveAfterUndeletionTest extends FleetScenario {
  @Test
  void aMoveThatWasInvalidIsNotAbortedWhenItIsSentAgain() {
    begin(1, 7);
    var east = fleet.createBoard("east", A, B, C);
    var north = fleet.createBoard("north", D, E, F);
    setNorthDeleted(true);
    Submission move = fleet.planner("ines").via(G).submit(east.part(), north.part());
    fleet.runUntil(move::isFinal);
    assertThat(move.outcome()).isEqualTo(Answer.Invalid.deleted("north"));
    setNorthDeleted(false);
    fleet.runFor(Duration.ofSeconds(1));

    Answer again = ask(move.request(), G);

    Violation.require(
        again instanceof Answer.Confirmed, "an invalid attempt has no effect", "%s", again);
  }

  @Test
  void aReplicaThatHasYetToHearOfTheUndeletionAbortsNoMove() {
    begin(1, 7);
    var north = fleet.createBoard("north", D, E, F);
    var south = fleet.createBoard("south", A, B, C);
    setNorthDeleted(true);
    fleet.runFor(Duration.ofSeconds(1));
    List.of(D, E).forEach(member -> fleet.network().hold(member, F));
    setNorthDeleted(false);
    Submission move = fleet.planner("ines").via(F).submit(north.part(), south.part());
    fleet.runFor(Duration.ofMillis(10));

    fleet.heal();

    fleet.runUntil(move::isFinal);
    Violation.require(move.isConfirmed(), "an undeleted board takes moves", "%s", move.outcome());
  }

  @Test
  void aMoveWhoseDeciderIsDeletedAfterAVoteIsRejectedForThatReason() {
    begin(1, 7);
    var north = fleet.createBoard("north", D, E, F);
    var south = fleet.createBoard("south", A, B, C);
    fleet.runUntil(fleet.planner("ines").via(D).submit(north.part(), south.part())::isConfirmed);
    List.of(A, B, C).forEach(voter -> fleet.network().hold(voter, D));
    Submission move = fleet.planner("ines").via(D).submit(north.part(), south.part());
    fleet.runFor(Duration.ofMillis(20));
    beginAsking(new CatalogRequest.SetDeleted("north", true, false), D);
    fleet.runFor(Duration.ofMillis(50));

    fleet.heal();

    fleet.runUntil(move::isFinal);
    assertThat(move.outcome()).hasFieldOrPropertyWithValue("reason", "no_such_board");
    assertThat(move.outcome()).isInstanceOf(Answer.Rejected.class);
  }

  private void setNorthDeleted(boolean isDeleted) {
    assertThat(ask(new CatalogRequest.SetDeleted("north", isDeleted, false), D))
        .isInstanceOf(Report.Accepted.class);
  }
}
