package tessera.group;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.RarePath;

/**
 * Tests that ordering tokens move to balance load. With small settings, six edits a second make a
 * board busy.
 */
final class BalancingTest {
  private final SimulatedFleet fleet =
      SimulatedFleet.withSeed(1, FleetLayout.of(3).withSmallSettings());

  @Test
  void busyBoardsSpreadOutComeToRestAndGoHomeWhenTheyFallQuiet() {
    List<SimulatedBoard> boards = boardsAtHomeOnA(3);
    // Creating the boards can make the directory busy enough for its own token to go and return.
    long passesOfTheDirectory = fleet.count(RarePath.TOKENS_PASSED);
    assertThat(passesOfTheDirectory).isIn(0L, 2L);
    assertThat(fleet.directory().sequencer()).contains(A);

    editFor(Duration.ofSeconds(4), boards);
    assertThat(sequencersOf(boards)).containsExactlyInAnyOrder(A, B, C);

    editFor(Duration.ofSeconds(10), boards);
    assertThat(fleet.count(RarePath.TOKENS_PASSED)).isEqualTo(passesOfTheDirectory + 2);

    fleet.runFor(Duration.ofSeconds(7));
    assertThat(sequencersOf(boards)).containsOnly(A);
    assertThat(fleet.count(RarePath.VIEWS_PROPOSED)).isOne(); // The directory's founding.
  }

  @Test
  void aBoardThatOutweighsAllOthersIsLeftAlone() {
    List<SimulatedBoard> boards = boardsAtHomeOnA(3);
    var load = new ArrayList<>(boards);
    load.addAll(Collections.nCopies(9, boards.get(0)));

    editFor(Duration.ofSeconds(4), load);

    assertThat(sequencersOf(boards)).startsWith(A).containsOnlyOnce(A);
  }

  @Test
  void aBusyTokenGoesToNoServerThatHasJustFlapped() {
    List<SimulatedBoard> boards = boardsAtHomeOnA(3);
    fleet.restart(B);

    editFor(Duration.ofSeconds(5), boards);

    assertThat(sequencersOf(boards)).contains(C).doesNotContain(B);
  }

  /** C cannot reach B, so as a sequencer it would wait for the slow link on every edit. */
  @Test
  void aBusyTokenGoesToNoServerBehindASlowLink() {
    List<SimulatedBoard> boards = boardsAtHomeOnA(3);
    fleet.network().cutOneWay(C, B);
    fleet.network().delay(C, A, ofMillis(677).toNanos());
    fleet.runFor(Duration.ofSeconds(12)); // C becomes steady again.

    for (int second = 0; second < 6; second++) {
      editFor(Duration.ofSeconds(1), boards);
      assertThat(sequencersOf(boards)).doesNotContain(C);
    }
    assertThat(sequencersOf(boards)).contains(A, B);
  }

  private List<SimulatedBoard> boardsAtHomeOnA(int count) {
    List<SimulatedBoard> boards =
        IntStream.range(0, count).mapToObj(i -> fleet.createBoard("board-" + i, A, B, C)).toList();
    // A token that is passed stays for 1.5 s, so none moves unseen.
    for (int millis = 0; millis < 2_000; millis += 50) {
      fleet.runFor(ofMillis(50));
      assertThat(sequencersOf(boards)).containsOnly(A);
    }
    return boards;
  }

  private void editFor(Duration duration, List<SimulatedBoard> boards) {
    for (long millis = 0; millis < duration.toMillis(); millis += 50) {
      boards.forEach(board -> fleet.planner("ines").settling().submit(board));
      fleet.runFor(ofMillis(50));
    }
  }

  private static List<ServerId> sequencersOf(List<SimulatedBoard> boards) {
    return boards.stream().map(board -> board.sequencer().orElseThrow()).toList();
  }
}
