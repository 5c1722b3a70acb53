package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.world.RarePath.ROSTERS_CARRIED_ON;
import static tessera.sim.world.RarePath.ROSTERS_PROPOSED;
import static tessera.sim.world.RarePath.VIEWS_INSTALLED;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/**
 * G takes the place of D in one change of the roster. E gets the token from it, and coordinates.
 */
final class SwapTest extends HistoryScenario {
  @Test
  void aBoardOfThreeNeverHasARosterOfFour() {
    begin(THREE);

    assertThat(sizesDuringADrain()).containsExactly(3);
  }

  @Test
  void beforeAnUpgradeIsFinalizedItAddsAndThenRemoves() {
    fleet = SimulatedFleet.ofRelease(7, THREE);
    board = fleet.createBoard("north-quay", D, E, F);

    assertThat(sizesDuringADrain()).containsExactlyInAnyOrder(3, 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"D G", "E G", "F G", "E", "F"})
  void anyTwoMembersGoOnWhileTheNewcomerCopiesTheHistory(String failing) {
    beginWithALongHistory();
    moveSlowly(new Command.Drain(D));
    fleet.runFor(ofSeconds(3));
    assertThat(board.roster()).containsExactly(D, E, F);

    List.of(failing.split(" ", -1)).forEach(name -> fleet.crash(new ServerId(name)));

    assertThat(timeOf(() -> confirmVia(A))).isLessThan(ofSeconds(2));
    recover();
  }

  /** The swap takes a few milliseconds, and the failure falls on each of its steps. */
  @ParameterizedTest
  @ValueSource(strings = {"E", "F", "D", "G", "D G"})
  void noFailureOfOneZoneDuringTheSwapStopsTheBoard(String failing) {
    for (int micros = 0; micros < 6_000; micros += 500) {
      begin(THREE);
      drainD();
      fleet.runUntil(() -> board.hasView(D, E, F, G));
      runUntilNext(E, VIEWS_PROPOSED);
      fleet.runFor(Duration.ofNanos(1_000L * micros));

      List.of(failing.split(" ", -1)).forEach(name -> fleet.crash(new ServerId(name)));

      assertThat(timeOf(() -> confirmVia(A))).as("at %d us", micros).isLessThan(ofSeconds(2));
    }
  }

  @Test
  void aSwapIsCarriedOnThoughItsNewcomerWasNotFlushed() {
    begin(THREE);
    Submission edit = confirmVia(E);
    drainD();
    runUntilNext(E, ROSTERS_PROPOSED);

    // F alone logs the swap.
    network.cut(E, D);
    network.cut(E, G);
    network.partition(List.of(F), true, false);
    fleet.runFor(MOMENT);
    fleet.crash(E);
    network.heal();
    network.cut(F, G);
    fleet.runFor(ofSeconds(2)); // F leaves the view, from which G could still have been flushed.
    network.heal();

    confirmVia(F);
    assertThat(fleet.count(ROSTERS_CARRIED_ON)).isPositive();
    assertThat(board.roster()).containsExactlyInAnyOrder(E, F, G);
    assertThat(board.on(G).appliedEdits()).containsOnlyOnce(edit.id());
    recover();
  }

  /** The leaver has been given up, so the newcomer is no guest, and no view has proven its log. */
  @Test
  void soIsOneWhoseNewcomerHasNeverBeenInAView() {
    begin(THREE);
    Submission edit = confirmVia(E);
    fleet.pause(D);
    fleet.runFor(ofSeconds(20));
    ServerId coordinator = board.hasSequencer(E) ? E : F;
    ServerId witness = coordinator.equals(E) ? F : E;
    drainD();
    runUntilNext(coordinator, VIEWS_PROPOSED);
    network.cutOneWay(coordinator, G);
    network.cut(witness, G);
    runUntilNext(coordinator, ROSTERS_PROPOSED);
    assertThat(count(G, VIEWS_INSTALLED)).isZero();

    // The witness alone logs the swap.
    network.partition(List.of(witness), true, false);
    fleet.runFor(MOMENT);
    fleet.crash(coordinator);
    network.heal();
    network.cut(witness, G);
    fleet.resume(D);
    fleet.runFor(ofSeconds(4)); // The witness leaves the view, from which G could be flushed.
    network.heal();

    confirmVia(witness);
    assertThat(fleet.count(ROSTERS_CARRIED_ON)).isPositive();
    assertThat(board.on(G).appliedEdits()).containsOnlyOnce(edit.id());
    recover();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMajorityOfTheOldRosterAloneCannotGoOnFromASwap(boolean meetsAnEmptyNewcomer) {
    begin(THREE);
    drainD();
    fleet.runUntil(() -> board.hasView(D, E, F, G));
    network.cut(E, F);
    network.cut(G, F);
    network.cut(D, F);
    runUntilNext(E, ROSTERS_PROPOSED);
    runUntilNext(E, VIEWS_INSTALLED);

    // D has logged the swap, and never hears that it is installed. F knows nothing of it.
    network.partition(List.of(E, G));
    network.repair(F, D);
    Submission edit = confirmVia(E);
    if (meetsAnEmptyNewcomer) {
      fleet.wipe(G);
      network.heal();
      network.partition(List.of(E));
      fleet.restart(G);
    }
    fleet.runFor(AGES);

    assertThat(board.on(D).replica().group().roster().servers()).contains(D);
    assertThat(answerTo(attemptVia(F))).isInstanceOf(Answer.Refused.class);
    recover();
    assertThat(board.on(F).appliedEdits()).containsOnlyOnce(edit.id());
  }

  private Set<Integer> sizesDuringADrain() {
    var sizes = new HashSet<Integer>();
    drainD();
    fleet.runUntil(
        () -> {
          sizes.add(board.roster().size());
          return !board.roster().contains(D);
        });
    return sizes;
  }

  private void drainD() {
    SimulatedServer spare = fleet.addServer();
    fleet.runUntil(spare::isReady);
    fleet.order(new Command.Drain(D), A, 1);
  }
}
