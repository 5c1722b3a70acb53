package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.group.api.GroupSettings;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests floods of edits that take long to apply. */
class ExpensiveEditsTest extends GroupScenario {
  private static final int EDITS = 200;

  @Test
  void aFloodIsAppliedInSlicesWhileAnotherBoardGoesOn() {
    begin(THREE);
    SimulatedBoard bystander = fleet.createBoard("bystander", D, E, F);
    fleet.runFor(AGES);
    List<Submission> edits = flood();

    Submission other = fleet.planner("ben").via(D).submit(bystander);
    fleet.runUntil(other::isConfirmed);

    assertThat(edits.stream().filter(Submission::isConfirmed).count()).isLessThan(EDITS / 2);
    fleet.runUntil(() -> edits.stream().allMatch(Submission::isConfirmed));
    recover();
  }

  @Test
  void aReadAndAFailoverWaitForWhatIsSafeButNotYetApplied() {
    begin(THREE);
    List<Submission> edits = flood();

    fleet.planner("ben").via(E).read(board);
    fleet.crash(D);
    fleet.planner("ben").via(F).read(board);

    fleet.runUntil(() -> edits.stream().allMatch(Submission::isConfirmed));
    assertThat(board.seq()).isEqualTo(EDITS);
    recover();
  }

  @Test
  void editsThatTakeASecondEachLeaveMostOfTheTimeToOthers() {
    begin(THREE);
    List.of(D, E, F).forEach(id -> fleet.server(id).setDeliveryNanos(ofSeconds(1).toNanos()));
    IntStream.range(0, 20).forEach(i -> attemptVia(D));

    fleet.runFor(ofSeconds(12));

    assertThat(board.on(D).seq()).isBetween(2L, 5L);
  }

  @Test
  void aRestartLeavesALongReplayToItsTurns() {
    begin(THREE);
    IntStream.range(0, 12).forEach(i -> fleet.runUntil(submitVia(D)::isConfirmed));
    fleet.server(F).setReplayNanos(ofSeconds(1).toNanos());

    fleet.restart(F);

    assertThat(board.on(F).seq()).isLessThan(board.seq() - 2);
    fleet.server(F).setReplayNanos(0);
    fleet.server(F).setDeliveryNanos(0);
    fleet.runUntil(board::isCaughtUp);
    recover();
  }

  @Test
  void aMemberThatAppliesSlowlyKeepsABoundedBacklogAndCatchesUp() {
    begin(THREE.withSmallSettings());
    fleet.server(F).setDeliveryNanos(ofSeconds(1).toNanos());

    confirmManyVia(D, 3 * EDITS);
    fleet.runFor(ofMillis(200));

    assertThat(fleet.server(F).metric("group_unstable_bytes"))
        .isLessThan(2 * GroupSettings.small().unstableBytes());
    fleet.server(F).setDeliveryNanos(0);
    recover();
  }

  @Test
  void aMemberThatAppliesSlowlyDoesNotFetchWithoutEnd() {
    begin(THREE.withSmallSettings().withOrdinaryLog());

    assertThat(largestBacklogInAFlood()).isLessThan(4 * GroupSettings.small().unstableBytes());
    recover();
  }

  @Test
  void aMemberThatAppliesSlowlyRejoinsWithABoundedBacklog() {
    begin(THREE.withSmallSettings().withOrdinaryLog());
    fleet.crash(F);
    confirmManyVia(D, EDITS);
    fleet.server(F).start();

    assertThat(largestBacklogInAFlood()).isLessThan(4 * GroupSettings.small().unstableBytes());
    recover();
  }

  /** Returns the most bytes that F kept for its groups, and then lets it apply at full speed. */
  private long largestBacklogInAFlood() {
    fleet.server(F).setDeliveryNanos(ofMillis(20).toNanos());
    fleet.server(F).disk().slowDown(ofMillis(150).toNanos());
    long largest = 0;
    for (int round = 0; round < 300; round++) {
      List<Submission> edits = IntStream.range(0, 10).mapToObj(i -> submitVia(D)).toList();
      fleet.runUntil(() -> edits.stream().allMatch(Submission::isConfirmed));
      fleet.runFor(ofMillis(10));
      largest = Math.max(largest, fleet.server(F).metric("group_unstable_bytes"));
    }
    fleet.server(F).setDeliveryNanos(0);
    fleet.server(F).disk().slowDown(0);
    return largest;
  }

  @Test
  void aMajorityThatAppliesSlowlySetsThePace() {
    begin(THREE.withSmallSettings());
    List.of(E, F).forEach(id -> fleet.server(id).setDeliveryNanos(ofMillis(60).toNanos()));

    confirmManyVia(D, EDITS);

    assertThat(Math.max(board.on(E).seq(), board.on(F).seq())).isGreaterThan(EDITS / 2);
    recover();
  }

  private List<Submission> flood() {
    List.of(D, E, F).forEach(id -> fleet.server(id).setDeliveryNanos(ofMillis(10).toNanos()));
    List<Submission> edits = IntStream.range(0, EDITS).mapToObj(i -> submitVia(D)).toList();
    fleet.runFor(ofMillis(100));
    return edits;
  }
}
