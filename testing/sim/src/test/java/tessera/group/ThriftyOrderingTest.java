package tessera.group;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.RarePath.TAIL_ENTRIES_FETCHED;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.sim.fleet.Submission;

/** Tests a sequencer that is busy enough to send new entries only to a bare majority. */
final class ThriftyOrderingTest extends GroupScenario {
  private static final List<ServerId> FOLLOWERS = List.of(E, F, G, H);

  /** Enough edits in a row to make the sequencer's server count as busy. */
  private static final int WARM_UP = 60;

  @Test
  void anEditOfFiveReplicasCostsUnderSixDatagramsAndReachesAllWithinOneLazyWait() {
    begin(FIVE);
    confirmManyVia(D, WARM_UP);
    long sent = datagramsSent();
    long fetched = count(TAIL_ENTRIES_FETCHED);

    confirmManyVia(D, 300);

    assertThat(datagramsSent() - sent).isLessThan(6 * 300);
    fleet.runFor(ofMillis(55));
    board.deliverDeferred();
    FOLLOWERS.forEach(member -> assertThat(board.on(member).seq()).isEqualTo(WARM_UP + 300));
    assertThat(count(TAIL_ENTRIES_FETCHED)).isEqualTo(fetched);
  }

  @Test
  void aFollowerThatPausesDelaysOnlyTheFirstEditAndOnlyByTheHedge() {
    for (ServerId paused : List.of(E, F)) {
      begin(THREE);
      confirmManyVia(D, WARM_UP);
      long hedges = fleet.server(D).metric("order_hedges_total");
      fleet.pause(paused);

      assertThat(timeOf(() -> confirmVia(D))).isLessThan(ofMillis(25));
      confirmManyVia(D, 30);

      assertThat(fleet.server(D).metric("order_hedges_total") - hedges).isLessThan(5);
    }
  }

  @Test
  void aSequencerWhoseMajoritiesAreQuickPassesAPausedFollowerBySooner() {
    begin(THREE);
    confirmManyVia(D, 1_500);
    int late = 0;
    for (ServerId paused : List.of(E, F, E, F)) {
      fleet.pause(paused);
      long hedges = fleet.server(D).metric("order_hedges_total");
      Submission edit = submitVia(D);
      BooleanSupplier hasHedged = () -> fleet.server(D).metric("order_hedges_total") > hedges;
      Duration passing =
          timeOf(() -> fleet.runUntil(() -> edit.isConfirmed() || hasHedged.getAsBoolean()));
      assertThat(passing).isLessThan(ofMillis(8));
      Duration rest = timeOf(() -> fleet.runUntil(edit::isConfirmed));
      assertThat(passing.plus(rest)).isLessThan(ofMillis(20));
      late += passing.plus(rest).compareTo(ofMillis(8)) < 0 ? 0 : 1;
      fleet.resume(paused);
      confirmManyVia(D, 30);
    }
    assertThat(late).as("edits that met one of a disk's rare slow syncs").isLessThan(2);
  }

  @Test
  void aWatcherOnAnyFollowerSeesEachEditAtOnce() {
    for (ServerId watched : FOLLOWERS) {
      begin(FIVE);
      confirmManyVia(D, WARM_UP);
      fleet.planner("wen").via(watched).watch(board, OptionalLong.empty(), true);
      fleet.runFor(MOMENT);

      for (int i = 0; i < 300; i++) {
        long seq = confirmVia(D).seq();
        assertThat(timeOf(() -> fleet.runUntil(() -> board.on(watched).seq() >= seq)))
            .isLessThan(ofMillis(5));
      }
    }
  }

  @Test
  void anEditOrAReadThroughAnyFollowerDoesNotWaitForALazyMessage() {
    begin(FIVE);
    confirmManyVia(D, WARM_UP);

    for (int i = 0; i < 40; i++) {
      ServerId follower = FOLLOWERS.get(i % FOLLOWERS.size());
      assertThat(timeOf(() -> confirmVia(follower))).isLessThan(ofMillis(25));

      confirmVia(D);
      submitVia(D);
      Submission read = fleet.planner("rui").via(follower).read(board);
      Duration waited = timeOf(() -> answerTo(read));
      assertThat(waited).isLessThan(ofMillis(25));
    }
    recover();
  }

  @Test
  void anEditThatOnlyABareMajorityWasSentOutlivesTheSequencer() {
    begin(FIVE);
    confirmManyVia(D, WARM_UP);
    Submission edit = confirmVia(D);

    fleet.crash(D);
    fleet.runUntil(() -> board.hasView(E, F, G, H));

    FOLLOWERS.forEach(
        member -> assertThat(board.on(member).appliedEdits()).containsOnlyOnce(edit.id()));
  }

  @Test
  void lazyFollowersNoticeTheirSequencersPauseAsSoonAsTheOthers() {
    for (int edits = 80; edits < 120; edits += 4) {
      begin(FIVE);
      for (int i = 0; i < edits; i++) {
        attemptVia(D);
        fleet.runFor(ofMillis(23));
      }

      fleet.pause(D);

      assertThat(timeOf(() -> fleet.runUntil(() -> board.hasView(E, F, G, H))))
          .isLessThan(ofMillis(260));
    }
  }

  private long datagramsSent() {
    return board.roster().stream()
        .mapToLong(server -> fleet.server(server).metric("datagrams_sent_total"))
        .sum();
  }
}
