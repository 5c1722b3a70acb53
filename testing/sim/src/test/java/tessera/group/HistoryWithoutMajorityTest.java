package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.RarePath.SNAPSHOTS_INSTALLED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.group.api.Group;
import tessera.sim.check.Violation;

/** A replica takes a snapshot from its only peer in reach, and the two are no majority. */
final class HistoryWithoutMajorityTest extends HistoryScenario {
  @Test
  @ExpectedToFail(
      value = "a replica that is catching up copies no history",
      withExceptions = Violation.class)
  void theHistoryOutlivesADonorThatWasInReachForLong() {
    giveASnapshotToG();

    requireThatGCopiesTheHistory();
  }

  @Test
  @ExpectedToFail(
      value = "a replica that is catching up neither copies nor gives history",
      withExceptions = Violation.class)
  void theHistoryIsCopiedThoughBothRestartAfterTheSnapshot() {
    giveASnapshotToG();
    fleet.crash(D);
    fleet.runFor(ofSeconds(1));
    fleet.crash(G);
    fleet.restart(D, G);

    requireThatGCopiesTheHistory();
  }

  private void requireThatGCopiesTheHistory() {
    fleet.runFor(ofSeconds(30));
    assertThat(board.on(G).status()).isEqualTo(Group.Status.CATCHING_UP);

    loseAllWhoMadeTheEdits();

    long kept = editsFromTheFirst();
    Violation.require(kept >= EDITS, "the history is whole", "it has %d edits", kept);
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

  private long editsFromTheFirst() {
    long after = 0;
    while (after < EDITS
        && read(G, after) instanceof Answer.Edits page
        && !page.events().isEmpty()) {
      after += page.events().size();
    }
    return after;
  }
}
