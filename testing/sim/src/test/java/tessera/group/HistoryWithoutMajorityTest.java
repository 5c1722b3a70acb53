package tessera.group;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotateWithNoise;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.RarePath.SNAPSHOTS_INSTALLED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.group.api.Group;
import tessera.sim.check.Violation;

/** A replica takes a snapshot from its only peer in reach, and the two are no majority. */
final class HistoryWithoutMajorityTest extends HistoryScenario {
  @Test
  void theHistoryOutlivesADonorThatWasInReachForLong() {
    giveASnapshotToG();

    requireThatGCopiesTheHistory(EDITS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHistoryIsCopiedThoughBothRestartAfterTheSnapshot(boolean isDonorLate) {
    giveASnapshotToG();
    long inSnapshot = board.on(G).seq();
    fleet.crash(D);
    fleet.runFor(ofSeconds(1));
    fleet.crash(G);
    fleet.restart(G);
    if (isDonorLate) {
      fleet.runFor(AGES);
      assertThat(fleet.server(G).metric("history_edits_lost_total")).isZero();
    }
    fleet.restart(D);

    requireThatGCopiesTheHistory(inSnapshot);
  }

  @Test
  void aDonorThatIsLostRightAfterTheSnapshotLeavesAGapThatIsReported() {
    giveASnapshotToG();
    long skipped = board.on(G).seq();

    loseAllWhoMadeTheEdits();

    assertThat(board.on(G).seq()).isGreaterThanOrEqualTo(skipped);
    assertThat(status().lostHistory()).containsExactly(new Report.Gap(board.name(), 1, skipped));
  }

  @Test
  void theDryRunOfTheLossWarnsOfThatGap() {
    giveASnapshotToG();
    fleet.crash(D);
    fleet.restart(H);
    fleet.runFor(ofSeconds(15));

    assertThat(ask(new Command.AcceptLoss(List.of(D, E, F), board.name(), false)))
        .asString()
        .contains("No survivor of " + board.name() + " has the whole history");
  }

  @Test
  void thatGapIsFilledFromTheKeptCopyOfAServerThatReturns() {
    giveASnapshotToG();
    long skipped = board.on(G).seq();
    loseAllWhoMadeTheEdits();

    fleet.restart(D);
    fleet.runFor(ofMinutes(3));

    assertThat(status().lostHistory()).allMatch(gap -> gap.firstSeq() == EDITS);
    assertThat(editsFromTheFirstUpTo(skipped)).isGreaterThanOrEqualTo(Math.min(skipped, EDITS - 1));
  }

  /** The sequencer has confirmed a follower's state at the very end of its log. */
  @Test
  @ExpectedToFail(
      value = "no record in the donor's log shows that its last edit was safe",
      withExceptions = AssertionError.class)
  void evenIfItEndsWithTheLastEditOfThatCopy() {
    begin(FIVE.withSmallSettings());
    fleet.crash(G, H);
    makeHistory();
    // After that rest no checkpoint is due, which would show that this edit was safe.
    long last = confirmVia(D).seq();
    fleet.runFor(ofSeconds(6));
    fleet.crash(D, F);
    fleet.restart(G);
    fleet.runUntil(() -> board.on(G).seq() == last);
    fleet.crash(E);
    loseAllWhoMadeTheEdits();

    fleet.restart(E);
    fleet.runFor(ofMinutes(3));

    assertThat(status().lostHistory()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "no surviving disk has the edits before the snapshot",
      withExceptions = AssertionError.class)
  void theHistoryOutlivesADonorThatIsLostRightAfterTheSnapshot() {
    giveASnapshotToG();

    loseAllWhoMadeTheEdits();

    assertThat(status().lostHistory()).isEmpty();
  }

  @Test
  void aKeptCopyLendsNoEditThatNeverBecameSafe() {
    begin(FIVE.withSmallSettings());
    fleet.crash(G);
    confirmManyVia(D, 5);
    network.partition(List.of(D));
    fleet.planner("omar").via(D).withAttempts(1).submit(board, book("ghost", "B1", 90, 95));
    fleet.runFor(MOMENT);
    fleet.crash(D);
    network.heal();
    for (int edit = 0; edit < EDITS; edit++) {
      confirmVia(E, book("c", "B1", 0, 5), annotateWithNoise("c", 3_500, edit), cancel("c"));
    }
    fleet.crash(F, H);
    fleet.restart(G);
    fleet.runUntil(() -> count(G, SNAPSHOTS_INSTALLED) > 0);
    fleet.crash(E);
    long skipped = board.on(G).seq();
    fleet.runFor(ofSeconds(15));
    ask(new Command.AcceptLoss(List.of(D, E, F, H), board.name(), true));
    fleet.runUntil(() -> board.on(G).status() == Group.Status.MEMBER);

    fleet.restart(D);
    fleet.runFor(ofMinutes(3));

    Report.KeptCopy copy = status().keptCopies().get(0);
    assertThat(copy.seq()).isEqualTo(6);
    assertThat(status().lostHistory()).containsExactly(new Report.Gap(board.name(), 6, skipped));
    assertThat(editsFromTheFirstUpTo(skipped)).isEqualTo(5);
    long ofANamesake = 1;
    assertThat(ask(new Command.BorrowEdits(copy.board(), ofANamesake, "0", 0, 5)))
        .isInstanceOf(Answer.Refused.class);
  }

  private void requireThatGCopiesTheHistory(long atLeast) {
    fleet.runFor(ofSeconds(30));
    assertThat(board.on(G).status()).isEqualTo(Group.Status.CATCHING_UP);
    long inState = board.on(G).seq();
    assertThat(inState).isGreaterThan(EDITS / 2).isGreaterThanOrEqualTo(atLeast);

    loseAllWhoMadeTheEdits();

    long kept = editsFromTheFirstUpTo(inState);
    Violation.require(kept >= inState, "the history is whole", "it has %d edits", kept);
    assertThat(status().lostHistory()).isEmpty();
  }

  private void giveASnapshotToG() {
    begin(FIVE.withSmallSettings());
    fleet.crash(G, H);
    makeHistory();
    fleet.crash(E, F);
    fleet.restart(G);
    fleet.runUntil(() -> count(G, SNAPSHOTS_INSTALLED) > 0);
  }

  private void loseAllWhoMadeTheEdits() {
    fleet.crash(D);
    fleet.restart(H);
    fleet.runFor(ofSeconds(15));
    ask(new Command.AcceptLoss(List.of(D, E, F), board.name(), true));
    fleet.runUntil(() -> board.on(G).status() == Group.Status.MEMBER);
    fleet.runFor(ofSeconds(30));
  }

  private long editsFromTheFirstUpTo(long last) {
    long after = 0;
    while (after < last
        && read(G, after) instanceof Answer.Edits page
        && !page.events().isEmpty()) {
      after += page.events().size();
    }
    return after;
  }
}
