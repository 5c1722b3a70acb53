package tessera.board;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.sim.fleet.SimulatedBoard;

/** Tests the receipts and releases that follow a committed move. */
final class LazyStepsTest extends MoveScenario {
  private static final String OPEN = "multi_board_open";
  private static final String REMINDERS = "votes_repeated_total";

  @Test
  void eachOfManyMovesTakesTwoEntriesOnEachBoard() {
    begin();
    long onEast = east.on(D).replica().position();
    long onWest = west.on(G).replica().position();

    for (int i = 0; i < 100; i++) {
      confirm(east.part(), west.part());
      fleet.runFor(MOMENT);
    }
    fleet.runFor(AGES);

    assertThat(east.on(D).replica().position() - onEast).isBetween(200L, 210L);
    assertThat(west.on(G).replica().position() - onWest).isBetween(200L, 210L);
    assertThat(sumOf(OPEN)).isZero();
    assertThat(sumOf(REMINDERS)).isZero();
  }

  /** The coordinator's server follows south, and sends none of its edits. */
  @Test
  void aReleaseSharesTheEntryOfASingleEditAtTheVotersSequencer() {
    begin();
    SimulatedBoard south = fleet.createBoard("south", G, H, D);
    answerTo(onceVia(D).submit(east.part(), south.part()));
    fleet.runFor(ofMillis(1_500));
    long before = south.on(G).replica().position();

    answerTo(onceVia(G).submit(south.part()));
    fleet.runFor(AGES);

    assertThat(south.on(G).replica().position()).isEqualTo(before + 1);
    assertThat(sumOf(OPEN)).isZero();
  }

  @Test
  void aReceiptThatIsLostWithItsCoordinatorIsReplacedByAReminder() {
    begin();
    answerTo(onceVia(D).submit(east.part(), west.part()));
    assertThat(sumOf(OPEN)).isPositive();

    fleet.restart(D);
    fleet.runFor(ofSeconds(9));

    assertThat(sumOf(REMINDERS)).isPositive();
    assertThat(sumOf(OPEN)).isZero();
  }

  private long sumOf(String metric) {
    return Stream.of(D, G).mapToLong(server -> fleet.server(server).metric(metric)).sum();
  }
}
