package tessera.group;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.RarePath.QUORUM_FORCED;
import static tessera.sim.world.RarePath.REPLICAS_RETIRED;
import static tessera.sim.world.RarePath.REPLICAS_REVIVED;
import static tessera.sim.world.RarePath.ROSTERS_CARRIED_ON;
import static tessera.sim.world.RarePath.ROSTERS_PROPOSED;
import static tessera.sim.world.RarePath.ROSTERS_WITHDRAWN;
import static tessera.sim.world.RarePath.TOKENS_PASSED;
import static tessera.sim.world.RarePath.TOMBSTONES_SHOWN;
import static tessera.sim.world.RarePath.VIEWS_INSTALLED;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/**
 * Tests roster changes. The board starts on D, E and F. G is the only server that holds nothing, so
 * it becomes the newcomer.
 */
final class RosterChangeTest extends GroupScenario {
  @BeforeEach
  void beginWithOneToSpare() {
    begin(THREE);
    SimulatedServer spare = fleet.addServer();
    fleet.runUntil(() -> spare.isReady());
  }

  @Test
  void aRosterThatADeadCoordinatorLeftHalfInstalledIsCarriedOn() {
    Submission edit = confirmVia(D);
    proposeG();

    // E alone logs the view that brings G in.
    network.cut(D, F);
    network.cut(D, G);
    network.partition(List.of(E), true, false);
    fleet.runFor(MOMENT);
    fleet.crash(D);
    assertThat(board.roster()).containsExactly(D, E, F);
    network.heal();

    fleet.runUntil(() -> board.hasView(E, F, G));
    assertThat(count(ROSTERS_CARRIED_ON)).isPositive();
    assertThat(board.roster()).containsExactly(D, E, F, G);
    assertThat(board.on(G).appliedEdits()).containsOnlyOnce(edit.id());
    recover();
  }

  @Test
  void aRosterThatOnlyItsDeadCoordinatorLoggedComesToNothing() {
    proposeG();
    network.partition(List.of(D));
    fleet.runFor(MOMENT);
    fleet.crash(D, G);
    network.heal();

    confirmVia(E);

    fleet.runUntil(() -> board.hasView(E, F));
    assertThat(board.roster()).containsExactly(D, E, F);
    recover();
  }

