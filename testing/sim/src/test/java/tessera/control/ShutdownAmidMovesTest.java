package tessera.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.sim.WithoutFrontLogs;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.Submission;

/** Tests SIGTERM on a server that works on other servers' moves, when disks are slow. */
final class ShutdownAmidMovesTest extends FleetScenario {
  @Test
  void noMoveFailsWhenItsCoordinatorStops() {
    assertThatMovesOutlast(D, SECONDS.toNanos(1));
  }

  @Test
  void noMoveFailsWhenTheServerThatVotesOnItStops() {
    assertThatMovesOutlast(G, 0);
  }

  @Test
  @WithoutFrontLogs("It slows only the lanes' own disks")
  void noMoveIsAbortedBesideVerySlowDisks() {
    for (ServerId leaver : List.of(D, E, F, G, H, B)) {
      stopAmidMoves(leaver, 0, 600);
      requireThatNoMoveWasAborted();
    }
  }

  @Test
  void norIfTheirFrontLogsAreAsSlow() {
    for (ServerId leaver : List.of(D, G)) {
      stopAmidMoves(leaver, 0, () -> slowDownAllDisksOf(List.of(D, E, F, G, H, B)));
      requireThatNoMoveWasAborted();
    }
  }

  @Test
  @ExpectedToFail(value = "a voter goes only by its own disk", withExceptions = Violation.class)
  void norIfOnlyTheDecidersDisksAreSlow() {
    for (ServerId leaver : List.of(G, H, B, D, E, F)) {
      stopAmidMoves(leaver, 0, () -> slowDownAllDisksOf(List.of(D, E, F)));
      requireThatNoMoveWasAborted();
    }
  }

  private void slowDownAllDisksOf(List<ServerId> servers) {
    for (ServerId server : servers) {
      fleet.server(server).folder().disks().forEach(it -> it.slowDown(MILLISECONDS.toNanos(600)));
    }
  }

  private void requireThatNoMoveWasAborted() {
    List<Answer> aborted =
        edits.stream()
            .map(Submission::lastAnswer)
            .filter(it -> it instanceof Answer.Rejected no && no.reason().equals("aborted"))
            .toList();
    Violation.require(aborted.isEmpty(), "a clean stop fails no edit", "%s", aborted);
  }

  private void assertThatMovesOutlast(ServerId leaver, long noticeNanos) {
    stopAmidMoves(leaver, noticeNanos, 320);
    assertThat(edits).allMatch(Submission::isConfirmed);
  }

  private void stopAmidMoves(ServerId leaver, long noticeNanos, long syncMillis) {
    long nanos = MILLISECONDS.toNanos(syncMillis);
    stopAmidMoves(
        leaver, noticeNanos, () -> fleet.servers().forEach(it -> it.disk().slowDown(nanos)));
  }

  private void stopAmidMoves(ServerId leaver, long noticeNanos, Runnable slowDown) {
    begin(1, 9);
    SimulatedBoard east = fleet.createBoard("east", D, E, F);
    SimulatedBoard north = fleet.createBoard("north", G, H, B);
    fleet.runFor(CALM);
    slowDown.run();

    keepMoving(east, north, 40);
    fleet.server(leaver).terminate(noticeNanos, () -> {});
    keepMoving(east, north, 80);
    fleet.runUntil(() -> !fleet.server(leaver).isUp());
    fleet.runUntil(() -> edits.stream().allMatch(Submission::isAnswered));
  }

  private void keepMoving(SimulatedBoard from, SimulatedBoard to, int moves) {
    for (int left = moves; left > 0; left--) {
      SimulatedClient planner =
          fleet.planner("ines").via(A).withTimeout(Duration.ofSeconds(5)).withAttempts(1);
      edits.add(planner.submit(from.part(), to.part()));
      fleet.runFor(Duration.ofMillis(50));
    }
  }
}
