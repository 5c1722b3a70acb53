package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.RarePath.QUORUM_PROVEN;
import static tessera.sim.world.RarePath.RECHECKS_RESTARTED;
import static tessera.sim.world.RarePath.SUFFIXES_DROPPED;
import static tessera.sim.world.RarePath.TAIL_ENTRIES_FETCHED;
import static tessera.sim.world.RarePath.VIEWS_ADOPTED;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.group.api.Group;

/**
 * Tests each phase of a view change (propose, wedge, recheck, cut, flush and install) with the
 * failure that it guards against.
 */
final class ViewChangeTest extends GroupScenario {
  @Test
  void aConfirmedEditOutlivesItsSequencer() {
    begin(THREE);
    network.cut(D, F);
    var edit = confirmVia(D);
    assertThat(board.on(F).appliedEdits()).isEmpty();

    fleet.crash(D);
    fleet.runUntil(() -> board.hasView(E, F));

    assertThat(count(F, TAIL_ENTRIES_FETCHED)).isPositive();
    assertThat(board.on(F).appliedEdits()).containsExactly(edit.id());
    recover();
  }

  @Test
  void aCoordinatorThatIsBehindFetchesUpToTheCutFirst() {
    begin(THREE);
    network.cut(D, E);
    var edit = confirmVia(D);

    fleet.crash(D);
    fleet.runUntil(() -> board.hasView(E, F));

    assertThat(count(E, QUORUM_PROVEN)).isOne();
    assertThat(count(E, TAIL_ENTRIES_FETCHED)).isPositive();
    assertThat(board.on(E).appliedEdits()).containsExactly(edit.id());
    recover();
  }

  /** A server renews its sessions when it is fenced, and stays the same incarnation. */
  @Test
  void aProposalThatIsLostWithItsSessionsIsMadeAgain() {
    beginWithENextInLine();
    fleet.crash(D);
    runUntilNext(E, VIEWS_PROPOSED);
    // The sessions return one by one, so that a quorum seems within reach at every moment.
    network.cut(E, H);
    for (var invitee : List.of(fleet.server(G), fleet.server(H))) {
      invitee.inNextTurn(invitee.node(0).stack().links()::renewSessions);
    }
    fleet.runFor(MOMENT);
    network.heal();

    assertThat(timeOf(() -> fleet.runUntil(() -> board.hasView(E, F, G, H))))
        .isLessThan(ofSeconds(2));
    recover();
  }

  @Test
  void aDeadCoordinatorsHalfInstalledViewIsAdopted() {
    beginWithENextInLine();
    fleet.crash(D);
    runUntilNext(E, QUORUM_PROVEN);
    network.partition(List.of(E, F));
    fleet.runUntil(() -> hasLoggedAsSequencer(F, E));
    fleet.runFor(MOMENT);

    fleet.crash(E);
    fleet.restart(D, F); // Or F would simply invite G and H into E's view.
    network.heal();
    fleet.runUntil(() -> board.hasView(D, F, G, H));

    assertThat(count(VIEWS_ADOPTED)).isOne();
    assertThat(firstSequencersSeenBy(G)).startsWith(D, E).hasSize(3);
    recover();
  }

  @Test
  void aViewThatAMajorityLoggedStandsThoughItsCoordinatorNeverHeardSo() {
    beginWithENextInLine();
    fleet.crash(D);
    runUntilNext(E, QUORUM_PROVEN);
    network.partition(List.of(E), false, true);
    fleet.runUntil(() -> Stream.of(F, G, H).allMatch(member -> hasLoggedAsSequencer(member, E)));
    assertThat(firstSequencersSeenBy(E)).containsExactly(D);

    fleet.crash(E);
    fleet.runUntil(() -> board.hasView(F, G, H));

    assertThat(firstSequencersSeenBy(G)).startsWith(D, E).hasSize(3);
    recover();
  }

