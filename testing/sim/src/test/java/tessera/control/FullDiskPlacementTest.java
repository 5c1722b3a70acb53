package tessera.control;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;

/** A server with a full disk is up and lightly loaded, but can take no replica. */
final class FullDiskPlacementTest extends FleetScenario {
  @Test
  void boardsAreMadeOnTheServersThatHaveRoom() {
    begin(1, 5, D, E);
    startFull(D, E);

    for (SimulatedBoard board : makeBoards(4)) {
      assertThat(board.roster()).containsExactlyInAnyOrder(A, B, C);
    }
  }

  /** F is in C's zone, and is therefore the first choice. */
  @Test
  void aDeadServersReplicasAreRebuiltOnAServerThatHasRoom() {
    begin(2, 6, D, E, F);
    List<SimulatedBoard> boards = makeBoards(4);
    fleet.crash(C);
    fleet.restart(D);
    startFull(F);

    await(() -> boards.stream().allMatch(board -> isOn(board, A, B, D)));
    await(() -> isOn(fleet.directory(), A, B, D));
  }

  @Test
  void aServerThatHasRoomAgainIsUsedAgain() {
    begin(3, 4, D);
    startFull(D);
    List<SimulatedBoard> boards = makeBoards(8);
    fleet.runFor(CALM.multipliedBy(2));
    assertThat(replicasOn(D)).isZero();

    fleet.server(D).disk().setCapacity(Long.MAX_VALUE);

    await(() -> boards.stream().anyMatch(board -> board.roster().contains(D)));
  }

  /** Starts servers whose disks hold one segment less than the log keeps in reserve. */
  private void startFull(ServerId... servers) {
    for (ServerId server : servers) {
      long usualBytes = fleet.server(A).disk().usedBytes();
      fleet.server(server).disk().setCapacity(usualBytes - 1);
      fleet.restart(server);
    }
    fleet.runFor(ofSeconds(2));
    assertThat(servers).allMatch(server -> fleet.server(server).metric("log_disk_full") == 1);
  }

  private static boolean isOn(SimulatedBoard board, ServerId... servers) {
    return board.roster().size() == servers.length && board.roster().containsAll(List.of(servers));
  }
}
