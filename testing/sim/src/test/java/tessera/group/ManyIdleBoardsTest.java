package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.group.api.Group.Status;
import tessera.sim.fleet.SimulatedBoard;

/** Three servers hold many idle boards. */
final class ManyIdleBoardsTest extends GroupScenario {
  private static final int BOARDS = 500;

  private final List<SimulatedBoard> idle = new ArrayList<>();

  /** At one burst in 200 ms, the rejoining alone would take 600 ms. */
  @Test
  void aRestartedServerRejoinsAsFastAsItsPeersCanAdmitIt() {
    fleet.crash(F);
    fleet.restart(F);

    fleet.runFor(ofMillis(500));

    assertThat(countOn(F, Status.MEMBER)).isEqualTo(BOARDS);
  }

  /** A server with many boards can take this long to restart. */
  @Test
  void aSilentServerLeavesOnlyAFewViewsInTheFirstSecondAfterItIsGivenUp() {
    fleet.crash(F);

    fleet.runFor(ofSeconds(16));

    assertThat(idle)
        .filteredOn(it -> it.on(D).replica().group().view().members().size() == 2)
        .hasSizeBetween(1, BOARDS / 10);
  }

  @Test
  void afterALossOfPowerABoardThatIsAskedForComesBackFirst() {
    board.roster().forEach(fleet::crash);
    board.roster().forEach(fleet::restart);

    SimulatedBoard last = idle.get(BOARDS - 1);
    fleet.runUntil(() -> last.isOn(D));
    // Two steps fill a turn's slice. Steps that took no time would leave no queue to overtake.
    board.roster().forEach(it -> fleet.server(it).setDeliveryNanos(ofMillis(2).toNanos()));
    fleet.planner("ines").via(D).submit(last);
    for (int rounds = 0; last.on(D).replica().group().status() != Status.MEMBER; rounds++) {
      assertThat(rounds).isLessThan(100);
      runSlowly(D, E, F);
    }

    assertThat(countOn(D, Status.MEMBER)).isLessThan(BOARDS / 4);
    recover();
  }

  @Test
  void idleBoardsThatQueueForAFailoverAreNotCalledStalled() {
    fleet.server(E).setDeliveryNanos(ofMillis(2).toNanos()); // Two steps fill a turn's slice.
    fleet.crash(D);

    int rounds = 0;
    for (; countOn(F, Status.MEMBER) < BOARDS || rounds < 50; rounds++) {
      assertThat(rounds).isLessThan(2_000);
      assertThat(countOn(F, Status.STALLED)).as("after %d rounds", rounds).isZero();
      runSlowly(E);
    }

    assertThat(rounds).as("rounds, which must outlast the stall's timeout").isGreaterThan(150);
  }

  @Test
  void aMinorityCallsAllItsBoardsStalledWithinTwoSeconds() {
    fleet.crash(D);
    fleet.runFor(ofMillis(250));
    fleet.crash(E);

    fleet.runFor(ofSeconds(2));

    assertThat(countOn(F, Status.STALLED)).isEqualTo(BOARDS);
  }

  @BeforeEach
  void createBoards() {
    begin(THREE);
    for (int i = 0; i < BOARDS; i++) {
      idle.add(fleet.createBoard("quay-" + i, D, E, F));
    }
    fleet.runFor(ofMillis(1_500));
  }

  /** Gives the servers a moment in 12 ms, as if their turns were that long. */
  private void runSlowly(ServerId... servers) {
    List.of(servers).forEach(fleet::pause);
    fleet.runFor(ofMillis(12));
    List.of(servers).forEach(fleet::resume);
    fleet.runFor(Duration.ofNanos(1_000));
  }

  private long countOn(ServerId server, Status status) {
    return idle.stream().filter(it -> it.on(server).replica().group().status() == status).count();
  }
}
