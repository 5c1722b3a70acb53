package tessera.board;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Submission;

/**
 * Tests moves under partial connectivity: every server runs and every board has a working majority,
 * but some pairs of servers cannot talk. East decides the moves, and west votes. The client stays
 * with one server, since none of its answers says that another would do better.
 */
final class BrokenLinkTest extends MoveScenario {
  @Test
  void theCoordinatorCannotReachTheVotersSequencer() {
    inEachDirection(cut -> cut.accept(D, G), D);
  }

  @Test
  void theCoordinatorReachesNoMemberOfTheVoter() {
    inEachDirection(cut -> List.of(G, H, I).forEach(member -> cut.accept(D, member)), D);
  }

  @Test
  void theSameHoldsForAClientOfAServerThatHasNeitherBoard() {
    inEachDirection(cut -> List.of(G, H, I).forEach(member -> cut.accept(D, member)), A);
  }

  @Test
  void theCoordinatorReachesOnlyAMemberThatHasLostItsSequencer() {
    inEachDirection(
        cut -> {
          cut.accept(D, G);
          cut.accept(D, H);
          cut.accept(G, I);
        },
        D);
  }

  @Test
  void twoMembersOfTheDeciderCannotTalk() {
    inEachDirection(cut -> cut.accept(D, E), E);
  }

  @Test
  void theCoordinatorReachesOnlyOneKeeper() {
    inEachDirection(cut -> List.of(A, B).forEach(keeper -> cut.accept(D, keeper)), D);
    inEachDirection(cut -> List.of(B, C).forEach(keeper -> cut.accept(D, keeper)), D);
  }

  /** The turn of F, which is dead, falls to E again. It must still come round to D. */
  @Test
  void aDeadMemberDoesNotKeepTheTurnFromTheOnlyOneThatReachesTheVoter() {
    begin();
    fleet.crash(F);
    west.roster().forEach(member -> List.of(D, E).forEach(other -> network.cut(other, member)));
    fleet.runFor(AGES);
    assertThat(answerTo(onceVia(D).submit(east.part(), west.part())))
        .isInstanceOf(Answer.Rejected.class);

    west.roster().forEach(member -> network.repair(D, member));

    assertMoveIsSoonConfirmed(D);
    fleet.restart(F);
    recover();
  }

  private void inEachDirection(Consumer<BiConsumer<ServerId, ServerId>> links, ServerId via) {
    List<BiConsumer<ServerId, ServerId>> cuts =
        List.of(
            (one, other) -> network.cut(one, other),
            (one, other) -> network.cutOneWay(one, other),
            (one, other) -> network.cutOneWay(other, one));
    for (BiConsumer<ServerId, ServerId> cut : cuts) {
      begin(FleetLayout.of(9).with(FleetSettings.DEFAULT.withKeepers(3)));
      links.accept(cut);
      fleet.runFor(AGES);
      assertMoveIsSoonConfirmed(via);
      recover();
    }
  }

  private void assertMoveIsSoonConfirmed(ServerId via) {
    long limitNanos = fleet.world().nanos() + ofSeconds(2).toNanos();
    Submission move;
    do {
      fleet.runFor(ofMillis(100));
      move = onceVia(via).submit(east.part(), west.part());
      fleet.runUntil(move::isAnswered);
      assertThat(fleet.world().nanos()).as("the time of %s", move.answers()).isLessThan(limitNanos);
    } while (!move.isConfirmed());
  }
}
