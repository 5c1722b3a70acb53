package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.ifVersion;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Request;
import tessera.api.RestoreImage;
import tessera.backup.BackupArchive;
import tessera.backup.ClusterClient;
import tessera.base.ServerId;
import tessera.group.api.GroupSettings;
import tessera.sim.WithoutFrontLogs;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;
import tessera.sim.fleet.Submission;

/**
 * Tests what a {@code seq} or a version that a client saw before an accepted loss means afterwards.
 */
@SuppressWarnings("NullAway.Init")
class SurvivorsTailTest extends FleetScenario {
  private static final Duration NOTICED = Duration.ofSeconds(3);
  private static final long ERA = 1L << 40;

  private SimulatedBoard board;
  private SimulatedBoard decider;

  @Test
  void aVersionFromALostEditMatchesNoLaterEdit() {
    cutOffTheSequencer();
    long lostVersion = loseAnEdit();
    finish(D, annotate("aurora", 1));

    assertThat(finish(D, ifVersion(lostVersion, annotate("aurora", 3))).isRejectedAs("changed"))
        .isTrue();
  }

  @Test
  void aVersionFromALostEditMatchesNoEditThatTheSurvivorHadLogged() {
    cutOffTheSequencer();
    fleet.planner("omar").via(D).withAttempts(1).submit(board, annotate("aurora", 1));
    long lostVersion = loseAnEdit();

    assertThat(finish(D, ifVersion(lostVersion, annotate("aurora", 3))).isRejectedAs("changed"))
        .isTrue();
  }

  @Test
  void aCallThatOnlyTheSurvivorHadWrittenGetsTheNumberAfterItsLastEditsAsItsVersion() {
    cutOffTheSequencer();
    fleet.planner("omar").via(D).withAttempts(1).submit(board, annotate("aurora", 1));
    loseAnEdit();

    assertThat(finish(D, ifVersion(ERA + 2, annotate("aurora", 3))).seq()).isEqualTo(ERA + 3);
  }

  @Test
  void editsThatOnlyTheSurvivorHadLoggedAreAnsweredAndListedUnderNewNumbers() {
    cutOffTheSequencer();
    var omar = fleet.planner("omar").via(D).withAttempts(1);
    Submission booking = omar.submit(board, book("borealis", "B1", 20, 30));
    fleet.runFor(Duration.ofMillis(10));
    Submission clash = omar.submit(board, book("cassini", "B1", 25, 35));
    long lostSeq = loseAnEdit();
    awaitRoster(board, 3);
    fleet.runFor(NOTICED);

    for (ServerId server : board.roster()) {
      assertThat(ask(booking.request(), server)).isEqualTo(confirmedOnNorthAt(ERA + 1));
      assertThat(ask(clash.request(), server))
          .isInstanceOfSatisfying(
              Answer.Rejected.class, no -> assertThat(no.seq()).isEqualTo(ERA + 1));
      assertThat(seqsAfter(lostSeq - 1, server)).containsExactly(ERA + 1);
    }
  }

  /** D takes the edits and learns first that they are safe. E and F have only logged them. */
  @ParameterizedTest
  @ValueSource(strings = {"D", "E"})
  void survivorsThatHadDeliveredDifferentAmountsAgree(String sender) {
    begin(1, 8);
    board = fleet.createBoard("north", D, E, F, G, H);
    finish(D, book("aurora", "B1", 0, 10));
    fleet.runFor(NOTICED);
    var via = new ServerId(sender);
    Submission first = finish(via, annotate("aurora", 1));
    Submission second = finish(via, ifVersion(first.seq(), annotate("aurora", 2)));
    fleet.network().partition(List.of(via));
    fleet.wipe(F, G, H);
    fleet.restart(via.equals(D) ? E : D);
    fleet.runFor(NOTICED);
    assertThat(board.on(D).seq()).isNotEqualTo(board.on(E).seq());
    fleet.network().heal();

    order(new Command.AcceptLoss(List.of(F, G, H), "north", true), A);
    fleet.restart(F, G, H);
    awaitRoster(board, 5);

    assertThat(board.appliedEdits()).endsWith(first.id(), second.id());
    assertThat(board.roster().stream().map(server -> ask(second.request(), server)).distinct())
        .singleElement()
        .isInstanceOf(Answer.Confirmed.class);
  }

