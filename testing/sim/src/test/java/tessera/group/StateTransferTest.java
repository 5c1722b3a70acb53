package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.SNAPSHOTS_INSTALLED;
import static tessera.sim.world.RarePath.TAIL_ENTRIES_FETCHED;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.GroupSettings;
import tessera.sim.check.Violation;
import tessera.sim.fleet.Submission;

/** Tests how slow or empty members catch up, and what that costs the others. */
final class StateTransferTest extends GroupScenario {
  private static final int NOTE_BYTES = 3_500;

  @Test
  void aSlowMemberIsServedFromDiskAndNothingIsKeptInMemoryForIt() {
    begin(THREE);
    fallBehind(F);
    fleet.runFor(MOMENT);
    assertThat(fleet.server(D).metric("group_unstable_bytes")).isZero();

    fleet.resume(F);
    fleet.runUntil(board::isCaughtUp);

    assertThat(count(F, TAIL_ENTRIES_FETCHED)).isGreaterThan(50);
    assertThat(count(F, SNAPSHOTS_INSTALLED)).isZero();
    assertThat(count(VIEWS_PROPOSED)).isZero();
    recover();
  }

  @Test
  void aFlushGoesOnThoughItsCoordinatorCannotReadWhatItDelivered() {
    Submission edit = deliverOnlyAtEAndDamageItsRecord();

    // E and F begin a view, for which F needs that edit.
    network.cut(D, E);
    network.repair(E, F);
    fleet.runFor(AGES);
    assertThat(board.on(F).appliedEdits()).isEmpty();

    network.heal();
    fleet.runUntil(() -> board.hasView(D, E, F));
    assertThat(board.on(F).appliedEdits()).containsExactly(edit.id());
  }

  @Test
  void aReplicaThatCaughtUpWithAMemberOfAnEarlierViewCatchesUpAgain() {
    Submission edit = deliverOnlyAtEAndDamageItsRecord();
    fleet.pause(D);
    network.cut(D, E);
    network.repair(E, F);
    fleet.runFor(AGES);
    assertThat(board.on(F).appliedEdits()).isEmpty();

    // D wakes and hears of the new view from E. It still takes F for a content member of the old
    // one, so it asks F for what it has missed, and F has nothing to give.
    network.heal();
    network.hold(F, D);
    fleet.resume(D);
    fleet.runFor(ofMillis(200));
    assertThat(board.on(D).appliedEdits()).isEmpty();
    network.heal();

    // Only by asking E can D learn that the edit is safe. It must do so before it asks to join.
    fleet.runUntil(() -> board.on(D).seq() == 1);
    assertThat(count(VIEWS_PROPOSED)).isOne();
    fleet.runUntil(() -> board.hasView(D, E, F));
    assertThat(board.on(F).appliedEdits()).containsExactly(edit.id());
  }

  @Test
  void aViewThatWaitsForASlowFlushAdmitsAReplicaThatCanInstallItSooner() {
    begin(THREE);
    fallBehind(F);
    fleet.runFor(MOMENT);
    network.partition(List.of(D));
    network.narrow(F, 20_000);
    fleet.resume(F);
    fleet.runUntil(() -> hasLoggedAsSequencer(E, E));

    // F needs many seconds to fetch up to the cut, while D has it all.
    network.repair(D, E);
    Submission edit = submitVia(E);
    fleet.runFor(ofSeconds(2));

    assertThat(board.on(F).seq()).isLessThan(board.seq() - 1);
    assertThat(edit.isConfirmed()).isTrue();
    recover();
  }

  @Test
  @ExpectedToFail(
      value = "a member that cannot read an edit gives no snapshot from its memory",
      withExceptions = Violation.class)
  void twoOfThreeGoOnIfOneLacksAnEditThatTheOtherHasAppliedButCannotRead() {
    deliverOnlyAtEAndDamageItsRecord();
    fleet.crash(D);
    network.heal();

    Submission edit = submitVia(E);
    fleet.runFor(ofSeconds(60));

    Violation.require(edit.isConfirmed(), "a connected majority takes edits", "%s", edit);
  }

  @Test
  void aWrongStateWhoseLogIsUnreadableDoesNotOutvoteAMemberThatWasAway() {
    deliverOnlyAtEAndDamageItsRecord();
    fleet.pause(D);
    board.on(E).replica().tamper();
    network.repair(E, F);
    fleet.runFor(ofSeconds(90));

    network.heal();
    fleet.resume(D);
    fleet.runUntil(() -> board.hasView(D, E, F));
    confirmVia(D);
    fleet.runFor(AGES);

    assertThat(List.of(D, E, F)).noneMatch(server -> board.on(server).replica().isTampered());
  }