  @Test
  void whatTheCutLeftOutIsDroppedAndItsSenderMulticastsItAgain() {
    begin(THREE);
    fleet.isolate(D);
    var leftOut = attemptVia(D);
    fleet.runUntil(() -> board.hasView(E, F));
    var inItsPlace = confirmVia(E);

    network.heal();
    fleet.runUntil(() -> board.seq() == 2 && board.isCaughtUp());

    assertThat(count(D, SUFFIXES_DROPPED)).isOne();
    assertThat(board.on(D).appliedEdits()).containsExactly(inItsPlace.id(), leftOut.id());
    recover();
  }

  @Test
  void aLongerLogLosesTheCutToOneOfALaterView() {
    begin(THREE);
    fleet.isolate(D);
    IntStream.range(0, 10).forEach(unused -> attemptVia(D));
    fleet.runUntil(() -> board.hasView(E, F));
    var edit = confirmVia(E);

    fleet.crash(E);
    fleet.runFor(ofSeconds(1)); // F has no view left to offer D, so it comes to a cut.
    network.heal();
    fleet.runUntil(() -> board.hasView(D, F));

    assertThat(count(D, SUFFIXES_DROPPED)).isOne();
    assertThat(board.on(D).appliedEdits()).startsWith(edit.id());
    recover();
  }

  @Test
  void aMemberReportsOnlyOnceItsPromiseIsOnDisk() {
    begin(THREE);
    fleet.crash(D);
    runUntilNext(E, VIEWS_PROPOSED);

    fleet.server(F).stallDisk(true);
    fleet.runFor(ofMillis(500));
    assertThat(count(QUORUM_PROVEN)).isZero();

    fleet.server(F).stallDisk(false);
    fleet.runUntil(() -> board.hasView(E, F));
    assertThat(count(VIEWS_PROPOSED)).isOne();
    recover();
  }

  @Test
  void aWedgedMemberNoLongerAcknowledgesItsOldSequencer() {
    begin(THREE);
    network.partition(List.of(D));
    var edit = attemptVia(D);
    runUntilNext(E, VIEWS_PROPOSED);
    network.hold(F, E);
    fleet.runFor(MOMENT); // F has reported a log without the edit.

    network.repair(D, F);
    fleet.runFor(ofMillis(250));
    assertThat(board.seq()).isZero();

    network.heal();
    fleet.runUntil(() -> board.on(F).seq() == 1);
    assertThat(firstSequencersSeenBy(F)).startsWith(D, E);
    assertThat(board.on(F).appliedEdits()).containsExactly(edit.id());
    recover();
  }

  @Test
  void recheckKeepsAStaleReportAndAWipedDiskFromLosingAnEdit() {
    beginWithENextInLine();
    // E proposes view 6. Only F hears of it, reports, and loses its disk.
    // D's links are held and not cut, so that they work at once when repaired,
    // before it is G's turn to propose.
    for (ServerId member : List.of(F, G, H)) {
      network.hold(D, member);
      network.hold(member, D);
    }
    runUntilNext(E, VIEWS_PROPOSED);
    network.hold(E, G);
    network.cut(E, H);
    fleet.runFor(MOMENT);
    fleet.pause(E);
    network.cut(E, F);
    fleet.wipe(F);
    // D's first proposal must succeed, since its second would be above 6. So F returns last.
    Stream.of(F, G, H).forEach(member -> network.repair(D, member));
    fleet.runUntil(
        () -> Stream.of(D, G, H).allMatch(id -> board.on(id).status() == Group.Status.MEMBER));
    // The others take F into a view below 6, where it helps to confirm an edit that G lacks.
    fleet.restart(F);
    fleet.runUntil(() -> board.hasView(D, F, G, H));
    assertThat(board.on(F).view().number()).isLessThan(6);
    Stream.of(D, F, H).forEach(member -> network.cut(G, member));
    var edit = confirmVia(board.sequencer().filter(server -> !server.equals(G)).orElse(D));

    // With G's report E has three, and none of them knows of the edit.
    network.repair(E, G);
    fleet.resume(E);
    fleet.runFor(ofSeconds(1));

    assertThat(count(E, QUORUM_PROVEN)).isZero();
    recover();
    assertThat(board.on(E).appliedEdits()).startsWith(edit.id());
  }

