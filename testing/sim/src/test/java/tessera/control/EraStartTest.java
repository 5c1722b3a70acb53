package tessera.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.group.api.Decree;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;
import tessera.sim.check.Violation;
import tessera.sim.world.SimulatedFolder;

/** Tests how an issued era begins, and what is left to go on from if it does not. */
class EraStartTest extends NorthScenario {
  @Test
  void frozenReplicasGoOnIfTheSurvivorDiesBeforeItsEraBegins() {
    beginWithNorthOn(6, D, E, F);
    fleet.crash(D, E);
    issueWithoutWaiting(D, E);
    fleet.wipe(F);
    fleet.restart(D, E);
    fleet.runFor(AGES);
    assertThat(add("frozen", D)).isInstanceOf(Answer.Refused.class);

    acceptLossOf(F);

    confirmAddition("after", D);
    assertThat(stateVia(E)).contains("before", "after").doesNotContain("frozen");
  }

  @Test
  void theFirstEditOfTwoSurvivorsOutlivesAnotherLoss() {
    beginWithNorthOn(8, D, E, F, G, H);
    fleet.wipe(F, G, H);
    fleet.runFor(NOTICED);
    acceptLossOf(F, G, H);
    confirmAddition("next", D);
    fleet.wipe(D);
    fleet.runFor(NOTICED);

    acceptLossOf(D, F, G, H);

    assertThat(stateVia(A)).contains("before", "next");
  }

  @Test
  void aStaleDirectoryDoesNotRollARecoveredBoardBack() {
    beginWithNorthOn(6, D, E, F);
    fleet.crash(C);
    fleet.wipe(D, E);
    fleet.runFor(NOTICED);
    acceptLossOf(D, E);
    confirmAddition("recovered", F);
    fleet.restart(D, E);
    fleet.runFor(AGES.multipliedBy(2));
    fleet.wipe(A, B);
    fleet.restart(C);
    fleet.runFor(NOTICED);

    order(new Command.AcceptLoss(List.of(A, B), Command.ALL_BOARDS, true), C);
    fleet.restart(A, B);
    fleet.runFor(AGES.multipliedBy(2));

    assertNorthGoesOnWith("before", "recovered");
  }

  @Test
  void oneCommandRecoversTheDirectoryAndAThousandBoards() {
    beginWithNorthOn(3, A, B, C);
    IntStream.range(0, 1_000).forEach(i -> fleet.createBoard("b" + i, A, B, C));
    fleet.wipe(B, C);
    fleet.runFor(NOTICED);

    order(new Command.AcceptLoss(List.of(B, C), Command.ALL_BOARDS, true), A);

    assertThat(fleet.server(A).replicas())
        .hasSize(1_002)
        .allMatch(replica -> replica.group().view().roster().era() > 0);
  }

  /** The restarted process may run on a disk from before the era began, so a vouch is no help. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterProcessOfTheChosenServerNeedsAnotherEra(boolean hasHeardOfIt) {
    beginWithNorthOn(6, D, E, F);
    fleet.crash(D, E);
    issueWithoutWaiting(D, E);
    if (hasHeardOfIt) {
      fleet.runUntil(() -> groupOn(F).roster().isDecreed());
    }
    fleet.restart(F);
    fleet.runFor(NOTICED);
    fleet.server(F).inNextTurn(groupOn(F)::vouch);
    fleet.runFor(AGES);
    assertThat(groupOn(F).logEra()).isZero();

    acceptLossOf(D, E);

    confirmAddition("after", F);
    assertThat(groupOn(F).logEra()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(value = "only a command issues an era", withExceptions = Violation.class)
  void aBoardGoesOnIfItsSurvivorsRestartOutlastsTheCommand() {
    beginWithNorthOn(6, D, E, F);
    fleet.crash(D, E);
    issueWithoutWaiting(D, E);
    fleet.crash(F);
    fleet.runFor(AGES);

    fleet.restart(F);
    fleet.runFor(AGES);

    Answer edit = add("after", F);
    Violation.require(edit instanceof Answer.Confirmed, "one command is enough", "%s", edit);
  }

  @Test
  void survivorsOnDisksFromBeforeTheirFirstViewDoNotBeginTheEraAgain() {
    beginWithNorthOn(8, D, E, F, G, H);
    fleet.wipe(F, G, H);
    fleet.runFor(NOTICED);
    fleet.network().cut(D, E);
    issueWithoutWaiting(F, G, H);
    fleet.runFor(NOTICED);
    assertThat(List.of(D, E)).allMatch(id -> groupOn(id).roster().isDecreed());
    SimulatedFolder.Image oldOfD = fleet.server(D).image();
    SimulatedFolder.Image oldOfE = fleet.server(E).image();
    fleet.network().heal();
    fleet.network().partition(List.of(D, E));
    fleet.runFor(NOTICED);
    confirmAddition("first", D);

    fleet.crash(D, E);
    fleet.server(D).restoreDisk(oldOfD);
    fleet.server(E).restoreDisk(oldOfE);
    fleet.restart(D, E);
    fleet.runFor(AGES);

    assertThat(add("second", D)).isInstanceOf(Answer.Refused.class);
    assertThat(List.of(D, E)).allMatch(id -> groupOn(id).logEra() == 0);
  }

  /** Only F hears of the era, since the directory is down. */
  @Test
  void aProcessWhoseEraWasSetAsideDoesNotBeginItAgain() {
    beginWithNorthOn(6, D, E, F);
    fleet.crash(A, B, C);
    fleet.network().partition(List.of(F));
    fleet.runFor(AGES);
    ReplicaManager groups = fleet.server(F).groups();
    var decree = new Decree(1, 0, groups.incarnation(), 0, List.of(D, E));
    Runnable tell = () -> groupOn(F).intend(Roster.issued(1, List.of(F), decree), null);
    fleet.server(F).inNextTurn(tell);
    fleet.runUntil(() -> groupOn(F).logEra() == 1);
    fleet.server(F).inNextTurn(() -> groups.disown(groupOn(F).id()));
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.restart(D, E); // An adoption too ends the sessions, with the news that waits in them.
    fleet.runUntil(() -> north.isOn(F) && groupOn(F).status() == Group.Status.MEMBER);

    fleet.server(F).inNextTurn(tell);
    fleet.runFor(NOTICED);

    assertThat(groupOn(F).isFrozen()).isTrue();
    assertThat(groupOn(F).logEra()).isZero();
  }

