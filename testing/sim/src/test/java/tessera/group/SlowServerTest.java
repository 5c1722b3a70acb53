package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.RarePath.TAIL_ENTRIES_FETCHED;
import static tessera.sim.world.RarePath.TOKENS_PASSED;
import static tessera.sim.world.RarePath.VIEWS_INSTALLED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Tests a server that answers heartbeats but cannot keep up, or has just resumed from a pause. */
final class SlowServerTest extends GroupScenario {
  /** A tenth of what {@link #keepBusy} sends. */
  private static final long NARROW_BYTES = 40_000;

  private static final Duration GAP = ofMillis(10);
  private static final long EDITS_PER_SECOND = ofSeconds(1).dividedBy(GAP);

  @Test
  void itGivesUpItsTokenUntilItHasLongBeenWell() {
    beginWithNarrow(D);
    assertThat(board.hasSequencer(D)).isFalse();
    long views = count(VIEWS_INSTALLED);

    fleet.runFor(ofSeconds(8));
    assertThat(board.hasSequencer(D)).isFalse();
    assertThat(count(VIEWS_INSTALLED)).as("while its link is narrow").isEqualTo(views);

    network.heal();
    fleet.runUntil(() -> board.hasView(D, E, F));
    long viewsAtReturn = count(VIEWS_INSTALLED);
    fleet.runUntil(() -> board.hasSequencer(D));
    assertThat(count(VIEWS_INSTALLED))
        .as("each member installs its return, and the token passes without a view")
        .isLessThanOrEqualTo(views + 3)
        .isEqualTo(viewsAtReturn);
    recover();
  }

  @Test
  void jamsThatGoFromServerToServerChokeOnlyOneInAMinute() {
    beginWithNarrow(D);
    network.heal();
    fleet.runUntil(() -> board.hasView(D, E, F) && board.isCaughtUp());
    fleet.runUntil(() -> board.hasSequencer(D));

    assertThat(isChokedByANarrowLink(E)).isFalse();
    fleet.runFor(ofSeconds(60));
    assertThat(isChokedByANarrowLink(E)).isTrue();
  }

  private boolean isChokedByANarrowLink(ServerId server) {
    network.narrow(server, NARROW_BYTES);
    boolean wasChoked = false;
    for (int i = 0; i < 40; i++) {
      keepBusy(ofMillis(100));
      wasChoked |= fleet.server(server).stack().liveness().isChoked(server);
    }
    network.heal();
    return wasChoked;
  }

  @Test
  void aBoardThatNeedsItKeepsItAndChangesNoView() {
    begin(THREE);
    var busy = fleet.createBoard("busy", D, A, B);
    fleet.crash(F);
    fleet.runFor(ofSeconds(2));
    long views = count(E, VIEWS_INSTALLED);

    network.narrow(D, NARROW_BYTES);
    for (int i = 0; i < 300; i++) {
      for (ServerId via : List.of(A, B)) {
        fleet
            .planner("crew")
            .via(via)
            .withAttempts(1)
            .submit(busy, book("c" + via + i, "B1", 0, 10), annotate("c" + via + i, 3_900));
      }
      fleet.runFor(GAP);
    }

    assertThat(busy.hasSequencer(A) || busy.hasSequencer(B)).isTrue();
    assertThat(busy.on(D).status()).as("it is bypassed there").isEqualTo(Group.Status.STALLED);
    assertThat(board.on(E).status()).isEqualTo(Group.Status.MEMBER);
    confirmVia(E);
    assertThat(count(E, VIEWS_INSTALLED)).isEqualTo(views);
  }