  /** The decider remembers the voter's former number, and is not told of the loss. */
  @Test
  @WithoutFrontLogs("It restarts a server between two of its log's syncs")
  void aConfirmedMoveIsRepeatedWithTheVotersNewNumber() {
    makeBoardsWithTheDeciderOn(A, B, C);
    Submission move = fleet.planner("pia").via(A).submit(decider.part(), board.part());
    fleet.runUntil(move::isConfirmed);
    fleet.wipe(E, F);
    fleet.restart(D); // Its log has the commit, but does not yet say that it is safe.
    fleet.runFor(NOTICED);
    assertThat(board.on(D).seq()).isEqualTo(1);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    fleet.runFor(NOTICED);

    assertThat(move.seqOn(board)).isEqualTo(2);
    assertThat(ask(move.request(), A))
        .isEqualTo(new Answer.Confirmed(Map.of("east", 1L, "north", ERA + 1)));
  }

  /** The survivor wakes with the edit in its socket, before it notices that it is cut off. */
  @Test
  void anEditThatReachesTheSurvivorHasNoEffectIfItNamesALostVersion() {
    cutOffTheSequencer();
    fleet.planner("omar").via(D).withAttempts(1).submit(board, annotate("aurora", 1));
    fleet.runFor(Duration.ofMillis(10));
    fleet.pause(D);
    fleet.runFor(NOTICED);
    long lostVersion = finish(E, annotate("aurora", 2)).seq();
    var pia = fleet.planner("pia").via(D).withAttempts(1);
    Submission stale = pia.submit(board, ifVersion(lostVersion, annotate("aurora", 3)));
    fleet.runFor(Duration.ofMillis(10));
    fleet.resume(D);
    loseAnEdit();
    finish(D, book("borealis", "B1", 20, 30));

    assertThat(board.appliedEdits()).doesNotContain(stale.id());
  }

  @Test
  void aVersionThatNoLostEditCanHaveHadStillMatches() {
    cutOffTheSequencer();
    fleet.planner("omar").via(D).withAttempts(1).submit(board, book("borealis", "B1", 20, 30));
    loseAnEdit();

    assertThat(finish(D, ifVersion(1, annotate("aurora", 3))).isConfirmed()).isTrue();
  }

  @Test
  void aVersionFromALostEditMatchesNoCallThatWasHeldDuringTheLoss() {
    cutOffTheSequencer();
    var omar = fleet.planner("omar").via(D).withAttempts(1);
    omar.submit(board, annotate("aurora", 1));
    fleet.runFor(Duration.ofMillis(10));
    omar.submit(decider.part(), board.part(annotate("aurora", 4)));
    long lostVersion = loseAnEdit();
    fleet.runFor(NOTICED);

    assertThat(finish(D, ifVersion(lostVersion, annotate("aurora", 3))).isRejectedAs("changed"))
        .isTrue();
  }

  @Test
  void aPartThatNamesAVersionWhichTheSurvivorHasNotReachedIsNotHeld() {
    cutOffTheSequencer();
    var omar = fleet.planner("omar").via(D).withAttempts(1);
    omar.submit(board, annotate("aurora", 1));
    fleet.runFor(Duration.ofMillis(10));
    omar.submit(decider.part(), board.part(ifVersion(2, annotate("aurora", 4))));
    loseAnEditWhileTheDeciderIsDown();

    assertThat(board.on(D).replica().holds()).isEmpty();
  }

  /**
   * The part names a version in advance, and reaches the sequencer after the edit that takes it.
   * The decider is down during the loss, so the part is still held after the jump.
   */
  @Test
  void aHeldPartThatNamesARenewedVersionIsStillHeld() {
    makeBoardsWithTheDeciderOn(E, G, H);
    fleet.network().hold(E, D);
    var part = board.part(ifVersion(2, annotate("aurora", 4)));
    fleet.planner("pia").via(E).withAttempts(1).submit(decider.part(), part);
    fleet.runFor(Duration.ofMillis(100));
    fleet.crash(G, H);
    fleet.network().partition(List.of(D), true, false);
    fleet.planner("omar").via(D).withAttempts(1).submit(board, annotate("aurora", 1));
    fleet.runFor(Duration.ofMillis(10));
    fleet.network().repairOneWay(E, D);
    fleet.runFor(Duration.ofMillis(10));
    fleet.network().partition(List.of(D));
    loseAnEditWhileTheDeciderIsDown();

    assertThat(finish(D, ifVersion(2, annotate("aurora", 3))).isRejectedAs("held")).isTrue();
    fleet.restart(G, H, E);
    awaitRoster(board, 3);
    fleet.runFor(NOTICED);

    assertThat(finish(D, ifVersion(2, annotate("aurora", 3))).isRejectedAs("changed")).isTrue();
  }

