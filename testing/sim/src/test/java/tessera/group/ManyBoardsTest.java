package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.sim.fleet.SimulatedBoard;

/** Tests the failure of a server that is the sequencer of hundreds of boards. */
final class ManyBoardsTest extends GroupScenario {
  private static final int BOARDS = 400;

  @BeforeEach
  void giveThemAllToOneServer() {
    begin(THREE);
    IntStream.range(1, BOARDS).forEach(number -> board = fleet.createBoard("b" + number, D, E, F));
    fleet.runFor(ofSeconds(2));
  }

  @Test
  void oneThatSomebodyWaitsForGoesFirstAndTheIdleOnesFollowWithinASecond() {
    fleet.crash(D);
    var edit = submitVia(F);

    var waited = timeOf(() -> fleet.runUntil(edit::isConfirmed));
    assertThat(waited).isLessThan(ofMillis(450));
    assertThat(boardsThat(each -> each.hasView(E, F))).isLessThan(BOARDS / 4);

    fleet.runFor(ofSeconds(1).minus(waited));
    assertThat(boardsThat(each -> each.hasView(E, F))).isEqualTo(BOARDS);
  }

  @Test
  void theirViewChangesShareDatagrams() {
    long calm = datagramsWithin(() -> fleet.runFor(ofSeconds(1)));

    fleet.crash(D);
    long failing = datagramsWithin(() -> fleet.runFor(ofSeconds(1)));

    assertThat(boardsThat(each -> each.hasView(E, F))).isEqualTo(BOARDS);
    assertThat(failing - calm).isLessThan(BOARDS / 2);
  }

  @Test
  void itIsSlowWhileItReturnsAndGetsItsTokensBackAFewAtATime() {
    fleet.wipe(D);
    fleet.runFor(ofSeconds(1));
    fleet.restart(D);
    fleet.runUntil(() -> fleet.server(D).metric("slow") == 1);

    fleet.runUntil(() -> boardsThat(each -> each.hasSequencer(D)) > 0);
    assertThat(boardsThat(each -> each.hasView(D, E, F))).isEqualTo(BOARDS);
    fleet.runFor(ofSeconds(1));
    assertThat(boardsThat(each -> each.hasSequencer(D))).isLessThan(BOARDS / 4);

    fleet.runFor(ofSeconds(10));
    assertThat(boardsThat(each -> each.hasSequencer(D))).isEqualTo(BOARDS);
  }

  private long boardsThat(Predicate<SimulatedBoard> test) {
    return fleet.boards().stream().filter(test).count();
  }

  private long datagramsWithin(Runnable steps) {
    long before = datagramsOfSurvivors();
    steps.run();
    return datagramsOfSurvivors() - before;
  }

  private long datagramsOfSurvivors() {
    return fleet.server(E).metric("datagrams_sent_total")
        + fleet.server(F).metric("datagrams_sent_total");
  }
}
