package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.RarePath.TOKENS_PASSED;
import static tessera.sim.world.RarePath.VIEWS_INSTALLED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.group.api.Group;

/** Tests that a group works around a server with a late disk, a narrow link or a broken one. */
final class SickServerTest extends GroupScenario {
  private static final Duration GAP = ofMillis(10);

  /** Work takes no time in this simulator, so these servers are told that they never rest. */
  private List<ServerId> saturated = List.of();

  @Test
  void aServerWithLateSyncsGivesUpItsTokenUntilTheyAreQuickAgain() {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));

    fleet.server(D).disk().slowDown(100 * MILLIS);
    keepBusy(ofSeconds(2), 10);
    assertThat(board.hasSequencer(D)).isFalse();

    fleet.server(D).disk().slowDown(0);
    fleet.runUntil(() -> board.hasSequencer(D));
  }

  @Test
  void disksThatAreAllLateMakeNobodySlow() {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));

    fleet.servers().forEach(server -> server.disk().slowDown(100 * MILLIS));
    keepBusy(ofSeconds(4), 10);

    assertThat(fleet.servers()).allMatch(server -> server.metric("slow") == 0);
  }

  /** Until an upgrade is finalized, heartbeats do not say how the others fare. */
  @Test
  void nobodyIsComparedWithServersThatTellNothing() {
    beginOnRelease(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));

    saturated = fleet.serverIds();
    keepBusy(ofSeconds(4), 10);
    assertThat(fleet.servers()).allMatch(server -> server.metric("slow") == 0);

    saturated = List.of();
    fleet.servers().forEach(server -> server.disk().slowDown(100 * MILLIS));
    keepBusy(ofSeconds(4), 10);
    assertThat(fleet.servers()).allMatch(server -> server.metric("slow") == 0);
  }

  @Test
  void oneSlowSyncMakesNobodySlow() {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));

    fleet.server(D).disk().stall(true);
    keepBusy(ofMillis(400), 10);
    fleet.server(D).disk().stall(false);
    keepBusy(ofMillis(200), 10);

    assertThat(fleet.server(D).metric("slow")).isZero();
  }

  @Test
  void aServerThatIsBehindShedsItsWorkOnlyIfTheOthersHaveTimeForIt() {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));
    saturated = fleet.serverIds();
    keepBusy(ofSeconds(4), 10);

    List.of(E, F).forEach(from -> network.delay(from, D, 250 * MILLIS));
    for (int second = 0; second < 4; second++) {
      keepBusyVia(List.of(E, F), ofSeconds(1), 3_900);
      assertThat(fleet.server(D).metric("slow")).isZero();
    }

    saturated = List.of(D);
    keepBusyVia(List.of(E, F), ofSeconds(3), 3_900);
    assertThat(fleet.server(D).metric("slow")).isOne();
  }

  @Test
  void aServerWhoseLinkIsNarrowShedsItsWorkHoweverBusyTheOthersAre() {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));
    saturated = fleet.serverIds();
    keepBusy(ofSeconds(4), 10);

    network.narrow(D, 40_000);
    keepBusyVia(List.of(E, F), ofMillis(1_500), 3_900);

    assertThat(board.hasSequencer(E) || board.hasSequencer(F)).isTrue();
  }

  @Test
  void aServerKeepsItsTokenAfterOnePauseButNotAfterTwo() {
    begin(THREE);
    confirmVia(D);

    pauseUnreplaced();
    assertThat(board.hasSequencer(D)).isTrue();

    fleet.runFor(ofSeconds(12));
    pauseUnreplaced();
    assertThat(board.hasSequencer(D)).isFalse();
  }

  /** The other members do not reach each other meanwhile, and so cannot replace the sequencer. */
  private void pauseUnreplaced() {
    network.cut(E, F);
    fleet.pause(D);
    fleet.runFor(ofSeconds(1));
    fleet.resume(D);
    fleet.runFor(ofMillis(500));
    network.heal();
    fleet.runFor(ofSeconds(2));
  }

  @Test
  void aServerOnRationsStillCountsAndItsDeathIsStillNoticed() {
    begin(THREE);
    fleet.crash(F);
    confirmVia(D);
    fleet.runFor(ofSeconds(1));
    long suspicions = fleet.server(D).metric("suspicions_total");

    keepBacklogged(E, ofSeconds(3));
    long sent = fleet.server(E).metric("datagrams_sent_total");
    keepBacklogged(E, ofSeconds(3));
    assertThat(fleet.server(E).metric("datagrams_sent_total") - sent).isLessThan(30);
    confirmVia(D);
    fleet.runFor(ofSeconds(12));
    assertThat(fleet.server(D).metric("suspicions_total")).isEqualTo(suspicions);
    assertThat(timeOf(() -> confirmVia(D))).isLessThan(ofMillis(50));

    keepBacklogged(E, ofSeconds(3));
    fleet.pause(E);
    fleet.runFor(ofSeconds(6));
    assertThat(awaitedBy(D)).contains(E);
  }

  private void keepBacklogged(ServerId server, Duration duration) {
    fleet.server(server).backlogFor(duration.toNanos());
    fleet.runFor(duration);
  }

  @Test
  void aServerThatReturnsGetsItsTokenBackOnlyWhenItHasTime() {
    begin(THREE);
    confirmVia(D, book("aurora", "B1", 0, 10));
    fleet.crash(D);
    confirmVia(E);
    fleet.restart(D);

    saturated = List.of(D);
    keepBusyVia(List.of(E), ofSeconds(25), 10);
    assertThat(board.on(D).status()).isEqualTo(Group.Status.MEMBER);
    assertThat(board.hasSequencer(D)).isFalse();

    fleet.runUntil(() -> board.hasSequencer(D));
  }

  @Test
  void aWipedServerThatCannotReachTheSequencerIsAdmittedByAnotherMember() {
    begin(THREE);
    confirmVia(D);

    network.cut(D, F);
    fleet.crash(F);
    fleet.wipe(F);
    fleet.restart(F);
    fleet.runFor(ofSeconds(25));

    assertThat(board.on(F).status()).isEqualTo(Group.Status.MEMBER);
    assertStaysAsItIs();
    network.heal();
    fleet.runUntil(() -> board.hasSequencer(D));
  }

  @Test
  void aDrainEndsThoughTheSequencerCannotReachTheNewMember() {
    begin(THREE);
    confirmVia(D);
    fleet.ask(new Command.Drain(F), A);
    List<ServerId> candidates = List.of(A, B, C);
    candidates.forEach(server -> network.cut(D, server));

    fleet.runFor(ofSeconds(40));

    assertThat(board.roster()).hasSize(3).contains(D, E).containsAnyElementsOf(candidates);
    assertStaysAsItIs();
  }

  @Test
  void aDeadMemberMovesNoToken() {
    begin(FIVE);
    confirmVia(D);
    long passes = count(TOKENS_PASSED);

    fleet.crash(F);
    fleet.runFor(ofSeconds(25));
    fleet.restart(F);
    fleet.runFor(ofSeconds(25));

    assertThat(count(TOKENS_PASSED)).isEqualTo(passes);
  }

  @Test
  void aServerWhoseBoardWaitsForAnotherStillSuitsClients() {
    begin(THREE);
    confirmVia(D);

    fleet.crash(D, E, F);
    fleet.restart(D);
    fleet.runFor(AGES);

    var answers = new ArrayList<Boolean>();
    fleet.server(D).service().readiness(answers::add);
    fleet.server(D).service().readinessForClients(answers::add);
    assertThat(answers).containsExactly(false, true);
  }

  private void assertStaysAsItIs() {
    long changes = count(VIEWS_INSTALLED) + count(TOKENS_PASSED);
    fleet.runFor(ofSeconds(40));
    assertThat(count(VIEWS_INSTALLED) + count(TOKENS_PASSED)).isEqualTo(changes);
  }

  private void keepBusy(Duration duration, int noteBytes) {
    keepBusyVia(List.of(D), duration, noteBytes);
  }

  private void keepBusyVia(List<ServerId> servers, Duration duration, int noteBytes) {
    for (int i = 0; i < duration.dividedBy(GAP); i++) {
      ServerId via = servers.get(i % servers.size());
      fleet.planner("crew").via(via).withAttempts(1).submit(board, annotate("aurora", noteBytes));
      saturated.forEach(it -> fleet.server(it).stack().clock().addBusyNanos(GAP.toNanos()));
      fleet.runFor(GAP);
    }
  }
}