  @Test
  void itGivesUpItsTokenEvenIfNobodyIsSteady() {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));
    for (ServerId follower : List.of(E, F)) {
      fleet.pause(follower);
      fleet.runFor(ofMillis(500));
      fleet.resume(follower);
      fleet.runFor(ofMillis(500));
    }

    network.narrow(D, NARROW_BYTES);
    keepBusy(ofSeconds(4));

    assertThat(board.hasSequencer(D)).isFalse();
  }

  @Test
  void aSequencerWhoseDiskFillsPassesTheTokenPastIt() {
    begin(THREE.withSmallSettings());
    fleet.pause(D);
    fleet.runFor(ofSeconds(1));
    fleet.resume(D);
    fleet.runUntil(() -> board.hasView(D, E, F) && board.isCaughtUp());
    fleet.runFor(ofMillis(500));
    ServerId full = board.sequencer().orElseThrow();
    ServerId well = full.equals(E) ? F : E;
    assertThat(full).isNotEqualTo(D);
    long passes = count(full, TOKENS_PASSED);

    fleet.server(full).fillDisk(true);
    for (int edit = 0; edit < 500 && count(full, TOKENS_PASSED) == passes; edit++) {
      confirmVia(well);
    }

    assertThat(fleet.server(D).metric("slow")).isOne();
    assertThat(hasLoggedAsSequencer(full, well)).isTrue();
    recover();
  }

  @Test
  void editsAreForwardedPastIt() {
    beginWithNarrow(D);

    assertThat(timeOf(() -> confirmVia(A))).isLessThan(MOMENT);
  }

  @Test
  void editsAreForwardedPastItByAServerThatKnowsItToBeAlive() {
    begin(THREE);
    fleet.createBoard("shared", A, B, D);
    confirmVia(D, book("aurora", "B1", 0, 10));
    network.narrow(D, NARROW_BYTES);
    keepBusy(ofSeconds(4));

    // A has never forwarded to this board, so it would begin with D, the preferred sequencer.
    assertThat(timeOf(() -> confirmVia(A))).isLessThan(MOMENT);
  }

  @Test
  void itSendsItsOwnClientsElsewhereAtOnce() {
    beginWithNarrow(D);

    var edit = attemptVia(D);
    fleet.runFor(MOMENT);

    assertThat(edit.answers()).singleElement().isInstanceOf(Answer.Refused.class);
  }

  @Test
  void itTakesItsClientsBackSoonAfterItHasCaughtUpThoughItIsStillSlow() {
    beginWithNarrow(D);

    network.heal();
    fleet.runFor(ofSeconds(3));

    assertThat(fleet.server(D).metric("slow")).isOne();
    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void itIsNotReadyWhileItSendsItsClientsElsewhere() {
    beginWithNarrow(D);
    network.heal();
    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Refused.class);

    fleet.runUntil(() -> fleet.server(D).isReady());

    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void nothingIsKeptInMemoryForIt() {
    beginWithNarrow(D);

    keepBusy(ofSeconds(1));

    ServerId sequencer = board.sequencer().orElseThrow();
    assertThat(fleet.server(sequencer).metric("group_unstable_bytes")).isLessThan(100_000);
  }

  @Test
  void itIsSentSmallEditsAgainOnceItHasFetchedTheLargeOnesThatItMissed() {
    beginWithNarrow(F);
    network.heal();
    sendSmallEdits(ofSeconds(1));

    network.hold(D, F);
    network.hold(E, F);
    for (int edit = 0; edit < 30; edit++) {
      confirmVia(D, annotate("aurora", 3_900));
    }
    network.heal();
    // F votes in a hash comparison. E's acknowledgement of that vote may reveal an entry that D is
    // about to send lazily, and F fetches it 30 ms later. That explains one fetch, of nothing older
    // than the comparison's request and three votes.
    long comparedAt = -EDITS_PER_SECOND;
    for (long edit = 0; edit < 2 * EDITS_PER_SECOND; edit++) {
      long comparisons = comparisons();
      long before = count(F, TAIL_ENTRIES_FETCHED);
      sendSmallEdits(GAP);
      long fetched = count(F, TAIL_ENTRIES_FETCHED) - before;
      if (edit >= EDITS_PER_SECOND && fetched > 0) {
        long editsSince = edit - comparedAt;
        assertThat(GAP.multipliedBy(editsSince)).isBetween(ofMillis(30), ofMillis(50));
        assertThat(fetched).isLessThanOrEqualTo(4 + editsSince);
        comparedAt = -EDITS_PER_SECOND;
      }
      if (comparisons() > comparisons) {
        comparedAt = edit;
      }
    }

    assertThat(fleet.server(F).metric("slow")).isOne();
  }

  @Test
  void itsSendersDoNotFloodIt() {
    beginWithNarrow(D);
    long before = resentBytes();

    keepBusy(ofSeconds(2));

    assertThat(resentBytes() - before).isLessThan(4 * NARROW_BYTES);
  }

  @Test
  void itStillMakesAMajority() {
    beginWithNarrow(D);
    fleet.crash(F);
    network.narrow(D, 10 * NARROW_BYTES);

    confirmVia(E);
    assertThat(fleet.server(D).metric("slow")).isOne();

    recover();
  }

  @Test
  void aNetworkThatIsSlowEverywhereMakesNobodySlow() {
    begin(FIVE);
    for (ServerId from : board.roster()) {
      board.roster().forEach(to -> network.delay(from, to, 110 * MILLIS));
    }

    for (int i = 0; i < 200; i++) {
      board.roster().forEach(this::attemptVia);
      fleet.runFor(MOMENT);
      assertThat(fleet.servers()).allMatch(server -> server.metric("slow") == 0);
    }
  }

  @Test
  void oneThatWakesFarBehindForwardsEdits() {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));
    fleet.pause(F);
    keepBusy(ofSeconds(3));
    network.narrow(F, 10 * NARROW_BYTES);
    fleet.resume(F);
    fleet.runFor(MOMENT);

    assertThat(timeOf(() -> confirmVia(F))).isLessThan(ofMillis(500));
  }

  @Test
  void oneThatIsLeftOutOfTheViewDoesNotSitOnEdits() {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));
    fleet.pause(D);
    keepBusy(ofSeconds(3));
    network.narrow(D, 10 * NARROW_BYTES);
    // It takes this one before it finds out that it has slept.
    var edit = attemptVia(D);
    fleet.runFor(MOMENT);
    fleet.resume(D);

    assertThat(timeOf(() -> fleet.runUntil(edit::isConfirmed))).isLessThan(ofMillis(500));
  }

  @Test
  void aStrangerIsServedThoughItFirstHearsOfEachMemberThatItIsSlow() {
    fleet = SimulatedFleet.withSeed(7, FleetLayout.of(9));
    board = fleet.createBoard("north-quay", D, E, F);
    fleet.runFor(ofSeconds(40));
    fleet.pause(D, E, F);
    fleet.runFor(ofSeconds(1));
    fleet.resume(D, E, F);
    fleet.runFor(ofSeconds(2));
    assertThat(board.roster()).allMatch(member -> fleet.server(member).metric("slow") == 1);

    assertThat(answerTo(attemptVia(H))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void itDoesNotRefuseABoardThatHasItsMajorityForOverThreeSeconds() {
    beginWithNarrow(D);
    var attempts = new ArrayList<Submission>();

    for (int i = 0; i < 8; i++) {
      attempts.add(attemptVia(D));
      keepBusy(ofMillis(500));
    }

    assertThat(attempts)
        .anyMatch(edit -> !edit.isAnswered() || !(edit.lastAnswer() instanceof Answer.Refused));
  }

  @Test
  void itGetsTheEditsOfClientsThatStayConfirmed() {
    beginWithNarrow(D);
    attemptVia(D);
    keepBusy(ofSeconds(2));

    SimulatedClient planner = fleet.planner("omar").via(D).withAttempts(1);
    var edit = planner.withTimeout(ofSeconds(3)).submit(board);
    keepBusy(ofSeconds(3));

    assertThat(edit.answers()).singleElement().isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void itRefusesNothingWhileAnotherServerHandsOver() {
    beginWithNarrow(D);
    fleet.server(F).terminate(ofSeconds(5).toNanos(), () -> {});
    keepBusy(ofSeconds(1));

    var edit = attemptVia(D);
    keepBusy(ofSeconds(1));

    assertThat(edit.answers()).noneMatch(answer -> answer instanceof Answer.Refused);
  }

  @Test
  void itRefusesNothingWhileAnotherServerIsBeingDrained() {
    fleet = SimulatedFleet.withSeed(7, FleetLayout.of(9));
    board = fleet.createBoard("north-quay", D, E, F);
    fleet.createBoard("south-quay", G, H, I);
    confirmVia(D, book("aurora", "B1", 0, 10));
    fleet.crash(H, I); // So that the drain lasts.
    fleet.ask(new Command.Drain(G), A);
    fleet.runFor(ofSeconds(1));
    fleet.network().narrow(D, NARROW_BYTES);
    keepBusy(ofSeconds(4));

    var edit = attemptVia(D);
    keepBusy(ofSeconds(1));

    assertThat(edit.answers()).noneMatch(answer -> answer instanceof Answer.Refused);
  }

  private long comparisons() {
    return fleet.servers().stream().mapToLong(server -> server.metric("audits_called_total")).sum();
  }

  private long resentBytes() {
    return fleet.servers().stream().mapToLong(server -> server.metric("resent_bytes_total")).sum();
  }

  private void beginWithNarrow(ServerId server) {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));
    network.narrow(server, NARROW_BYTES);
    keepBusy(ofSeconds(4));
  }

  private void sendSmallEdits(Duration duration) {
    for (long i = 0; i < duration.dividedBy(GAP); i++) {
      attemptVia(D);
      fleet.runFor(GAP);
    }
  }

  private void keepBusy(Duration duration) {
    for (long i = 0; i < duration.dividedBy(GAP); i++) {
      ServerId via = i % 2 == 0 || !fleet.server(F).isRunning() ? E : F;
      fleet.planner("crew").via(via).withAttempts(1).submit(board, annotate("aurora", 3_900));
      fleet.runFor(GAP);
    }
  }
}
