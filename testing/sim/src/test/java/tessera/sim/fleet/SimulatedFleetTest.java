package tessera.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tests the simulated fleet's own facilities, on which the scenarios rely. */
final class SimulatedFleetTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(7);
  private final SimulatedBoard board = fleet.createBoard("north-quay", A, B, C);

  @Test
  void aConfirmedEditOutlivesItsSequencer() {
    // Only A and B log the booking, which is just enough to confirm it.
    fleet.network().cut(A, C);
    var booking = fleet.planner("ines").submit(board, book("aurora", "B1", 0, 10, "C4"));
    fleet.runUntil(booking::isConfirmed);
    assertThat(board.on(C).appliedEdits()).doesNotContain(booking.id());

    // The flush must carry it from B to C before the next view begins.
    fleet.crash(A);
    fleet.runUntil(() -> board.hasView(B, C));

    assertThat(board.on(C).appliedEdits()).containsOnlyOnce(booking.id());
    assertThat(board.on(C).stateHash()).isEqualTo(board.on(B).stateHash());
  }

  @Test
  void aHeldWireLosesNothing() {
    fleet.network().hold(A, B);
    fleet.network().hold(A, C);
    var booking = fleet.planner("ines").submit(board, book("aurora", "B1", 0, 10));
    fleet.runFor(Duration.ofMillis(50));
    assertThat(booking.isAnswered()).isFalse();

    fleet.network().repairOneWay(A, B);
    fleet.runFor(Duration.ofMillis(10));

    assertThat(booking.isConfirmed()).isTrue();
  }

  @Test
  void aPausedServerDoesNothingUntilItResumes() {
    fleet.pause(C);
    var watch = fleet.planner("omar").via(C).watch(board);
    fleet.runUntil(fleet.planner("ines").submit(board, book("aurora", "B1", 0, 10))::isConfirmed);
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(board.on(C).seq()).isZero();
    assertThat(watch.events()).isEmpty();

    fleet.resume(C);

    fleet.runUntil(watch::isUpToDate);
  }

  @Test
  void anOldDiskComesBackWithoutWhatFollowedItsImage() {
    var image = fleet.server(C).image();
    var booking = fleet.planner("ines").submit(board, book("aurora", "B1", 0, 10));
    fleet.settle();

    fleet.server(C).restoreDisk(image);
    fleet.restart(C);
    assertThat(board.on(C).appliedEdits()).isEmpty();

    fleet.settle();
    assertThat(board.on(C).appliedEdits()).containsOnlyOnce(booking.id());
  }

  @Test
  void aFleetThatCannotRecoverFailsWithTheFaultsThatLedThere() {
    // Two lost disks of three are beyond the design's assumption, so the board must wait.
    fleet.wipe(B, C);
    fleet.restart(A, B, C);

    assertThatThrownBy(fleet::settle)
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContainingAll(
            "the fleet recovers", "north-quay is not level", "wipe B", "CATCHING_UP");
  }

  @Test
  void aBoardThatIsLevelButTakesNoEditHasNotRecovered() {
    fleet.settle();
    fleet.servers().forEach(server -> server.stallDisk(true));

    assertThatThrownBy(fleet::settle).hasMessageContaining("north-quay takes no edit");
  }
}