  /** F is cut off and lacks the edit. D holds it, but never learns that it is safe. */
  private Submission deliverOnlyAtEAndDamageItsRecord() {
    begin(THREE);
    network.partition(List.of(F));
    fleet.server(E).stallDisk(true);
    Submission edit = attemptVia(E);
    fleet.runFor(MOMENT);
    network.hold(E, D);
    fleet.server(E).stallDisk(false);
    fleet.runUntil(edit::isConfirmed);
    assertThat(fleet.server(E).disk().flipBitInLastWrite(edit.id().toString())).isTrue();
    return edit;
  }

  @Test
  void aMemberWithAStalledDiskCostsTheSequencerNoMoreThanItsBudget() {
    begin(THREE.withSmallSettings());
    fleet.server(F).stallDisk(true);

    long most = 0;
    for (int edit = 0; edit < 100; edit++) {
      confirmVia(D);
      most = Math.max(most, fleet.server(D).metric("group_unstable_bytes"));
    }

    long budget = GroupSettings.small().unstableBytes();
    assertThat(most).isBetween(budget / 2, budget);
    recover();
  }

  @Test
  void aMemberTooFarBehindGetsASnapshotAndStillKnowsAResend() {
    begin(THREE.withSmallSettings());
    fallBehind(F);
    var edit = confirmVia(D);

    fleet.resume(F);
    fleet.runUntil(board::isCaughtUp);
    edit.resendVia(F);
    fleet.runFor(MOMENT);

    assertThat(count(F, SNAPSHOTS_INSTALLED)).isOne();
    assertThat(count(VIEWS_PROPOSED)).isZero();
    assertThat(edit.answers()).hasSize(2).containsOnly(edit.outcome());
    assertThat(board.on(F).seq()).isEqualTo(edit.seq());
    recover();
  }

  @Test
  void theHistoryOutlivesTheReplacementOfEveryDiskInTurn() {
    begin(THREE.withSmallSettings());
    confirmManyVia(D, 2 * GroupSettings.small().longestTail() + 50);

    for (ServerId server : List.of(F, E, D)) {
      fleet.wipe(server);
      recover();
    }

    assertThat(answerTo(fleet.planner("ines").history(board, 0, 1)))
        .isInstanceOf(Answer.Edits.class);

    fleet.restart(D, E, F);
    recover();
    for (long after = 0; after < board.seq(); ) {
      var page = (Answer.Edits) answerTo(fleet.planner("ines").history(board, after, 100));
      assertThat(page.events()).isNotEmpty();
      after += page.events().size();
    }
  }

  @Test
  void theHistoryOutlivesReplacementsThatRestartAsTheyJoin() {
    begin(THREE.withSmallSettings());
    confirmManyVia(D, 2 * GroupSettings.small().longestTail() + 50);

    for (ServerId server : List.of(F, E, D)) {
      fleet.wipe(server);
      fleet.heal();
      runUntilNext(server, SNAPSHOTS_INSTALLED);
      fleet.runUntil(() -> board.on(server).replica().group().status() != Group.Status.CATCHING_UP);
      fleet.restart(server);
      recover();
    }

    assertThat(answerTo(fleet.planner("ines").history(board, 0, 1)))
        .isInstanceOf(Answer.Edits.class);
  }

  @Test
  void aSecondSnapshotMayFollowOnTheHeelsOfTheFirst() {
    begin(THREE.withSmallSettings());
    fallBehind(F);
    fleet.resume(F);
    runUntilNext(F, SNAPSHOTS_INSTALLED);

    fallBehind(F);
    fleet.resume(F);
    runUntilNext(F, SNAPSHOTS_INSTALLED);
    fleet.runUntil(board::isCaughtUp);
    long caughtUpSeq = board.seq();
    // A replay holds an entry back unless a later record says that it is safe.
    confirmVia(D);
    fleet.runFor(ofSeconds(1));
    fleet.restart(F);

    assertThat(board.on(F).seq()).isBetween(caughtUpSeq, board.seq());
    recover();
  }

  @Test
  void aDistantJoinerCatchesUpThoughALongTailGrowsWhileItsSnapshotIsOnItsWay() {
    begin(THREE.withSmallSettings());
    confirmManyVia(D, 30);
    fleet.wipe(F);
    for (ServerId donor : List.of(D, E)) {
      network.delay(donor, F, ofMillis(150).toNanos());
    }
    fleet.restart(F);

    keepBusy(ofSeconds(6));
    assertThat(board.hasView(D, E, F)).isTrue();

    long snapshots = count(F, SNAPSHOTS_INSTALLED);
    long seq = board.seq();
    keepBusy(ofSeconds(1));
    assertThat(board.on(F).seq()).isGreaterThan(seq);
    assertThat(count(F, SNAPSHOTS_INSTALLED)).isEqualTo(snapshots);
    recover();
  }

