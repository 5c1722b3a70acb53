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
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.SimulatedBoard;

/** Tests where the numbers of boards begin once the directory has been recovered. */
class NumbersAfterARecoveryTest extends FleetScenario {
  private static final Duration NOTICED = Duration.ofSeconds(3);
  private static final long ERA = 1L << 40;

  @Test
  void aNewBoardStartsBelowTheDirectorysErasAndEachAtTheSameOffset() {
    begin(1, 6);
    SimulatedBoard older = fleet.createBoard("south", D, E, F);
    recoverTheDirectory();

    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    long first = north.seq();
    confirm(north, D);
    long olderSeq = older.seq();
    confirm(older, D);

    assertThat(older.seq()).isEqualTo(olderSeq + 1).isLessThan(ERA);
    assertThat(first - 64 * ERA).isStrictlyBetween(0L, ERA / 2);
    var page = (Answer.Edits) ask(new Request.History("north", 0, 10), A);
    assertThat(page.events()).extracting(Event.Edit::seq).containsExactly(first + 1);

    fleet.runFor(NOTICED);
    fleet.wipe(E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), Command.ALL_BOARDS, true), A);

    assertThat(List.of(north.seq(), older.seq())).containsOnly(first + ERA);
  }

  @Test
  void aBoardThatStartsAboveZeroKeepsItsHistoryThroughANewDiskAndARestart() {
    begin(1, 6);
    recoverTheDirectory();
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    long first = north.seq();
    confirm(north, D);
    confirm(north, E);

    fleet.wipe(F);
    fleet.restart(F);
    await(() -> fleet.server(F).service().isReady());
    fleet.crash(D, E, F);
    fleet.restart(D, E, F);
    confirm(north, F);

    for (ServerId via : List.of(D, E, F)) {
      var page = (Answer.Edits) ask(new Request.History("north", 0, 10), via);
      assertThat(page.events()).extracting(Event.Edit::seq).startsWith(first + 1, first + 2);
    }
  }

  private void recoverTheDirectory() {
    fleet.wipe(B, C);
    fleet.restart(B, C); // The directory grows onto them again, and so outlives E and F.
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(B, C), DirectoryApp.NAME, true), A);
    fleet.settle();
  }
}
