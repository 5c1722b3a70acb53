package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.RarePath.TOKENS_PASSED;

import org.junit.jupiter.api.Test;

/** A follower returns from a partition. It is still in the view, and far behind. */
final class ReturningMemberTest extends GroupScenario {
  private static final int MISSED_EDITS = 800;

  @Test
  void aSequencerThatShedsItsWorkDoesNotPassItTheTokenBeforeItHasCaughtUp() {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));
    fleet.isolate(F);
    for (int edit = 0; edit < MISSED_EDITS; edit++) {
      confirmVia(D, annotate("aurora", 3_900));
    }
    fleet.runFor(ofSeconds(1));
    fleet.server(E).node(0).gracefulShutdown().begin();
    fleet.runFor(ofMillis(500));
    fleet.server(D).node(0).gracefulShutdown().begin();
    long passes = count(D, TOKENS_PASSED);

    network.heal();
    network.delay(D, F, 20 * MILLIS);
    network.delay(E, F, 20 * MILLIS);
    fleet.runUntil(() -> count(D, TOKENS_PASSED) > passes);

    assertThat(board.on(F).seq()).isGreaterThan(MISSED_EDITS / 2);
    assertThat(timeOf(() -> confirmVia(D))).isLessThan(ofMillis(500));
  }
}