  @Test
  void aTailOfTwentyBatchesTakesAFewRoundTripsAndNotTwenty() {
    begin(THREE.withSmallSettings());
    // This edit's record tells F after its restart that the board's first entries are safe. The
    // tail
    // then stays within the longest that a donor sends, even if a hash comparison follows the
    // edits.
    confirmVia(D);
    fleet.runFor(LAZY_MOMENT);
    fleet.crash(F);
    for (int edit = 0; edit < 20; edit++) {
      confirmVia(D, book("aurora", "B1", 0, 10), annotate("aurora", 400), cancel("aurora"));
    }
    network.delay(D, F, ofMillis(100).toNanos());
    network.delay(E, F, ofMillis(100).toNanos());
    fleet.restart(F);
    runUntilNext(F, TAIL_ENTRIES_FETCHED);

    assertThat(timeOf(() -> fleet.runUntil(() -> board.on(F).seq() == board.seq())))
        .isLessThan(ofMillis(700));
    assertThat(count(F, SNAPSHOTS_INSTALLED)).isZero();
    recover();
  }

  @Test
  void aJoinerIsServedByAFollowerAndEntersOnlyWhenItIsLevel() {
    beginWithASnapshotOnItsWayToF();
    assertThat(board.on(F).status()).isEqualTo(Group.Status.CATCHING_UP);
    assertThat(fleet.server(D).metric("group_unstable_bytes")).isZero();

    runUntilNext(D, VIEWS_PROPOSED);

    assertThat(board.on(F).seq()).isEqualTo(board.seq());
    recover();
  }

  @Test
  void aCrashInTheMiddleOfASnapshotLeavesNoneOfIt() {
    beginWithASnapshotOnItsWayToF();
    runUntilNext(F, SNAPSHOTS_INSTALLED);
    long syncs = fleet.server(F).metric("log_syncs_total");
    fleet.runUntil(() -> fleet.server(F).metric("log_syncs_total") > syncs + 3);

    fleet.restart(F);

    assertThat(board.on(F).seq()).isZero();
    runUntilNext(F, SNAPSHOTS_INSTALLED);
    recover();
  }

  @Test
  void aTransferWhoseDonorIsLostBeginsAgainWithAnother() {
    beginWithASnapshotOnItsWayToF();

    network.cut(E, F);
    fleet.runFor(MOMENT);
    assertThat(count(F, SNAPSHOTS_INSTALLED)).isZero();
    runUntilNext(F, SNAPSHOTS_INSTALLED);
    fleet.runFor(ofSeconds(1));

    assertThat(board.on(F).seq()).isEqualTo(board.seq());
    assertThat(fleet.server(E).metric("group_unstable_bytes")).isZero();
    recover();
  }

  /** In 150 ms this makes more entries than the longest tail, and more bytes than a batch. */
  private void keepBusy(Duration time) {
    for (long millis = 0; millis < time.toMillis(); millis += 5) {
      fleet.planner("crew").settling().via(D).submit(board);
      fleet.runFor(ofMillis(5));
    }
  }

  /** Leaves the member paused, and further behind than its link's window reaches. */
  private void fallBehind(ServerId member) {
    fleet.pause(member);
    fleet.runFor(ofSeconds(1));
    for (int edit = 0; edit < 100; edit++) {
      confirmVia(D, book("aurora", "B1", 0, 10), annotate("aurora", NOTE_BYTES), cancel("aurora"));
    }
  }

  /** F has lost its disk, and E has begun to send it a state of many chunks. */
  private void beginWithASnapshotOnItsWayToF() {
    begin(THREE.withSmallSettings());
    for (int call = 0; call < 15; call++) {
      confirmVia(D, book("c" + call, "B1", call, call + 1), annotate("c" + call, NOTE_BYTES));
    }
    confirmManyVia(D, 30);
    // D gives the token away for a while if those edits outran the creation of its segments.
    fleet.runUntil(() -> board.hasSequencer(D));
    fleet.runFor(ofSeconds(1));
    fleet.wipe(F);
    network.hold(D, F); // So that F hears of the follower no later than of the sequencer.
    fleet.restart(F);
    fleet.runUntil(() -> fleet.server(E).metric("group_unstable_bytes") > NOTE_BYTES);
    network.repair(D, F);
  }
}
