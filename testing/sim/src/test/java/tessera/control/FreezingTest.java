package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.EventQueue.MILLIS;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.Submission;

/** Tests what a working side does once it hears that the board has gone on from F without it. */
class FreezingTest extends NorthScenario {
  private static final String OP = "{\"op\":\"equip\",\"addBerths\":[\"late\"]}";

  @Test
  void aFrozenReplicaShowsItsLogButRefusesEditsAndDefaultReads() {
    freezeWithoutRelease();

    for (ServerId via : List.of(D, E)) {
      assertThat(add("late", via)).isInstanceOf(Answer.Refused.class);
      assertThat(ask(new Request.Read("north", OptionalLong.empty()), via))
          .isInstanceOf(Answer.Refused.class);
      assertThat(ask(new Request.Read("north", OptionalLong.of(0)), via))
          .isInstanceOfSatisfying(
              Answer.Found.class,
              found -> assertThat(found.snapshot().stateJson()).asString().contains("working"));
    }
  }

  @Test
  void aFrozenReplicaDoesNotConfirmTheResendOfAnEditThatOnlyItsSideHas() {
    beginWithNorthOn(6, D, E, F);
    goOnAloneWithout(D, E);
    var edit = editOf("north");
    assertThat(ask(edit, D)).isInstanceOf(Answer.Confirmed.class);

    meetWithoutAnAnswer(List.of(D, E));

    assertThat(ask(edit, D)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void anEditThatIsUnderWayIsNotConfirmed() {
    beginWithNorthOn(6, D, E, F);
    goOnAloneWithout(D, E);
    fleet.server(E).stallDisk(true);
    Submission edit = fleet.planner("ines").via(D).withAttempts(1).submit(north, OP);
    fleet.runFor(Duration.ofMillis(20));

    groupOn(D).intend(groupOn(F).roster(), null);
    fleet.server(E).stallDisk(false);
    fleet.runUntil(edit::isAnswered);

    assertThat(edit.lastAnswer()).isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void aFrozenReplicaVotesForNoMove() {
    beginWithNorthOn(6, D, E, F);
    fleet.createBoard("east", D, E, A);
    freezeFromAWorkingBoard();

    assertThat(ask(editOf("east", "north"), D)).isNotInstanceOf(Answer.Confirmed.class);
    assertThat(ask(editOf("north", "east"), D)).isNotInstanceOf(Answer.Confirmed.class);

    assertThat(stateOf("east", D)).doesNotContain("late");
  }

  @Test
  void replicasThatRestartOutOfReachAreStillFrozen() {
    freezeWithoutRelease();
    fleet.network().partition(List.of(D, E));

    fleet.restart(D, E);
    fleet.runFor(NOTICED);
    Stream.of(D, E).forEach(id -> fleet.server(id).inNextTurn(groupOn(id)::vouch));
    fleet.runFor(NOTICED);

    assertThat(List.of(D, E)).allMatch(id -> groupOn(id).isFrozen());
    assertThat(add("late", D)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void frozenReplicasDoNotFloodEachOtherWhileTheyWait() {
    freezeWithoutRelease();
    long before = fleet.server(D).metric("datagrams_sent_total");

    fleet.runFor(NOTICED);

    assertThat(groupOn(D).isFrozen()).isTrue();
    assertThat(fleet.server(D).metric("datagrams_sent_total") - before).isLessThan(1_000);
  }

  /** F cannot grow without the directory, so it answers every question and releases nobody. */
  @Test
  void aSoleSurvivorReleasesNobodyAndIsNotFlooded() {
    freezeWithoutRelease();
    List.of(D, E).forEach(server -> fleet.network().repair(server, F));
    fleet.runFor(AGES);
    long before = fleet.server(F).metric("datagrams_sent_total");

    fleet.runFor(NOTICED);

    assertThat(List.of(D, E)).allMatch(id -> groupOn(id).isFrozen());
    assertThat(fleet.server(F).metric("datagrams_sent_total") - before).isLessThan(1_000);
    fleet.network().heal();
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before");
  }

  @Test
  void aMemberThatHearsTheSurvivorFreezesItsPeer() {
    beginWithNorthOn(6, D, E, F);
    goOnAloneWithout(D, E);

    meetWithoutAnAnswer(List.of(E));
    fleet.runFor(Duration.ofMillis(100));

    assertThat(groupOn(D).isFrozen()).isTrue();
    assertThat(groupOn(D).status()).isEqualTo(Group.Status.STALLED);
  }

  /** D and E are paused for as long as F is away, so they never suspect it. */
  @Test
  void aWorkingSideThatHasPassedItsTokenToTheSurvivorIsKept() {
    beginWithNorthOn(6, D, F, E);
    // F is still heard at first, since no token is passed to a server whose heartbeat is overdue.
    fleet.network().cutOneWay(D, F);
    fleet.network().cutOneWay(E, F);
    confirmAddition("working", D);
    fleet.server(D).terminate(AGES.multipliedBy(4).toNanos(), () -> {});
    fleet.runUntil(() -> F.equals(groupOn(E).sequencer()));
    fleet.network().cut(D, F);
    fleet.network().cut(E, F);
    fleet.pause(D, E);
    fleet.runFor(NOTICED);
    acceptLossOf(D, E);
    fleet.runFor(NOTICED);

    fleet.network().heal();
    fleet.resume(D, E);
    fleet.runFor(AGES);

    assertThat(stateVia(F)).contains("before").doesNotContain("working");
    assertConfirmedEditsAreKept(F);
  }

  @Test
  void aLearnerWithoutAStateReleasesNobody() {
    partWithAnEmptyLearner();

    meetWithoutAnAnswer(List.of(D, E, G));
    List.of(D, E, G).forEach(server -> fleet.network().repair(server, H));
    fleet.runFor(NOTICED);

    assertThat(List.of(D, E, G)).allMatch(id -> groupOn(id).isFrozen());
    fleet.network().heal();
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before");
  }

  @Test
  void aServerThatJoinsTheSurvivorDuringTheMeetingKeepsItsEdit() {
    partWithAnEmptyLearner();
    meetWithoutAnAnswer(List.of(D, E, G));
    for (ServerId from : List.of(D, E, G)) {
      List.of(D, E, G).forEach(to -> fleet.network().delay(from, to, 200 * MILLIS));
      fleet.network().repair(from, F);
    }

    fleet.network().repair(F, H);
    fleet.runFor(NOTICED);
    confirmAddition("racing", H);
    fleet.network().heal();
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before", "racing");
  }

  @Test
  void aMemberThatHearsTheSurvivorBeforeItsPeerLosesNothing() {
    beginWithNorthOn(6, D, E, F);
    goOnWithout(List.of(D, E), D, E);
    fleet.network().cut(D, E);
    fleet.runFor(NOTICED);

    fleet.network().repair(D, F);
    fleet.runUntil(() -> !north.isOn(D) || groupOn(D).isFrozen() || groupOn(D).roster().era() > 0);
    fleet.network().heal();
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before");
  }

  @Test
  void aSideThatWasHalfOfTheRosterDoesNotStopTheSurvivors() {
    beginWithNorthOn(7, D, E, F, G);
    fleet.network().partition(List.of(D, E));
    fleet.runFor(NOTICED);
    acceptLossOf(D, E);
    fleet.runFor(NOTICED);

    fleet.network().heal();
    fleet.runFor(NOTICED);

    assertThat(groupOn(F).status()).isEqualTo(Group.Status.MEMBER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSoleSurvivorThatHasRestartedGoesOnAfterAVouch(boolean isEdited) {
    beginWithNorthOn(6, D, E, F);
    goOnAloneWithout(D, E);
    if (isEdited) {
      confirmAddition("chosen", F);
    }
    fleet.restart(F);
    fleet.runFor(NOTICED);

    fleet.network().heal();
    fleet.runFor(AGES);
    order(new Command.Vouch(F, "north", true), F);
    fleet.runFor(AGES);

    assertNorthGoesOnWith(isEdited ? new String[] {"before", "chosen"} : new String[] {"before"});
  }

  /** The survivor has no other server to grow to, so it must be given the frozen ones. */
  @Test
  void aFrozenReplicaThatIsInvitedJoinsEmpty() {
    beginWithNorthOn(6, D, E, F);
    goOnAloneWithout(D, E);
    meetWithoutAnAnswer(List.of(D, E));
    fleet.network().repair(D, F);

    Group survivor = groupOn(F);
    fleet.runUntil(
        () -> {
          survivor.intend(survivor.roster(), survivor.roster().with(D));
          return north.isOn(D) && groupOn(D).status() == Group.Status.MEMBER;
        });

    assertThat(stateVia(D)).contains("before").doesNotContain("working");
    fleet.network().heal();
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before");
  }

  private Request.Edit editOf(String... boards) {
    byte[] ops = ("[" + OP + "]").getBytes(UTF_8);
    List<Request.Part> parts = Stream.of(boards).map(it -> new Request.Part(it, ops)).toList();
    return new Request.Edit("s", boards[0], 1, fleet.server(D).wallMillis(), 0, parts);
  }

  private void freezeWithoutRelease() {
    beginWithNorthOn(6, D, E, F);
    freezeFromAWorkingBoard();
  }

  private void freezeFromAWorkingBoard() {
    goOnAloneWithout(D, E);
    meetWithoutAnAnswer(List.of(D, E));
    fleet.runFor(NOTICED);
  }

  /** H was wiped. F has invited it, but cannot send it the board. */
  private void partWithAnEmptyLearner() {
    beginWithNorthOn(8, D, E, G, F, H);
    fleet.wipe(H);
    goOnWithout(List.of(D, E, G), D, E, G, H);
    fleet.restart(H);
    fleet.runUntil(() -> fleet.server(H).replica(groupOn(F).id()).isPresent());
    fleet.network().cut(F, H);
  }

  /** Each of the servers hears of the new era, but its question waits on the wire. */
  private void meetWithoutAnAnswer(List<ServerId> working) {
    for (ServerId server : working) {
      fleet.network().repair(server, F);
      fleet.runUntil(() -> groupOn(server).isFrozen());
      fleet.network().hold(server, F);
    }
  }

  /** F loses the directory as soon as its era has begun, and so stays alone. */
  private void goOnAloneWithout(ServerId... working) {
    fleet.network().partition(List.of(working));
    fleet.runFor(NOTICED);
    acceptLossOf(working);
    List.of(A, B, C).forEach(server -> fleet.network().cut(F, server));
    editOnTheWorkingSide();
    assertThat(groupOn(F).roster().servers()).containsExactly(F);
  }

  private void goOnWithout(List<ServerId> working, ServerId... lost) {
    fleet.network().partition(working);
    fleet.runFor(NOTICED);
    acceptLossOf(lost);
    editOnTheWorkingSide();
  }

  private void editOnTheWorkingSide() {
    fleet.runFor(NOTICED);
    confirmAddition("working", D);
    fleet.runFor(NOTICED);
  }
}