  /** The two logs differ at the same positions, and E's has the later view. */
  @Test
  void aSurvivorWhoseLogIsOfAnotherEraSetsItAsideAndJoinsEmpty() {
    beginWithNorthOn(6, D, E, F);
    fleet.network().partition(List.of(F));
    fleet.network().partition(List.of(D, E));
    fleet.runFor(NOTICED);
    force(F, F);
    confirmAddition("chosen", F);
    fleet.runFor(AGES);
    confirmAddition("working", D);
    fleet.crash(D);

    force(F, E, F);
    assertThat(add("alone", F)).isInstanceOf(Answer.Refused.class);
    fleet.network().repair(E, F);
    fleet.runFor(NOTICED);

    assertThat(groupOn(E).view().members()).hasSize(2);
    assertThat(stateVia(E)).contains("chosen").doesNotContain("working");
    fleet.restart(D);
    fleet.network().heal();
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before", "chosen");
  }

  /** F has reported for the first era but missed its view, and is chosen by an outdated survey. */
  @Test
  void anEraThatOverlooksItsSurvivorsConfirmedEditsDoesNotBegin() {
    beginWithNorthOn(6, D, E, F);
    fleet.server(D).inNextTurn(() -> groupOn(D).acceptLoss(List.of(D, E, F), 0));
    fleet.runUntil(() -> groupOn(D).logEra() == 1);
    fleet.crash(F);
    fleet.runFor(NOTICED);
    confirmAddition("meanwhile", D);
    fleet.network().partition(List.of(F));
    fleet.restart(F);
    fleet.runFor(NOTICED);
    assertThat(groupOn(F).logEra()).isZero();
    long known = groupOn(D).roster().epoch();
    fleet.server(F).inNextTurn(() -> groupOn(F).acceptLoss(List.of(D, E, F), known));
    fleet.runFor(NOTICED);

    fleet.network().heal();
    fleet.runFor(AGES);
    assertThat(add("overlooking", F)).isNotInstanceOf(Answer.Confirmed.class);
    assertThat(List.of(D, E)).allMatch(id -> groupOn(id).isFrozen() && groupOn(id).logEra() == 1);

    acceptLossOf();
    confirmAddition("after", F);
    assertThat(stateVia(F)).contains("before", "meanwhile", "after");
  }

  /** Only the starter has logged the first view, which follows all that either survivor held. */
  @Test
  void anEraThatIsIssuedAgainGoesOnFromAFirstViewThatWasNeverDelivered() {
    beginWithNorthOn(8, D, E, F, G, H);
    fleet.wipe(F, G, H);
    issueWithoutWaiting(F, G, H);
    fleet.runUntil(() -> groupOn(D).logEra() + groupOn(E).logEra() > 0);
    ServerId behind = groupOn(D).logEra() == 0 ? D : E;
    fleet.crash(behind);
    fleet.network().cut(D, E);
    fleet.restart(behind);
    fleet.runFor(NOTICED);
    assertThat(groupOn(behind).logEra()).isZero();

    fleet.order(new Command.AcceptLoss(List.of(F, G, H), "north", true), A, 1);
    fleet.runUntil(() -> groupOn(behind).isFrozen());
    fleet.network().heal();
    fleet.runFor(AGES);

    confirmAddition("after", behind);
    assertThat(groupOn(behind).logEra()).isEqualTo(2);
    assertThat(stateVia(behind)).contains("before", "after");
  }