  @Test
  void aNewcomerThatFailsBeforeItsFirstFlushLeavesRoomForTheLossOfADisk() {
    proposeG();
    fleet.crash(G);
    fleet.runFor(AGES);

    fleet.wipe(E);
    fleet.restart(E);
    fleet.runFor(AGES);

    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  @Test
  void aMemberThatIsPassedTheTokenGoesOnThoughNobodyHeardThatTheRosterIsInstalled() {
    List<ServerId> others = List.of(E, F, G);
    others.forEach(other -> network.delay(other, D, LAZY_MOMENT.toNanos()));
    confirmManyVia(D, 20);
    proposeG();
    runUntilNext(D, VIEWS_INSTALLED);

    // D's notices are lost. It passes the token on, and fails before it would repeat them.
    others.forEach(other -> network.cutOneWay(D, other));
    fleet.runFor(Duration.ofMillis(1));
    others.forEach(other -> network.repairOneWay(D, other));
    fleet.server(D).stallDisk(true);
    fleet.server(D).terminate(0, () -> {});
    runUntilNext(D, TOKENS_PASSED);
    fleet.runFor(Duration.ofMillis(1));
    fleet.crash(D);
    fleet.runFor(AGES);

    assertThat(answerTo(attemptVia(E))).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  @Test
  void aNewcomerThatIsOnlyDistantIsAdmitted() {
    for (ServerId member : List.of(D, E, F)) {
      network.delay(G, member, Duration.ofMillis(250).toNanos());
    }
    proposeG();

    fleet.runUntil(() -> board.roster().contains(G));
    recover();
  }

  @Test
  void aNewcomerThatRestartsKeepsTheViewThatWasInstalledOnItsWord() {
    proposeG();
    network.cut(D, F);
    fleet.runUntil(() -> board.roster().contains(G));
    network.partition(List.of(G));

    fleet.restart(G);
    fleet.runFor(AGES);

    assertThat(board.on(G).replica().group().roster().servers()).containsExactly(D, E, F);
    assertThat(count(G, REPLICAS_RETIRED)).isZero();
    recover();
  }

  @Test
  void aLeaverThatAsksToJoinDoesNotRestartTheSlowFlushOfTheViewThatRemovesIt() {
    order(new Command.Drain(F));
    fleet.runUntil(() -> count(ROSTERS_PROPOSED) == 1);
    long proposed = count(D, VIEWS_PROPOSED);

    // The view that removes F needs E, whose sync takes long, though E is not known to be slow.
    fleet.server(E).disk().stall(true);
    fleet.runFor(Duration.ofMillis(800));
    assertThat(board.roster()).contains(F);
    fleet.server(E).disk().stall(false);

    fleet.runFor(Duration.ofSeconds(60));
    assertThat(board.roster()).hasSize(3).doesNotContain(F);
    assertThat(count(D, VIEWS_PROPOSED)).isEqualTo(proposed);
    confirmVia(D);
    recover();
  }

  @Test
  void aLeaverStandsInForASlowMemberInTheViewThatRemovesIt() {
    fleet.pause(E);
    fleet.runFor(Duration.ofSeconds(1));
    for (int edit = 0; edit < 100; edit++) {
      confirmVia(D, book("aurora", "B1", 0, 10), annotate("aurora", 3_500), cancel("aurora"));
    }
    network.narrow(E, 20_000);
    fleet.resume(E);

    // E would take many seconds to fetch up to the cut.
    order(new Command.Drain(F));
    fleet.runUntil(() -> count(ROSTERS_PROPOSED) == 1);
    long proposed = count(D, VIEWS_PROPOSED);
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(board.roster()).hasSize(3).doesNotContain(F);
    confirmVia(D);

    fleet.runFor(Duration.ofSeconds(60));
    assertThat(count(D, VIEWS_PROPOSED))
        .as("one drops F, and one takes E back once its link is free")
        .isLessThanOrEqualTo(proposed + 2);
    assertThat(board.hasView(D, E, C)).isTrue();
    confirmVia(D);
    recover();
  }

  @Test
  void aSleeperLearnsFromATombstoneThatItsRosterIsOver() {
    fleet.crash(F);
    order(new Command.Drain(D));
    fleet.runUntil(() -> !board.isOn(D));
    fleet.runFor(MOMENT);
    fleet.restart(D);

    // F can ask only D, the two of them a majority of the roster that it knows.
    network.partition(List.of(D, F));
    fleet.restart(F);
    fleet.runFor(AGES);

    assertThat(count(D, TOMBSTONES_SHOWN)).isPositive();
    assertThat(board.isOn(D)).isFalse();
    assertThat(board.on(F).replica().group().roster().servers()).containsExactly(E, F, G);
    recover();
  }

  @Test
  void aServerThatIsRemovedAndAddedAgainInOneLifeDoesNotTakeItsOldMessagesForNew() {
    confirmManyVia(D, 3);
    order(new Command.Drain(D));
    fleet.runUntil(() -> !board.isOn(D));
    order(new Command.Undrain(D));

    order(new Command.Drain(G));
    fleet.runUntil(() -> board.hasView(D, E, F));
    Submission edit = confirmVia(D);

    assertThat(count(D, REPLICAS_REVIVED)).isPositive();
    assertThat(edit.seq()).isEqualTo(4);
    recover();
  }

  @Test
  void aDecreeWaitsForEverySurvivorAndGoesOnFromTheFurthest() {
    growToFour();
    network.cut(D, G);
    network.partition(List.of(G));
    Submission edit = confirmVia(F);
    fleet.wipe(D, E);
    network.heal();
    assertStuck(F, G);

    fleet.order(new Command.AcceptLoss(List.of(D, E), board.name(), true), A, 1);
    fleet.runUntil(() -> board.on(F).replica().group().roster().isDecreed());
    fleet.crash(G);
    assertStuck(F);
    fleet.restart(G);

    fleet.runUntil(() -> board.hasView(F, G));
    assertThat(count(QUORUM_FORCED)).isPositive();
    assertThat(board.on(G).appliedEdits()).containsOnlyOnce(edit.id());
    recover();
  }

  /** G's command sticks at one of its steps, of which the last is the change of the directory. */
  @ParameterizedTest
  @ValueSource(ints = {10, 30, 50, 70, 90, 110, 130})
  void anAcceptedLossThatArrivesLateDoesNotBefallALaterRoster(int afterMillis) {
    fleet.wipe(D, E);
    fleet.restart(D, E); // The survey does not wait for them.
    fleet.runFor(AGES);
    var loss = new Command.AcceptLoss(List.of(D, E), board.name(), true);
    fleet.ask(new Command.Status(), G);
    List.of(A, B, C).forEach(server -> network.delay(G, server, 20 * MILLIS));
    fleet.order(loss, G, 1);
    fleet.runFor(Duration.ofMillis(afterMillis));
    List.of(A, B, C).forEach(server -> network.hold(G, server));
    fleet.runFor(Duration.ofMillis(200));
    if (board.epoch() == 0) {
      order(loss);
    }
    fleet.runUntil(() -> board.roster().size() == 3 && board.isCaughtUp());
    long epoch = board.epoch();

    board.roster().stream()
        .filter(other -> !other.equals(F))
        .forEach(other -> network.cut(F, other));
    confirmVia(board.roster().get(1));
    fleet.runUntil(() -> board.on(F).status() == Group.Status.STALLED);
    List.of(A, B, C).forEach(server -> network.repair(G, server));
    fleet.runFor(AGES);

    assertThat(requireNonNull(fleet.server(A).directory().board(board.name())).roster().era())
        .isOne();
    assertThat(board.on(F).replica().group().roster().epoch()).isEqualTo(epoch);
    recover();
  }

  @Test
  void aSoleSurvivorsWrongClockExpiresNothing() {
    fleet.server(F).setClock(Duration.ofDays(1).toMillis());
    fleet.wipe(D, E);
    fleet.runFor(AGES);
    order(new Command.AcceptLoss(List.of(D, E), board.name(), true));
    fleet.runUntil(() -> board.hasView(F));

    assertThat(answerTo(attemptVia(A))).isInstanceOf(Answer.Refused.class);
    fleet.server(F).setClock(0);
    assertThat(answerTo(attemptVia(A))).isInstanceOf(Answer.Confirmed.class);
    assertThat(board.roster()).containsExactly(F);
    recover();
  }

  @Test
  void aLostDiskBesideANewcomerThatNeverLoggedItsViewWaitsForTheOperator() {
    Submission edit = confirmVia(D);
    proposeG();
    // Only a second proposal is installed without its newcomer.
    network.partition(List.of(G));
    runUntilNext(D, ROSTERS_WITHDRAWN);
    fleet.runFor(MOMENT);
    network.heal();
    runUntilNext(D, ROSTERS_PROPOSED);
    fleet.crash(G);
    fleet.runUntil(() -> board.roster().contains(G));
    fleet.runFor(MOMENT);

    fleet.wipe(D);
    fleet.restart(D, G);
    assertStuck(E, F);
    assertThat(awaitedBy(E)).containsExactly(D, G);

    order(new Command.AcceptLoss(List.of(D, G), board.name(), true));
    recover();
    assertThat(board.on(D).appliedEdits()).containsOnlyOnce(edit.id());
  }

  @Test
  void aLocalWatchOfAReplicaThatIsErasedWhileEmptyEndsWithItsBoardsName() {
    fleet.wipe(F);
    network.cut(F, D);
    network.cut(F, E);
    fleet.restart(F);
    fleet.runUntil(() -> !fleet.server(F).placement().next().isEmpty());
    network.heal();
    fleet.runUntil(() -> board.isOn(F));
    network.cut(F, D);
    network.cut(F, E);
    var watch = fleet.planner("wanda").via(F).watch(board, OptionalLong.empty(), true);
    fleet.runFor(MOMENT);

    fleet.requestDeletion(board, A);
    fleet.runUntil(() -> !board.isOn(F));
    fleet.runFor(MOMENT);

    assertThat(watch.events()).contains(new Event.Ended(board.name()));
  }

  /** Stops when D has logged the view that brings G in, and nobody has heard of it. */
  private void proposeG() {
    fleet.order(new Command.Resize(board.name(), 4), A, 1);
    runUntilNext(D, ROSTERS_PROPOSED);
  }

  private void growToFour() {
    proposeG();
    fleet.settle();
  }

  private void order(Command command) {
    assertThat(fleet.ask(command, A)).isInstanceOf(Report.class);
  }
}
