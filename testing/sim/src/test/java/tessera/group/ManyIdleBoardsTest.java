package tessera.group;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import java.util.ArrayList;
import java.util.List;
import tessera.sim.fleet.FleetLayout;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.group.api.Group.Status;

/** Three servers hold many idle boards. A narrow link makes their view changes take seconds. */
final class ManyIdleBoardsTest extends GroupScenario {
  private static final int BOARDS = 500;
  private static final int NARROW_BYTES_PER_SECOND = 15_000;

  private final List<SimulatedBoard> idle = new ArrayList<>();

  /** At one burst in 200 ms, the rejoining alone would take 600 ms. */
  @Test
  void aRestartedServerRejoinsAsFastAsItsPeersCanAdmitIt() {
    createBoards(THREE);
    fleet.crash(F);
    fleet.restart(F);

    fleet.runFor(ofMillis(500));

    assertThat(countOn(F, Status.MEMBER)).isEqualTo(BOARDS);
  }

  @Test
  void afterALossOfPowerABoardThatIsAskedForComesBackFirst() {
    createBoards(THREE);
    board.roster().forEach(fleet::crash);
    board.roster().forEach(fleet::restart);

    SimulatedBoard last = idle.get(BOARDS - 1);
    fleet.runUntil(() -> last.isOn(D));
    fleet.planner("ines").via(D).submit(last);
    fleet.runUntil(() -> last.on(D).replica().group().status() == Status.MEMBER);

    assertThat(countOn(D, Status.MEMBER)).isLessThan(BOARDS / 4);
    recover();
  }

  @Test
  void idleBoardsThatQueueForAFailoverAreNotCalledStalled() {
    createBoards(THREE);
    network.narrow(E, NARROW_BYTES_PER_SECOND);
    fleet.crash(D);

    int rounds = 0;
    for (; countOn(F, Status.MEMBER) < BOARDS || rounds < 10; rounds++) {
      assertThat(countOn(F, Status.STALLED)).as("after %d rounds", rounds).isZero();
      fleet.runFor(ofMillis(100));
    }

    assertThat(rounds).as("rounds, which must outlast the stall's timeout").isGreaterThan(18);
  }

  @Test
  void aMinorityCallsAllItsBoardsStalledWithinTwoSeconds() {
    createBoards(THREE);
    fleet.crash(D);
    fleet.runFor(ofMillis(250));
    fleet.crash(E);

    fleet.runFor(ofMillis(2_000));

    assertThat(countOn(F, Status.STALLED)).isEqualTo(BOARDS);
  }

  private void createBoards(FleetLayout layout) {
    begin(layout);
    for (int i = 0; i < BOARDS; i++) {
      idle.add(fleet.createBoard("quay-" + i, D, E, F));
    }
    fleet.runFor(ofMillis(1_500));
  }

  private long countOn(ServerId server, Status status) {
    return idle.stream().filter(it -> it.on(server).replica().group().status() == status).count();
  }
}
