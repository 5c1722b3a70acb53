package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Command;
import tessera.api.Report;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/**
 * Tests losses of a decider whose voter is told of a commit before its ratification. East decides,
 * and F survives.
 */
@SuppressWarnings("NullAway.Init")
class EarlyCommitTest extends FleetScenario {
  private static final Duration NOTICED = Duration.ofSeconds(3);

  private SimulatedBoard east;
  private SimulatedBoard west;

  @Test
  void aDecisionThatItsVoterHasAppliedOutlivesALossThatIsAcceptedLongAfterwards() {
    Submission move = loseTheRatification();
    fleet.runFor(Duration.ofMinutes(11));
    confirm(west, G);
    assertThat(west.appliedEdits()).contains(move.id());
    assertThat(east.appliedEdits()).doesNotContain(move.id());

    acceptEastsLoss();

    assertThat(east.appliedEdits()).containsOnlyOnce(move.id());
    move.resendVia(F);
    fleet.runUntil(move::isConfirmed);
  }

  @Test
  void theSurvivorIsInDoubtUntilItsVoterAnswers() {
    Submission move = loseTheRatification();
    fleet.network().partition(west.roster());
    acceptEastsLoss();

    assertThat(east.on(F).replica().holds()).containsExactly(move.id());
    assertThat(status(A).troubles())
        .filteredOn(trouble -> trouble.problem().equals("in_doubt"))
        .extracting(Report.Trouble::board)
        .containsExactly("east");

    fleet.network().heal();
    await(() -> east.appliedEdits().contains(move.id()));
  }

  @Test
  void theSurvivorDropsItsDecisionIfItsVoterIsWrittenOff() {
    Submission move = loseTheRatification();
    fleet.wipe(G, H, I);
    fleet.runFor(NOTICED);
    acceptEastsLoss();

    order(new Command.AcceptLoss(List.of(G, H, I), "west", true), A);

    await(() -> east.on(F).replica().holds().isEmpty());
    assertThat(east.appliedEdits()).doesNotContain(move.id());
  }

  /** The moves are in every stage when the survivor is cut off. */
  @Test
  void noMoveIsHalvedIfTheSurvivorHasItsDecision() {
    int aheadOnWest = 0;
    for (int moves = 20; moves <= 100; moves += 5) {
      makeBoards();
      fleet.network().cut(D, E);
      submitMoves(moves);
      loseAllButF();
      aheadOnWest += west.appliedEdits().size() - east.appliedEdits().size();

      order(new Command.AcceptLoss(List.of(D, E), "east", true), A);
      fleet.runFor(NOTICED.multipliedBy(3));

      assertThat(east.appliedEdits()).isEqualTo(west.appliedEdits());
      assertThat(west.on(G).replica().holds()).isEmpty();
      assertThat(east.on(F).replica().holds()).isEmpty();
    }
    assertThat(aheadOnWest).isPositive();
  }

  @Test
  void whileAMemberOfTheDeciderIsAwayTheVoterIsToldOnlyAfterTheRatification() {
    makeBoards();
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    Submission move = runUntilDecided();
    fleet.crash(E);
    fleet.runFor(NOTICED);

    assertThat(west.appliedEdits()).doesNotContain(move.id());
  }

  private Submission loseTheRatification() {
    makeBoards();
    fleet.network().cut(D, E); // So F has every decision that is safe.
    Submission move = runUntilDecided();
    loseAllButF();
    return move;
  }

  private void loseAllButF() {
    fleet.network().cut(D, F);
    fleet.runFor(Duration.ofMillis(50));
    fleet.wipe(D, E);
    fleet.network().heal();
    fleet.runFor(NOTICED);
  }

  private Submission runUntilDecided() {
    Submission move = fleet.planner("omar").via(D).withAttempts(1).submit(east.part(), west.part());
    fleet.runUntil(() -> east.on(D).replica().holds().contains(move.id()));
    return move;
  }

  private void submitMoves(int count) {
    for (int i = 0; i < count; i++) {
      fleet.planner("omar").via(D).withAttempts(1).submit(east.part(), west.part());
      fleet.runFor(Duration.of(250, ChronoUnit.MICROS));
    }
  }

  private void makeBoards() {
    begin(1, 9);
    east = fleet.createBoard("east", D, E, F);
    west = fleet.createBoard("west", G, H, I);
    fleet.runUntil(fleet.planner("ines").submit(east.part(), west.part())::isConfirmed);
    fleet.runFor(NOTICED);
  }

  private void acceptEastsLoss() {
    order(new Command.AcceptLoss(List.of(D, E), "east", true), A);
    confirm(east, F);
    fleet.runFor(NOTICED);
  }
}
