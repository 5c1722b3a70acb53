package tessera.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;
import static tessera.sim.world.RarePath.TOKENS_PASSED;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Three zones are 80 ms apart. A, D and G are in the same one. */
final class FarZonesTest {
  private static final long ROUND_TRIP_NANOS = ofMillis(80).toNanos();
  private static final int ZONES = 3;

  private final SimulatedFleet fleet = SimulatedFleet.withSeed(7, FleetLayout.of(9));

  FarZonesTest() {
    List<ServerId> servers = fleet.serverIds();
    for (int from = 0; from < servers.size(); from++) {
      for (int to = 0; to < servers.size(); to++) {
        if (from % ZONES != to % ZONES) {
          fleet.network().delay(servers.get(from), servers.get(to), ROUND_TRIP_NANOS / 2);
        }
      }
    }
  }

  @Test
  void anEditThroughAServerThatIsNoMemberTakesOneRoundTrip() {
    SimulatedBoard north = fleet.createBoard("north", E, F, D);

    assertThat(roundTripsOnceWarm(() -> editVia(A, north))).isLessThan(1.2);
  }

  /** The server first makes sure that the member has a majority. */
  @Test
  void afterAPauseItTakesTwo() {
    SimulatedBoard north = fleet.createBoard("north", E, F, D);
    roundTripsOnceWarm(() -> editVia(A, north));

    fleet.runFor(ofSeconds(3));

    assertThat(roundTripsOf(() -> editVia(A, north))).isLessThan(2.2);
  }

  @Test
  void aMoveBetweenBoardsOnDifferentServersTakesThree() {
    SimulatedBoard north = fleet.createBoard("north", E, F, D);
    SimulatedBoard south = fleet.createBoard("south", H, I, G);

    assertThat(
            roundTripsOnceWarm(
                () -> fleet.planner("ines").via(A).submit(north.part(), south.part())))
        .isLessThan(3.3);
  }

  @Test
  void theTokenStaysWithItsEditorsUntilTheyStop() {
    SimulatedBoard north = fleet.createBoard("north", E, D, G);
    editEachSecond(north, 10, D, G);
    long passes = fleet.count(TOKENS_PASSED);

    editEachSecond(north, 40, D, G);

    assertThat(roundTripsOf(() -> editVia(D, north))).isLessThan(0.2);
    assertThat(fleet.count(TOKENS_PASSED)).isEqualTo(passes);
    fleet.runFor(ofSeconds(61));
    assertThat(north.on(E).replica().group().isSequencer()).isTrue();
  }

  @Test
  void editorsInTwoOtherZonesMoveTheTokenOnlyOnce() {
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    fleet.runFor(ofSeconds(2));
    long passes = fleet.count(TOKENS_PASSED);

    editEachSecond(north, 50, E, F);

    assertThat(fleet.count(TOKENS_PASSED)).isEqualTo(passes + 1);
  }

  private void editEachSecond(SimulatedBoard board, int seconds, ServerId... servers) {
    for (int second = 0; second < seconds; second++) {
      editVia(servers[second % servers.length], board);
      fleet.runFor(ofSeconds(1));
    }
  }

  private Submission editVia(ServerId server, SimulatedBoard board) {
    return fleet.planner("ines").via(server).submit(board);
  }

  private double roundTripsOnceWarm(Supplier<Submission> edit) {
    fleet.runFor(ofSeconds(2));
    for (int i = 0; i < 4; i++) {
      roundTripsOf(edit);
    }
    return roundTripsOf(edit);
  }

  private double roundTripsOf(Supplier<Submission> edit) {
    long startNanos = fleet.world().nanos();
    fleet.runUntil(edit.get()::isConfirmed);
    return (double) (fleet.world().nanos() - startNanos) / ROUND_TRIP_NANOS;
  }
}
