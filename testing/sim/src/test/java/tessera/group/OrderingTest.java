package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.RarePath.REPLICAS_DIVERGED;
import static tessera.sim.world.RarePath.REPLICAS_REBUILT;
import static tessera.sim.world.RarePath.TAIL_ENTRIES_FETCHED;
import static tessera.sim.world.RarePath.TOKENS_PASSED;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.View;
import tessera.sim.check.Observer;
import tessera.sim.check.ReplicaId;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.Submission;

/** Tests multicast by any member, and token passing, within one view. */
final class OrderingTest extends GroupScenario {
  private static final int BULKY_BYTES = 4_000;

  @Test
  void aSmallMessageNeedsNoWayButThroughTheSequencer() {
    begin(FIVE);
    Stream.of(F, G, H).forEach(member -> network.cut(E, member));
    long fetched = count(TAIL_ENTRIES_FETCHED);

    var edit = attemptVia(E);
    fleet.runFor(ofMillis(10));

    assertThat(edit.isConfirmed()).isTrue();
    assertThat(board.on(H).appliedEdits()).containsExactly(edit.id());
    assertThat(count(TAIL_ENTRIES_FETCHED)).isEqualTo(fetched);
    recover();
  }

  @Test
  void smallAndBulkyMessagesKeepTheirOrderAndTheSequencerSendsOnOnlyTheSmall() {
    begin(FIVE);
    long sentBytes = fleet.server(D).metric("sent_bytes_total");
    long fetched = count(TAIL_ENTRIES_FETCHED);

    var edits = List.of(attemptVia(E), attemptBulkyVia(E), attemptVia(E));
    fleet.runUntil(() -> board.on(H).seq() == 3);

    assertThat(board.on(H).appliedEdits()).isEqualTo(edits.stream().map(Submission::id).toList());
    assertThat(fleet.server(D).metric("sent_bytes_total") - sentBytes).isLessThan(BULKY_BYTES);
    assertThat(count(TAIL_ENTRIES_FETCHED)).isEqualTo(fetched);
    recover();
  }

  @Test
  void aBulkyMessageWhoseSenderDiedHalfWayIsFetchedFromTheSequencer() {
    begin(FIVE);
    Stream.of(F, G, H).forEach(member -> network.cut(E, member));
    var edit = attemptBulkyVia(E);
    fleet.runFor(ofMillis(10));
    assertThat(board.seq()).isZero();

    fleet.crash(E);
    fleet.runUntil(() -> board.on(H).seq() == 1);

    assertThat(count(H, TAIL_ENTRIES_FETCHED)).isOne();
    assertThat(count(VIEWS_PROPOSED)).isZero();
    assertThat(board.on(H).appliedEdits()).containsExactly(edit.id());
    recover();
  }

  @Test
  void aMessageThatAllButTheSequencerGotIsNotDeliveredAndMayBeResent() {
    begin(THREE);
    network.cut(E, D);
    var edit = attemptBulkyVia(E);
    fleet.runUntil(() -> fleet.server(F).metric("group_unstable_bytes") > 0);
    fleet.crash(E);
    var other = confirmVia(F);

    edit.resendVia(F);
    fleet.runUntil(edit::isConfirmed);

    assertThat(board.on(F).appliedEdits()).containsExactly(other.id(), edit.id());
    recover();
  }

  @Test
  void aMemberThatLagsWithNoFaultAtAllAnswersNoStaleRead() {
    begin(THREE);
    network.delay(D, F, 50 * MILLIS);
    var edit = confirmVia(D);

    var read = fleet.planner("ines").via(F).read(board);
    assertThat(board.on(F).seq()).isZero();

    assertThat(answerTo(read)).isInstanceOf(Answer.Found.class);
    assertThat(read.seq()).isEqualTo(edit.seq());
    recover();
  }

  @Test
  void theTokenGoesHomeWithoutAFlushAndAmongMessagesUnderWay() {
    beginWithTheTokenAtE();
    View view = board.on(F).view();
    for (ServerId from : board.roster()) {
      board.roster().forEach(to -> network.delay(from, to, 30 * MILLIS));
    }

    var edits = new ArrayList<Submission>();
    while (count(E, TOKENS_PASSED) == 0) {
      edits.addAll(List.of(attemptVia(D), attemptVia(E), attemptVia(F)));
      fleet.runFor(MOMENT);
    }
    assertThat(board.seq()).isLessThan(edits.size());
    fleet.runUntil(() -> edits.stream().allMatch(Submission::isAnswered));

    assertThat(edits).allMatch(Submission::isConfirmed);
    assertThat(board.sequencer()).contains(D);
    assertThat(board.on(F).view()).isEqualTo(view);
    recover();
  }

  @Test
  void aPassThatOnlyTheTakerHeardOutlivesThePasser() {
    beginWithTheTokenAtE();
    View view = board.on(F).view();
    runUntilNext(E, TOKENS_PASSED);
    network.cut(E, F);
    fleet.runUntil(() -> hasLoggedAsSequencer(D, D));

    fleet.crash(E);
    runUntilNext(F, TAIL_ENTRIES_FETCHED);
    confirmVia(F);
    fleet.runFor(AGES);

    assertThat(board.sequencer()).contains(D);
    assertThat(board.on(F).view()).isEqualTo(view);
    recover();
  }

  @Test
  void aPassThatAllButTheTakerHeardOutlivesThePasser() {
    beginWithTheTokenAtE();
    View view = board.on(F).view();
    runUntilNext(E, TOKENS_PASSED);
    network.cut(E, D);
    fleet.runUntil(() -> hasLoggedAsSequencer(F, D));
    fleet.runFor(ofMillis(10));

    fleet.crash(E);
    runUntilNext(D, TAIL_ENTRIES_FETCHED);
    confirmVia(F);

    assertThat(board.sequencer()).contains(D);
    assertThat(board.on(F).view()).isEqualTo(view);
    recover();
  }

