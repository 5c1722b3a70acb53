package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Tests that a stand-in is in the way of neither its absentee nor the edits of other boards. */
class StandInLimitsTest extends FleetScenario {
  private static final Duration HALF_A_MINUTE = Duration.ofSeconds(30);

  @Test
  @ExpectedToFail(
      value = "while replacement is paused, no member that is down is swapped",
      withExceptions = Violation.class)
  void anAbsenteeTakesItsPlaceBackFromAStoppedStandIn() {
    fleet = SimulatedFleet.withSeed(1, FleetLayout.of(6).with(FleetSettings.DEFAULT));
    fleet.foundCluster();
    SimulatedBoard board = makeBoards(1).get(0);
    fleet.runFor(HALF_A_MINUTE);
    List<ServerId> home = board.roster();
    ServerId absentee = home.stream().filter(it -> !it.equals(A)).findFirst().orElseThrow();
    fleet.crash(absentee);
    awaitRoster(board, 3, absentee);
    fleet.runFor(HALF_A_MINUTE);
    ServerId standIn =
        board.roster().stream().filter(it -> !home.contains(it)).findFirst().orElseThrow();
    order(new Command.PauseReplacement(true), A);
    fleet.server(standIn).terminate(Duration.ofSeconds(10).toNanos(), () -> {});
    await(() -> !fleet.server(standIn).isUp());
    fleet.runFor(Duration.ofSeconds(20));

    fleet.restart(absentee);
    fleet.runFor(Duration.ofMinutes(1));

    Violation.require(
        board.roster().contains(absentee) && fleet.server(absentee).isReady(),
        "an absentee gets its place back",
        "%s is back, and the roster is %s",
        absentee,
        board.roster());
  }

  @Test
  @ExpectedToFail(
      value = "stand-ins may take all the memory that a server has for boards",
      withExceptions = Violation.class)
  void boardsMayStillGrowAfterTheLossOfAZone() {
    fleet = SimulatedFleet.withSeed(1, FleetLayout.of(6).with(FleetSettings.DEFAULT));
    fleet.servers().forEach(server -> server.setHeap(16 << 20));
    fleet.restart(A, B, C, D, E, F);
    fleet.foundCluster();
    List<SimulatedBoard> boards = makeBoards(24);
    int calls = 0;
    while (fullestShare() < 0.7) {
      assertThat(bookOnEach(boards, calls++)).allMatch(Submission::isConfirmed);
      fleet.runFor(Duration.ofSeconds(3));
    }
    fleet.runFor(HALF_A_MINUTE);
    fleet.crash(C, F);
    fleet.runFor(Duration.ofMinutes(1));

    for (int more = calls + calls / 10; calls < more; calls++) {
      for (Submission booking : bookOnEach(boards, calls)) {
        Violation.require(
            booking.isConfirmed(), "the loss of a zone stops no board", "%s", booking.lastAnswer());
      }
    }
  }

  private double fullestShare() {
    return fleet.servers().stream()
        .mapToDouble(
            it -> (double) it.metric("board_state_bytes") / it.metric("board_state_limit_bytes"))
        .max()
        .orElseThrow();
  }

  private List<Submission> bookOnEach(List<SimulatedBoard> boards, int call) {
    String[] ops = {Ops.book("c" + call, "B1", call, call + 1), Ops.annotate("c" + call, 4_000)};
    SimulatedClient ines = fleet.planner("ines").via(A).withAttempts(1);
    List<Submission> sent = boards.stream().map(board -> ines.submit(board, ops)).toList();
    fleet.runUntil(() -> sent.stream().allMatch(Submission::isAnswered));
    return sent;
  }
}
