package tessera.control;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.control.fleet.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/**
 * A member of the directory fills its mirror from its own replica, so only its peers can tell it
 * that it has been replaced.
 */
final class PausedDirectoryMemberTest {
  private static final FleetSettings HASTY =
      new FleetSettings(SECONDS.toNanos(3), SECONDS.toNanos(3));

  /** Only on some seeds does C wake with nothing to say. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aMemberThatWasReplacedWhileItWasPausedLearnsOfNewBoards(long seed) {
    var fleet = SimulatedFleet.withSeed(seed, FleetLayout.of(6).withSeeds(3).with(HASTY));
    List<SimulatedBoard> busy =
        List.of(
            fleet.createBoard("north", A, C, E),
            fleet.createBoard("south", B, C, F),
            fleet.createBoard("west", C, D, E, F));

    // After a partition C already counts as unsteady, so its pause changes nothing in its status.
    fleet.isolate(C);
    fleet.runFor(ofSeconds(18));
    fleet.network().heal();
    fleet.runFor(ofMillis(1_400));
    fleet.pause(C);

    // These edits fill the links to C, so that no later status of the directory is sent to it.
    for (int edit = 0; edit < 25; edit++) {
      for (SimulatedBoard board : busy) {
        fleet.planner("crew").via(B).withAttempts(1).submit(board, annotate("none", 3_900));
      }
      fleet.runFor(ofMillis(3));
    }
    fleet.runFor(ofMillis(23_400));
    assertThat(fleet.directory().roster()).doesNotContain(C);
    fleet.resume(C);
    fleet.runFor(ofSeconds(15));

    SimulatedBoard made = fleet.createBoard("new", D, E, F);
    var edit = fleet.planner("ines").via(C).withAttempts(1).submit(made);
    fleet.runFor(ofSeconds(1));

    assertThat(edit.isConfirmed()).isTrue();
  }
}
