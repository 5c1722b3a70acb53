package tessera.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.world.EventQueue.MILLIS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/**
 * Tests a rolling restart under edits and moves. Each server is restarted as soon as the previous
 * one is ready.
 */
final class RollingRestartTest {
  private static final Duration LIMIT = ofMillis(250);
  private static final long NOTICE_NANOS = 300 * MILLIS;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("tessera.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noEditFailsOrWaitsLong(long seed) {
    var roll = new Roll(seed);

    roll.restartEach(server -> server.terminate(NOTICE_NANOS, () -> {}));

    assertThat(roll.edits).hasSizeGreaterThan(500).allMatch(Submission::isConfirmed);
    assertThat(roll.edits).allMatch(edit -> edit.answers().size() == 1);
    assertThat(roll.longestWait).isLessThan(LIMIT);
  }

  @Test
  void whichIsNotSoIfServersAreKilled() {
    var roll = new Roll(1);

    roll.restartEach(SimulatedServer::crash);

    assertThat(roll.longestWait).isGreaterThan(LIMIT);
  }

  /** Clients use any server that takes connections, the one that is leaving too. */
  private static final class Roll {
    private static final long GAP_NANOS = 10 * MILLIS;

    final List<Submission> edits = new ArrayList<>();
    Duration longestWait = Duration.ZERO;

    private final SimulatedFleet fleet;
    private final RandomGenerator random;
    private final List<SimulatedBoard> boards;
    private final List<ServerId> open;
    private boolean isOver;

    Roll(long seed) {
      fleet = SimulatedFleet.withSeed(seed, FleetLayout.of(5));
      random = fleet.world().newRandom();
      open = new ArrayList<>(fleet.serverIds());
      boards =
          List.of(
              fleet.createBoard("east", A, B, C),
              fleet.createBoard("north", B, C, D),
              fleet.createBoard("south", E, D, A),
              fleet.createBoard("west", C, A, B, D, E));
      fleet.runFor(ofSeconds(2));
    }

    void restartEach(Consumer<SimulatedServer> stop) {
      edit();
      for (SimulatedServer server : fleet.servers()) {
        // The gateway stops taking requests somewhat before its process may end.
        fleet.world().after(NOTICE_NANOS / 2, () -> open.remove(server.id()));
        stop.accept(server);
        fleet.runUntil(() -> !server.isUp() && !open.contains(server.id()));
        fleet.runFor(ofMillis(random.nextLong(100, 1_500)));
        server.start();
        fleet.runUntil(() -> server.isReady());
        open.add(server.id());
      }
      isOver = true;
      fleet.runUntil(() -> edits.stream().allMatch(Submission::isFinal));
      fleet.settle();
    }

    private void edit() {
      if (isOver) {
        return;
      }
      int first = random.nextInt(boards.size());
      SimulatedBoard.Part part = boards.get(first).part();
      var planner = fleet.planner("ines").via(open.get(random.nextInt(open.size())));
      long sentNanos = fleet.world().nanos();
      Submission edit =
          random.nextInt(5) > 0
              ? planner.submit(part)
              : planner.submit(part, boards.get((first + 1) % boards.size()).part());
      edits.add(edit.whenOver(unused -> note(Duration.ofNanos(fleet.world().nanos() - sentNanos))));
      fleet.world().after(random.nextLong(GAP_NANOS), this::edit);
    }

    private void note(Duration wait) {
      longestWait = wait.compareTo(longestWait) > 0 ? wait : longestWait;
    }
  }
}
