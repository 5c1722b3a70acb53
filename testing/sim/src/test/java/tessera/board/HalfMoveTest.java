package tessera.board;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.RarePath.DOUBTS;
import static tessera.sim.world.RarePath.FENCES_ABANDONED;
import static tessera.sim.world.RarePath.READS_BEHIND_HOLDS;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.sim.check.Tag;
import tessera.sim.fleet.Submission;

/**
 * Tests what readers and watchers see while a move is applied on one board but not yet on the
 * other.
 */
final class HalfMoveTest extends MoveScenario {
  @Test
  void aDefaultReadWaitsForTheHalfThatAnotherBoardHasShown() {
    var move = stopHalfWay();
    assertThat(hasShip(east)).isFalse();

    var read = onceVia(H).read(west);
    Event.Snapshot old = found(onceVia(H).readAtLeast(west, 0));
    fleet.runFor(MOMENT);
    assertThat(read.isAnswered()).isFalse();
    assertThat(old.pending())
        .extracting(held -> Tag.firstIn(held.opsJson()))
        .containsExactly(move.id());

    network.heal();
    assertThat(showsShip(found(read))).isTrue();
    assertThat(fleet.count(READS_BEHIND_HOLDS)).isOne();
    recover();
  }

  @Test
  void aReadOfBothBoardsWaitsUntilItCanShowTheShipOnce() {
    stopHalfWay();

    var read = onceVia(A).readCut(east, west);
    fleet.runFor(MOMENT);
    assertThat(read.isAnswered()).isFalse();

    network.heal();
    assertThat(((Answer.Cut) answerTo(read)).boards())
        .extracting(MoveScenario::showsShip)
        .containsExactly(false, true);
    recover();
  }

  @Test
  void aReadOfSeveralBoardsHasTheHalfThatABoardOutsideItHasShown() {
    begin();
    // East's clock runs ahead, so the move's timestamp will be later than any that the read gets.
    for (int read = 0; read < 5; read++) {
      answerTo(onceVia(D).readCut(east));
    }
    var move = moveShip(east, west);
    runUntilHeld(east, move);
    holdWires(east, west);
    runUntilApplied(east, move);
    assertThat(hasShip(east)).isFalse();

    var read = onceVia(A).readCut(north, west);
    fleet.runFor(MOMENT);
    network.heal();

    assertThat(((Answer.Cut) answerTo(read)).boards())
        .extracting(MoveScenario::showsShip)
        .containsExactly(false, true);
    recover();
  }

  @Test
  void aReaderThatGivesUpHoldsNoMoveUp() {
    begin();
    var read = onceVia(D).withTimeout(ofMillis(10));
    holdWires(west, east);
    assertThat(answerTo(read.readCut(east, west))).isInstanceOf(Answer.Refused.class);
    network.heal();

    var move = moveShip(east, west);
    fleet.runFor(MOMENT);

    assertThat(move.isConfirmed()).isTrue();
    recover();
    assertThat(fleet.count(FENCES_ABANDONED)).isZero();
  }

  @Test
  void aReaderThatDiesHoldsMovesUpOnlyForATime() {
    begin();
    west.roster().forEach(server -> network.hold(server, F));
    onceVia(F).readCut(east, west);
    fleet.runFor(MOMENT);
    fleet.crash(F);

    var move = moveShip(east, west);
    fleet.runFor(AGES);

    assertThat(move.isConfirmed()).isTrue();
    assertThat(fleet.count(FENCES_ABANDONED)).isPositive();
    assertThat(fleet.count(DOUBTS)).isZero();
    recover();
  }

  @Test
  void watchersSeeAHoldThatLingersAndItsEndAndTheMovesOtherBoard() {
    var move = stopHalfWay();
    var watch = fleet.planner("watcher").via(A).watch(west, OptionalLong.of(0), false);
    fleet.runUntil(() -> watch.pending().equals(List.of(move.id())));

    recover();

    assertThat(watch.isUpToDate()).isTrue();
    assertThat(watch.events())
        .filteredOn(Event.Edit.class::isInstance)
        .extracting(edit -> ((Event.Edit) edit).with())
        .startsWith(List.of("east"));
  }

  private Submission stopHalfWay() {
    begin();
    var move = moveShip(east, west);
    runUntilHeld(east, move);
    holdWires(east, west);
    runUntilApplied(east, move);
    return move;
  }
}
