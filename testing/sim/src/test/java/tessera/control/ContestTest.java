package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;

/** Tests what may happen while a working side asks an unedited survivor, F, to give way. */
@SuppressWarnings("NullAway.Init") // Every story makes the board first.
class ContestTest extends TwoSidesScenario {
  private SimulatedBoard north;

  /** D and E are frozen for as long as F is away, so they never suspect it. */
  @Test
  void aWorkingSideGoesOnAlthoughItHasPassedItsTokenToTheSurvivor() {
    beginWithNorthOn(6, D, F, E);
    // F is still heard at first, since no token is passed to a server whose heartbeat is overdue.
    fleet.network().cutOneWay(D, F);
    fleet.network().cutOneWay(E, F);
    assertThat(add("working", D)).isInstanceOf(Answer.Confirmed.class);
    fleet.server(D).terminate(AGES.multipliedBy(4).toNanos(), () -> {});
    fleet.runUntil(() -> F.equals(groupOn(E).sequencer()));
    fleet.network().cut(D, F);
    fleet.network().cut(E, F);
    fleet.pause(D, E);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), F);
    fleet.runFor(NOTICED);

    fleet.network().heal();
    fleet.resume(D, E);
    fleet.runFor(AGES);

    assertThat(stateVia(F)).contains("before", "working");
  }

  @Test
  void aLearnerWithoutAStateDoesNotSpeakForTheSurvivor() {
    partWithAnEmptyLearner();

    meetWithoutAnAnswer(List.of(D, E, G));
    List.of(D, E, G).forEach(server -> fleet.network().repair(server, H));
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.runFor(AGES);

    assertEveryServerShows("before", "working");
  }

  /** The working side is slow to overtake, and H is ready to join F in the meantime. */
  @Test
  void aSurvivorThatHasConcededAddsNoServerThatWouldTakeAnEdit() {
    partWithAnEmptyLearner();
    meetWithoutAnAnswer(List.of(D, E, G));
    fleet.runFor(NOTICED);
    for (ServerId from : List.of(D, E, G)) {
      List.of(D, E, G).forEach(to -> fleet.network().delay(from, to, 200 * MILLIS));
      fleet.network().repair(from, F);
    }
    fleet.runUntil(() -> Stream.of(D, E, G).allMatch(id -> groupOn(id).rivalry() == null));
    List.of(D, E, G).forEach(server -> fleet.network().cut(server, F));

    fleet.network().repair(F, H);
    fleet.runFor(NOTICED);
    Answer answer = add("racing", H);
    fleet.network().heal();
    fleet.runFor(AGES);

    assertEveryServerShows(answer instanceof Answer.Confirmed ? "racing" : "working");
  }

  @Test
  void theMembersOfAWorkingSideDoNotFloodEachOtherWhileTheyWait() {
    beginWithNorthOn(6, D, E, F);
    goOnWithout(List.of(D, E), List.of(D, E));
    meetWithoutAnAnswer(List.of(D, E));
    long before = fleet.server(D).metric("datagrams_sent_total");

    fleet.runFor(NOTICED);

    assertThat(groupOn(D).rivalry()).isNotNull();
    assertThat(fleet.server(D).metric("datagrams_sent_total") - before).isLessThan(1_000);
  }

  @Test
  void aMemberServesAgainOnceAnotherHasWon() {
    beginWithNorthOn(6, D, E, F);
    goOnWithout(List.of(D, E), List.of(D, E));
    meetWithoutAnAnswer(List.of(E));

    fleet.network().repair(D, F);
    fleet.runFor(NOTICED);

    assertThat(groupOn(E).status()).isEqualTo(Group.Status.MEMBER);
  }

  @Test
  void aMemberThatHearsTheSurvivorJustBeforeItsPeerDoesNotYield() {
    beginWithNorthOn(6, D, E, F);
    goOnWithout(List.of(D, E), List.of(D, E));
    fleet.network().cut(D, E);
    fleet.runFor(NOTICED);

    fleet.network().repair(D, F);
    fleet.runUntil(
        () -> !north.isOn(D) || groupOn(D).rivalry() != null || groupOn(D).roster().era() > 0);
    fleet.network().heal();
    fleet.runFor(AGES);

    assertEveryServerShows("before", "working");
  }

  /** D and E are half of the roster, so they could never overtake. */
  @Test
  void aSideWithoutAMajorityOfItsOwnDoesNotStopTheSurvivors() {
    beginWithNorthOn(7, D, E, F, G);
    fleet.network().partition(List.of(D, E));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), F);
    fleet.runFor(NOTICED);

    fleet.network().heal();
    fleet.runFor(NOTICED);

    assertThat(groupOn(F).status()).isEqualTo(Group.Status.MEMBER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSoleSurvivorThatHasRestartedGivesWayUnlessItWasEdited(boolean isEdited) {
    beginWithNorthOn(6, D, E, F);
    goOnWithout(List.of(D, E), List.of(D, E));
    if (isEdited) {
      assertThat(add("chosen", F)).isInstanceOf(Answer.Confirmed.class);
    }
    fleet.restart(F);
    fleet.runFor(NOTICED);

    fleet.network().heal();
    fleet.runFor(AGES);
    if (isEdited) {
      order(new Command.Vouch(F, "north", true), F);
      fleet.runFor(NOTICED);
    }

    assertEveryServerShows("before", isEdited ? "chosen" : "working");
  }

  /** H was wiped. F has invited it, but cannot send it the board. */
  private void partWithAnEmptyLearner() {
    beginWithNorthOn(8, D, E, G, F, H);
    fleet.wipe(H);
    goOnWithout(List.of(D, E, G), List.of(D, E, G, H));
    fleet.restart(H);
    fleet.runUntil(() -> fleet.server(H).replica(groupOn(F).id()).isPresent());
    fleet.network().cut(F, H);
  }

  /** Each of the servers hears from F, but its question waits on the wire. */
  private void meetWithoutAnAnswer(List<ServerId> working) {
    for (ServerId server : working) {
      fleet.network().repair(server, F);
      fleet.runUntil(() -> groupOn(server).rivalry() != null);
      fleet.network().hold(server, F);
    }
  }

  private void beginWithNorthOn(int servers, ServerId... roster) {
    beginUnchecked(FleetLayout.of(servers));
    north = fleet.createBoard("north", roster);
    add("before", D);
    fleet.runFor(NOTICED);
  }

  private void goOnWithout(List<ServerId> working, List<ServerId> lost) {
    fleet.network().partition(working);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(lost, "north", true), F);
    fleet.runFor(NOTICED);
    assertThat(add("working", D)).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(NOTICED);
  }

  private Group groupOn(ServerId server) {
    return north.on(server).replica().group();
  }
}