  @Test
  void theHistoryBeforeAnAcceptedLossOutlivesItsSurvivor() {
    fleet = SimulatedFleet.withSeed(1, FleetLayout.of(6).withSmallSettings());
    fleet.foundCluster();
    board = fleet.createBoard("north", D, E, F);
    for (int left = 2 * GroupSettings.small().longestTail() + 50; left > 0; left--) {
      confirm(board, D);
    }
    fleet.wipe(E, F);
    fleet.heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    awaitRoster(board, 3);
    fleet.runFor(NOTICED);
    fleet.crash(D);
    fleet.runFor(NOTICED);

    assertThat(ask(new Request.History("north", 0, 10), A)).isInstanceOf(Answer.Edits.class);
  }

  @Test
  void aBackupCopiesAnUneditedBoardAgainAfterALoss() {
    begin(1, 6);
    board = fleet.createBoard("north", D, E, F);
    var operator = new SimulatedOperator(fleet, 1);
    var paused = new ArrayList<Runnable>();
    ClusterClient pausingAfterTheCopy =
        (request, answer) ->
            operator.ask(
                request,
                given -> {
                  if (request instanceof BackupRequest.Copy && paused.isEmpty()) {
                    paused.add(() -> answer.accept(given));
                  } else {
                    answer.accept(given);
                  }
                });
    var taken = new ArrayList<BackupArchive>();
    operator.backUp(pausingAfterTheCopy, 1, taken::add);
    fleet.runUntil(() -> !paused.isEmpty());
    fleet.wipe(E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    confirm(board, D);

    paused.get(0).run();
    fleet.runUntil(() -> !taken.isEmpty());

    assertThat(SimulatedOperator.imagesIn(taken.get(0)).values())
        .extracting(RestoreImage::seq)
        .containsExactly(ERA + 1);
  }

  @Test
  void theJumpInTheHistoryIsToldAlthoughAMemberIsDown() {
    cutOffTheSequencer();
    long lostSeq = loseAnEdit();
    awaitRoster(board, 3);
    fleet.runFor(NOTICED);
    fleet.crash(D);
    fleet.runFor(NOTICED);

    assertThat(ask(new Request.History("north", lostSeq, 10), A))
        .isEqualTo(Answer.Invalid.inGap(lostSeq - 1));
  }

  @Test
  void aSoleSurvivorsPartOfAMoveHasTheTimeOfThatMove() {
    makeBoardsWithTheDeciderOn(A, G, H);
    fleet.wipe(E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    long sentMillis = fleet.server(D).wallMillis();

    Submission move =
        fleet.planner("pia").via(A).submit(decider.part(), board.part(annotate("aurora", 1)));
    fleet.runUntil(move::isFinal);

    assertThat(board.roster()).containsExactly(D);
    var page = (Answer.Edits) ask(new Request.History("north", 1, 10), D);
    assertThat(page.events().get(0).timeMillis())
        .isBetween(sentMillis, fleet.server(D).wallMillis());
  }

  private void cutOffTheSequencer() {
    makeBoardsWithTheDeciderOn(D, G, H);
    fleet.network().partition(List.of(D));
  }

  private void makeBoardsWithTheDeciderOn(ServerId... roster) {
    begin(1, 8);
    decider = fleet.createBoard("east", roster);
    board = fleet.createBoard("north", D, E, F);
    finish(D, book("aurora", "B1", 0, 10));
    fleet.runFor(NOTICED);
  }

  private void loseAnEditWhileTheDeciderIsDown() {
    fleet.runFor(NOTICED);
    finish(F, annotate("aurora", 2));
    fleet.wipe(E, F);
    fleet.crash(G, H);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), C);
    fleet.runFor(NOTICED);
  }

  private long loseAnEdit() {
    fleet.runFor(NOTICED);
    long seq = finish(E, annotate("aurora", 2)).seq();
    fleet.wipe(E, F);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    return seq;
  }

  private static Answer confirmedOnNorthAt(long seq) {
    return new Answer.Confirmed(Map.of("north", seq));
  }

  private List<Long> seqsAfter(long seq, ServerId via) {
    var page = (Answer.Edits) ask(new Request.History("north", seq, 10), via);
    return page.events().stream().map(Event.Edit::seq).toList();
  }

  private Submission finish(ServerId via, String op) {
    Submission edit = fleet.planner("ines").via(via).submit(board, op);
    fleet.runUntil(edit::isFinal);
    return edit;
  }
}