  @Test
  void aSurvivorThatIsOrderedAfterItHasHeardOfTheEraBeginsTheSameOne() {
    beginWithNorthOn(8, D, E, F, G, H);
    fleet.wipe(F, G, H);
    fleet.network().partition(List.of(D, E));
    fleet.server(D).stallDisk(true);
    force(D, D, E);
    assertThat(groupOn(E).roster().isDecreed()).isTrue();

    force(E, E, D);
    fleet.server(D).stallDisk(false);
    fleet.runFor(NOTICED);

    confirmAddition("after", D);
    assertThat(groupOn(E).logEra()).isOne();
  }

  @Test
  void survivorsThatLackTheCallerOrRepeatAServerAreRefused() {
    beginWithNorthOn(6, D, E, F);

    for (List<ServerId> survivors : List.of(List.<ServerId>of(), List.of(E), List.of(D, D))) {
      assertThatThrownBy(() -> groupOn(D).acceptLoss(survivors, 0))
          .isInstanceOf(IllegalArgumentException.class);
    }

    confirmAddition("after", D);
    assertThat(groupOn(D).roster().era()).isZero();
  }

  @Test
  void oneOfTwoSidesThatAProgramGivesOneEraStopsOnceTheyMeet() {
    giveOneEraToDAndE();

    fleet.network().repair(D, E);
    fleet.runFor(AGES);

    assertThat(List.of(D, E)).filteredOn(id -> groupOn(id).isFrozen()).hasSize(1);
    ServerId frozen = groupOn(D).isFrozen() ? D : E;
    assertThat(groupOn(frozen).status()).isEqualTo(Group.Status.STALLED);
    String given = frozen.equals(D) ? "west" : "east";
    String kept = frozen.equals(D) ? "east" : "west";
    assertThat(stateVia(frozen.equals(D) ? E : D)).contains(kept).doesNotContain(given);
  }

  @Test
  void eitherOfTwoSidesOfOneEraGoesOnIfItIsGivenTheNext() {
    giveOneEraToDAndE();
    fleet.network().repair(D, E);
    fleet.runFor(AGES);

    force(D, D);
    Group west = groupOn(D);
    Roster later = west.roster();
    fleet.server(D).inNextTurn(() -> west.intend(later, later.with(E)));
    fleet.runFor(NOTICED);

    assertThatEastIsOnlyInACopy();
  }

  @Test
  void anEraThatNamesSurvivorsOfTwoSidesOfOneEraDoesNotMixTheirLogs() {
    giveOneEraToDAndE();
    force(D, D, E);

    fleet.network().repair(D, E);
    fleet.runFor(AGES);

    assertThat(groupOn(E).view().members()).hasSize(2);
    assertThatEastIsOnlyInACopy();
  }

  @Test
  void aSoleSurvivorThatIsOrderedAgainOnAnOldDiskBeginsAnotherSide() {
    beginWithNorthOn(6, D, E, F);
    fleet.network().partition(List.of(D));
    SimulatedFolder.Image old = fleet.server(D).image();
    force(D, D);
    Roster first = groupOn(D).roster();

    fleet.server(D).restoreDisk(old);
    fleet.restart(D);
    fleet.runFor(NOTICED);
    force(D, D);

    assertThat(groupOn(D).roster().era()).isEqualTo(first.era());
    assertThat(groupOn(D).roster().isOfSameChain(first)).isFalse();
  }

  @Test
  void aRestartDuringAnAcceptedLossNeedsNoSecondCommand() {
    beginWithNorthOn(6, D, E, F);
    fleet.crash(D, E);
    fleet.runFor(NOTICED);
    beginAsking(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    fleet.runUntil(
        () ->
            Stream.of(A, B, C)
                .flatMap(id -> fleet.server(id).directory().boards().stream())
                .anyMatch(board -> board.roster().isDecreed()));

    fleet.restart(F);
    fleet.runFor(AGES);

    confirmAddition("after", F);
  }

  private void giveOneEraToDAndE() {
    beginWithNorthOn(6, D, E, F);
    List.of(D, E, F).forEach(server -> fleet.network().partition(List.of(server)));
    force(D, D);
    force(E, E);
    confirmAddition("west", D);
    confirmAddition("east", E);
  }

  private void assertThatEastIsOnlyInACopy() {
    assertThat(stateVia(E)).contains("west").doesNotContain("east");
    fleet.network().heal();
    fleet.runFor(AGES);
    assertThat(keptStatesOf("north", A)).anyMatch(state -> state.contains("east"));
  }

  /** Gives the order as a program that uses the library would. */
  private void force(ServerId via, ServerId... survivors) {
    fleet.server(via).inNextTurn(() -> groupOn(via).acceptLoss(List.of(survivors), 0));
    fleet.runFor(NOTICED);
  }

  private void issueWithoutWaiting(ServerId... lost) {
    fleet.runFor(NOTICED);
    fleet.order(new Command.AcceptLoss(List.of(lost), "north", true), A, 1);
    fleet.runUntil(
        () -> requireNonNull(fleet.server(A).directory().board("north")).roster().isDecreed());
  }
}