  @Test
  void aTokenThatDiesWithItsPasserIsReplacedByAViewChange() {
    beginWithTheTokenAtE();
    runUntilNext(E, TOKENS_PASSED);

    network.partition(List.of(E));
    fleet.crash(E);

    assertThat(timeOf(() -> confirmVia(F))).isLessThan(ofSeconds(1));
    assertThat(board.on(F).view().members()).hasSize(2);
    recover();
  }

  @Test
  void aTokenPassedToTheDeadIsReplacedByAViewChange() {
    beginWithTheTokenAtE();
    runUntilNext(E, TOKENS_PASSED);

    fleet.crash(D);

    assertThat(timeOf(() -> confirmVia(F))).isLessThan(ofSeconds(1));
    assertThat(board.on(F).view().members()).hasSize(2);
    recover();
  }

  @Test
  void aReplicaThatDivergesStopsServingAndIsRebuilt() {
    begin(THREE);
    board.on(F).replica().tamper();
    submitVia(D);

    runUntilNext(F, REPLICAS_DIVERGED);
    assertThat(board.on(F).status()).isEqualTo(Group.Status.DIVERGED);

    // The board is idle again, so nothing but the verdict itself can start the rebuild.
    assertThat(timeOf(() -> fleet.runUntil(board::isCaughtUp))).isLessThan(ofMillis(200));
    assertThat(count(REPLICAS_DIVERGED)).isOne();
    assertThat(count(F, REPLICAS_REBUILT)).isOne();
    recover();
  }

  @Test
  void aStateThatAnotherMemberDoubtsIsNotCopiedToTheMemberThatMustJudgeIt() {
    begin(THREE.withSmallSettings());
    fleet.wipe(F);
    confirmManyVia(D, 40);
    // While an edit waits for D's disk, E sends its last digest. So it notices alone.
    fleet.runFor(MOMENT);
    fleet.server(D).stallDisk(true);
    submitVia(D);
    fleet.runFor(MOMENT);
    board.on(D).replica().tamper();
    fleet.server(D).stallDisk(false);
    fleet.runUntil(() -> board.on(E).status() == Group.Status.DIVERGED);
    assertThat(board.on(D).status()).isEqualTo(Group.Status.MEMBER);

    // E's call cannot be delivered until F has caught up, and F hears only D.
    fleet.server(E).stallDisk(true);
    network.cut(E, F);
    fleet.restart(F);
    fleet.runUntil(() -> board.isOn(F) && board.on(F).seq() >= 40);

    assertThat(board.on(F).replica().isTampered()).isFalse();
    recover();
  }

  @Test
  void aSequencerThatDivergesIsOutvotedLikeAnyOther() {
    begin(THREE);
    board.on(D).replica().tamper();
    confirmManyVia(E, 2);

    fleet.runUntil(board::isCaughtUp);

    assertThat(count(REPLICAS_DIVERGED)).isOne();
    assertThat(count(D, REPLICAS_REBUILT)).isOne();
    recover();
  }

  @Test
  void aLongDisputeKeepsTheEntriesThatTheAbsentThirdMemberNeedsToSettleIt() {
    begin(THREE.withSmallSettings());
    fleet.pause(F);
    board.on(E).replica().tamper();
    attemptVia(D);
    // E's state goes wrong again after each replay of its log, as under a faulty application.
    var isFaulty = new AtomicBoolean(true);
    fleet
        .world()
        .observe(
            new Observer() {
              @Override
              public void onRestored(ReplicaId copy) {
                if (isFaulty.get() && copy.equals(board.on(E).replica().copy())) {
                  fleet.world().after(0, () -> board.on(E).replica().tamper());
                }
              }
            });
    // Their calls for testimony fill many segments, which the log would like to have back.
    fleet.runFor(Duration.ofMinutes(30));
    assertThat(board.on(D).status()).isEqualTo(Group.Status.DIVERGED);
    assertThat(fleet.server(D).metric("log_ledgers_moved_total")).isPositive();

    isFaulty.set(false);
    recover();

    assertThat(count(REPLICAS_DIVERGED)).isOne();
    assertThat(count(E, REPLICAS_REBUILT)).isOne();
  }

  @Test
  void aMemberThatDisagreesAndLagsKeepsItsOwnStateUntilAMajorityHasJudgedIt() {
    begin(THREE.withSmallSettings());
    board.on(F).replica().tamper();
    attemptVia(D);
    fleet.runUntil(() -> board.on(F).status() == Group.Status.DIVERGED);
    network.partition(List.of(F));
    fleet.runFor(AGES.multipliedBy(4));
    confirmManyVia(D, 30);

    // A donor's snapshot would repair F too, but nobody would learn that a copy had gone wrong.
    recover();

    assertThat(count(F, REPLICAS_DIVERGED)).isOne();
  }

  private Submission attemptBulkyVia(ServerId server) {
    return fleet
        .planner("omar")
        .via(server)
        .withAttempts(1)
        .submit(board, Ops.book("bulky", "B1", 0, 1), Ops.annotate("bulky", BULKY_BYTES));
  }

  /** D is back in the view, and will be given the token as soon as it is steady. */
  private void beginWithTheTokenAtE() {
    begin(THREE);
    fleet.crash(D);
    fleet.runUntil(() -> board.hasView(E, F));
    fleet.restart(D);
    fleet.runUntil(() -> board.hasView(D, E, F) && board.hasSequencer(E));
  }
}
