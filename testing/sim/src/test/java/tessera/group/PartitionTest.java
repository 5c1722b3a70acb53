package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.ifVersion;
import static tessera.sim.fleet.Ops.move;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.SimulatedClient;

/**
 * Tests complete, one-way and partial partitions. The three partial ones come from the Omni-Paxos
 * paper.
 */
final class PartitionTest extends GroupScenario {
  @Test
  void theMinorityRefusesWithinTwoSecondsAndStillServesWhatMayBeOld() {
    begin(FIVE);
    fleet.isolate(D, E);
    var beforeItNoticed = attemptVia(D);
    confirmVia(F);
    fleet.runFor(ofMillis(1_300));

    SimulatedClient reader = fleet.planner("reader").via(E).withAttempts(1);
    assertThat(answerTo(beforeItNoticed)).isInstanceOf(Answer.Unknown.class);
    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Refused.class);
    assertThat(answerTo(reader.read(board))).isInstanceOf(Answer.Refused.class);
    assertThat(answerTo(reader.readAtLeast(board, 0))).isInstanceOf(Answer.Found.class);
    assertThat(answerTo(reader.readAtLeast(board, 1))).isInstanceOf(Answer.Refused.class);
    recover();
  }

  @ParameterizedTest
  @ValueSource(strings = {"D", "E"})
  void itRefusesAsSoonIfARationDelaysTheVerdicts(String backlogged) {
    begin(THREE);
    fleet.server(new ServerId(backlogged)).backlogFor(ofSeconds(3).toNanos());
    fleet.runFor(ofSeconds(2));
    fleet.isolate(D);
    fleet.runFor(ofSeconds(2));

    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Refused.class);
    recover();
  }

  /** E and F are two of three, but F has lost its standing, so they can make no view. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSideWithoutAQuorumRefusesWithinTwoSecondsThoughItNoticesTheCutLate(boolean isWiped) {
    begin(THREE);
    fleet.crash(F);
    fleet.runFor(ofSeconds(1));
    // Each false suspicion makes E wait longer for D the next time.
    for (int mistakes = 0; mistakes < 3; mistakes++) {
      network.cut(D, E);
      fleet.runUntil(() -> board.on(E).status() == Group.Status.STALLED);
      network.repair(D, E);
      confirmVia(E);
    }

    network.partition(List.of(D));
    if (isWiped) {
      fleet.wipe(F);
    }
    fleet.restart(F);
    fleet.runFor(ofSeconds(2));

    assertThat(answerTo(attemptVia(E))).isInstanceOf(Answer.Refused.class);
    recover();
  }

  @Test
  void aSequencerThatIsHeardButCannotHearIsReplaced() {
    begin(THREE);

    network.partition(List.of(D), false, true);

    assertThat(timeOf(() -> fleet.runUntil(() -> board.hasView(E, F)))).isLessThan(ofSeconds(1));
    recover();
  }

  @Test
  void quorumLossLeavesTheTokenWithTheOneMemberThatReachesAMajority() {
    begin(FIVE);

    // H still hears the sequencer, and has no complaint of its own.
    cutEachFromEach(D, E, F, G);

    assertThat(timeOf(() -> confirmVia(H))).isLessThan(ofSeconds(2));
    assertThat(board.sequencer()).contains(H);
    assertViewsHoldStill();
    recover();
  }

  @Test
  void aConstrainedElectionIsWonByAMemberWhoseLogIsBehind() {
    begin(FIVE);
    network.cut(D, H);
    var edit = confirmVia(D);

    network.partition(List.of(D));
    cutEachFromEach(E, F, G);
    assertThat(board.on(H).appliedEdits()).isEmpty();

    assertThat(timeOf(() -> confirmVia(H))).isLessThan(ofSeconds(2));
    assertThat(board.sequencer()).contains(H);
    assertThat(board.on(H).appliedEdits()).startsWith(edit.id());
    assertViewsHoldStill();
    recover();
  }

  @Test
  void theEndsOfAChainDoNotFightOverTheToken() {
    begin(THREE);

    network.cut(D, F);
    fleet.runFor(AGES);

    assertThat(count(VIEWS_PROPOSED)).isZero();
    assertThat(timeOf(() -> confirmVia(E))).isLessThan(MOMENT);
    fleet.runUntil(() -> board.hasView(D, E));
    // The token then goes once to the middle, which reaches both ends.
    fleet.runUntil(() -> board.hasView(E, D, F));
    assertViewsHoldStill();
    assertThat(count(VIEWS_PROPOSED)).isEqualTo(2);
    assertThat(board.sequencer()).contains(E);
    recover();
  }

  @Test
  void anIdleBoardFindsASequencerAfterAPartitionThatComesInStages() {
    begin(THREE);
    network.cut(D, F);
    fleet.runFor(AGES);
    network.cut(E, F);
    network.cut(D, E);
    fleet.runFor(AGES);

    network.repair(E, F);

    assertThat(timeOf(() -> fleet.runUntil(() -> board.hasView(E, F)))).isLessThan(ofSeconds(1));
    recover();
  }

  @Test
  void aWatchThatMovesToAMemberThatIsBehindNeverGoesBack() {
    begin(THREE);
    var watch = fleet.planner("watcher").via(D).watch(board);
    fleet.runUntil(watch::isUpToDate);
    fleet.isolate(F);
    confirmManyVia(D, 3);
    fleet.runUntil(watch::isUpToDate);

    watch.reconnect(F);
    confirmManyVia(D, 2);
    fleet.runFor(ofSeconds(3));
    assertThat(board.on(F).seq()).isZero();
    network.heal();
    fleet.runUntil(watch::isUpToDate);

    assertThat(watch.events()).filteredOn(Event.Snapshot.class::isInstance).hasSize(1);
    assertThat(watch.events())
        .filteredOn(Event.Edit.class::isInstance)
        .map(event -> ((Event.Edit) event).seq())
        .containsExactly(1L, 2L, 3L, 4L, 5L);
    recover();
  }

  @Test
  void twoPlannersOnEitherSideOfAPartitionCannotBothAmendOneVersion() {
    begin(THREE);
    long version = confirmVia(D, book("aurora", "B1", 0, 10)).seq();
    fleet.isolate(D);
    // A second attempt could go through another server, and win.
    var cutOff = fleet.planner("omar").via(D).withAttempts(1);
    var loser = cutOff.submit(board, ifVersion(version, move("aurora", "B2", 0, 10)));
    var winner = submitVia(E, ifVersion(version, move("aurora", "B3", 0, 10)));
    fleet.runUntil(winner::isConfirmed);

    network.heal();
    fleet.runFor(ofSeconds(3));
    loser.resendVia(D);
    fleet.runUntil(loser::isFinal);

    assertThat(((Answer.Rejected) loser.outcome()).reason()).isEqualTo("changed");
    recover();
  }

  private void cutEachFromEach(ServerId... servers) {
    for (int i = 0; i < servers.length; i++) {
      for (int j = 0; j < i; j++) {
        network.cut(servers[i], servers[j]);
      }
    }
  }

  private void assertViewsHoldStill() {
    fleet.runFor(ofSeconds(1));
    long proposed = count(VIEWS_PROPOSED);
    fleet.runFor(AGES);
    assertThat(count(VIEWS_PROPOSED)).isEqualTo(proposed);
  }
}
