package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.group.api.Group.Status;
import tessera.sim.fleet.SimulatedBoard;

/** A server that leads many boards fails, and the idle ones put off their view changes. */
final class DozingBoardsTest extends GroupScenario {
  @BeforeEach
  void createBoards() {
    begin(THREE);
    for (int i = 0; i < 600; i++) {
      fleet.createBoard("quay-" + i, D, E, F);
    }
    for (SimulatedBoard each : fleet.boards()) {
      fleet.runUntil(fleet.planner("omar").via(D).submit(each)::isConfirmed);
    }
    fleet.runFor(ofMillis(1_500));
  }

  @Test
  void aShortPauseChangesOnlyTheViewOfABoardThatIsUsed() {
    fleet.pause(D);
    fleet.runFor(ofSeconds(1));

    assertThat(timeOf(() -> confirmVia(F))).isLessThan(LAZY_MOMENT);

    fleet.runFor(ofSeconds(2));
    fleet.resume(D);
    fleet.runFor(AGES);
    assertThat(count(VIEWS_PROPOSED)).as("one to leave, and one to return").isEqualTo(2);
  }

  @Test
  void idleBoardsReplaceADeadSequencerUnaskedAfterSomeSeconds() {
    fleet.crash(D);

    fleet.runFor(AGES);

    assertThat(fleet.boards()).allMatch(each -> each.hasView(E, F));
  }

  @Test
  void aWatchedBoardDoesNotDoze() {
    fleet.planner("watcher").via(F).watch(board);
    fleet.runFor(MOMENT);

    fleet.crash(D);

    assertThat(timeOf(() -> fleet.runUntil(() -> board.hasView(E, F)))).isLessThan(ofSeconds(1));
  }

  @Test
  void aSecondFailureEndsTheDoze() {
    fleet.crash(D);
    fleet.runFor(ofMillis(500));

    network.partition(List.of(F));
    fleet.runFor(ofSeconds(1));

    assertThat(fleet.boards())
        .allMatch(each -> each.on(F).replica().group().status() == Status.STALLED);
  }
}
