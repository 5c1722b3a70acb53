package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** Tests a follower whose sequencer drops an entry from memory without ever sending it there. */
final class UnsentEntryTest extends GroupScenario {
  /** More boards than the small settings step in one turn, so that reports overtake steps. */
  private static final int BOARDS = 16;

  /**
   * The sequencer must suspect the follower between ordering an edit and delivering it, so a first
   * run measures when it does. The seed decides whether E is the follower that is not asked.
   */
  @Test
  void aFollowerThatIsToldOnlyThatTheLastEditIsSafeFetchesIt() {
    for (long seed = 1; seed <= 16; seed++) {
      pauseAWatchedFollowerOfABusySequencer(seed);
      Duration untilSuspected = timeOf(this::awaitSuspicion);

      pauseAWatchedFollowerOfABusySequencer(seed);
      fleet.runFor(untilSuspected.minus(ofNanos(400_000)));
      for (SimulatedBoard each : fleet.boards()) {
        fleet.planner("on " + each.name()).via(D).withAttempts(1).submit(each);
      }
      fleet.runFor(MOMENT);
      fleet.resume(E);
      fleet.runFor(ofSeconds(1));

      fleet.boards().forEach(SimulatedBoard::deliverDeferred);
      assertThat(fleet.boards()).as("seed %d", seed).allMatch(SimulatedBoard::isCaughtUp);
    }
  }

  private void pauseAWatchedFollowerOfABusySequencer(long seed) {
    fleet = SimulatedFleet.withSeed(seed, THREE.withSmallSettings());
    for (int i = 0; i < BOARDS; i++) {
      fleet.createBoard("b" + i, D, E, F);
    }
    fleet.runFor(ofMillis(1_500));
    for (SimulatedBoard each : fleet.boards()) {
      fleet.planner("w").via(E).watch(each, OptionalLong.empty(), true);
    }
    for (int round = 0; round < 2; round++) {
      for (SimulatedBoard each : fleet.boards()) {
        fleet.runUntil(fleet.planner("o").via(D).submit(each)::isConfirmed);
      }
    }
    fleet.runFor(LAZY_MOMENT);
    fleet.pause(E);
  }

  private void awaitSuspicion() {
    long before = fleet.server(D).metric("suspicions_total");
    fleet.runUntil(() -> fleet.server(D).metric("suspicions_total") > before);
  }
}