  @Test
  void aLateReportBeginsTheRecheckAgain() {
    holdAnswerOfFWhileHIsLate();

    fleet.server(H).stallDisk(false);
    runUntilNext(E, RECHECKS_RESTARTED);
    network.repair(E, F);
    fleet.runUntil(() -> board.hasView(E, F, G, H));

    assertThat(count(VIEWS_PROPOSED)).isOne();
    recover();
  }

  @Test
  void anAnswerToAnEarlierRecheckCompletesNoQuorum() {
    holdAnswerOfFWhileHIsLate();
    network.hold(E, F);
    network.hold(E, H);
    fleet.server(H).stallDisk(false);
    runUntilNext(E, RECHECKS_RESTARTED);

    // E and G answer the second round. F's answer is from before H's report.
    network.repairOneWay(F, E);
    fleet.runFor(MOMENT);
    assertThat(count(QUORUM_PROVEN)).isZero();

    network.repair(E, F);
    fleet.runFor(MOMENT);
    assertThat(count(E, QUORUM_PROVEN)).isOne();
    assertThat(count(VIEWS_PROPOSED)).isOne();
    recover();
  }

  @Test
  void noViewNamesANewLogUntilAQuorumHasThatOnDisk() {
    begin(THREE);
    confirmVia(D);
    fleet.wipe(F);
    fleet.restart(F);
    runUntilNext(D, VIEWS_PROPOSED);
    network.hold(E, D);
    fleet.runFor(MOMENT); // E has synced its promise, and its report is on the way.

    fleet.server(E).stallDisk(true);
    network.repair(E, D);
    fleet.runFor(ofMillis(500));
    assertThat(count(QUORUM_PROVEN)).isZero();

    fleet.server(E).stallDisk(false);
    fleet.runUntil(() -> board.on(F).status() == Group.Status.MEMBER);
    assertThat(count(VIEWS_PROPOSED)).isOne();
    recover();
  }

  @Test
  void viewsThatShrinkFromFiveToThreeToTwoLeaveNoMinorityInCharge() {
    begin(FIVE);
    fleet.isolate(D, E);
    fleet.runUntil(() -> board.hasView(F, G, H));
    var edit = confirmVia(F);

    network.partition(List.of(H));
    var onTwoDisks = attemptVia(F);
    fleet.runFor(ofSeconds(16)); // Long enough for H to be dropped, if that were allowed.

    assertThat(answerTo(onTwoDisks)).isInstanceOf(Answer.Unknown.class);
    assertStuck(F, G);
    assertThat(board.on(F).appliedEdits()).containsExactly(edit.id());
    recover();
  }

  @Test
  void aCrashInTheMiddleOfAFlushLeavesALogThatClaimsNoMoreThanItHolds() {
    begin(THREE.withSmallSettings());
    network.cut(D, F);
    confirmManyVia(D, 16);
    fleet.crash(D);
    runUntilNext(F, TAIL_ENTRIES_FETCHED);
    runUntilNext(F, TAIL_ENTRIES_FETCHED); // It asked for this piece once the first was synced.
    assertThat(hasLoggedAsSequencer(F, E)).isFalse();

    network.heal();
    fleet.restart(D, E, F);
    fleet.runUntil(board::isCaughtUp);

    assertThat(board.on(F).seq()).isEqualTo(16);
    recover();
  }

  /** E misses the sequencer before the others do, so it will be the one to coordinate. */
  private void beginWithENextInLine() {
    begin(FIVE);
    network.cut(D, E);
    fleet.runFor(ofSeconds(1));
  }

  /** Leaves E with reports from F and G, waiting for F's answer to its first recheck. */
  private void holdAnswerOfFWhileHIsLate() {
    beginWithENextInLine();
    fleet.crash(D);
    runUntilNext(E, VIEWS_PROPOSED);
    fleet.server(G).stallDisk(true);
    fleet.server(H).stallDisk(true);
    fleet.runFor(ofMillis(100));
    network.hold(F, E);
    fleet.server(G).stallDisk(false);
    fleet.runFor(ofMillis(100));
  }

  /** Who led each of the views that the member has delivered. */
  private List<ServerId> firstSequencersSeenBy(ServerId member) {
    return board.on(member).replica().deliveredViews().stream()
        .map(view -> view.members().get(0).server())
        .toList();
  }
}
