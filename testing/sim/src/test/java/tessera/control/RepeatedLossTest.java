package tessera.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.NOT_POSSIBLE;
import static tessera.api.Answer.Invalid.Reason.NO_SUCH_BOARD;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.EventQueue.MILLIS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.ObservedReplica;
import tessera.sim.world.SimulatedDisk;

/** Tests which side goes on if a board has had more than one accepted loss. */
class RepeatedLossTest extends TwoSidesScenario {
  private static final GroupId NORTH = new GroupId(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBoardDefendsItsEditsAgainstAServerThatItOnceLost(boolean isEditedBetween) {
    SimulatedBoard north = beginWithNorthOn(6, D, E, F);
    fleet.wipe(E);
    fleet.wipe(F);
    fleet.runFor(NOTICED);
    force(D, E, F);
    fleet.restart(E, F);
    await(() -> north.on(D).replica().group().roster().size() == 3);
    if (isEditedBetween) {
      confirm("between", D);
    }
    fleet.runFor(NOTICED);
    cutOff(F);
    goOnWith(F);
    confirm("working", D);

    heal();

    assertEveryServerShows("before", "working");
  }

  @Test
  void survivorsThatWereForcedTwiceGiveWay() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(G, H);
    goOnWith(G, H);
    fleet.crash(H);
    fleet.runFor(NOTICED);
    goOnWith(G);
    confirm("working", D);

    fleet.restart(H);
    heal();

    assertEveryServerShows("before", "working");
  }

  @Test
  void survivorsThatWereEditedBetweenTheirTwoLossesGoOn() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(G, H);
    goOnWith(G, H);
    confirm("chosen", G);
    fleet.crash(H);
    fleet.runFor(NOTICED);
    goOnWith(G);
    confirm("working", D);

    fleet.restart(H);
    heal();

    assertEveryServerShows("before", "chosen");
  }

  /** The ranks decide whether the later choice has the higher era, the same or a lower one. */
  @ParameterizedTest
  @CsvSource({"0,4,0", "4,0,0", "3,4,0", "0,4,5", "4,0,5", "3,4,5", "0,4,30", "4,0,30", "3,4,30"})
  void twoSurvivorsThatWereForcedApartGiveWayInTurn(int rankOfG, int rankOfH, int pauseSeconds) {
    var roster = new ArrayList<>(List.of(D, E, F));
    roster.add(Math.min(rankOfG, rankOfH), rankOfG < rankOfH ? G : H);
    roster.add(Math.max(rankOfG, rankOfH), rankOfG < rankOfH ? H : G);
    beginWithNorthOn(8, roster.toArray(ServerId[]::new));
    cutOff(G);
    cutOff(H);
    goOnWith(G);
    goOnWith(H);
    confirm("working", D);

    List.of(D, E, F).forEach(server -> fleet.network().repair(server, G));
    fleet.runFor(Duration.ofSeconds(pauseSeconds));
    heal();

    assertEveryServerShows("before", "working");
  }

  @Test
  void survivorsThatHaveRestartedAndCannotReachEachOtherGiveWay() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(G, H);
    goOnWith(G, H);
    confirm("working", D);
    fleet.network().cut(G, H);
    fleet.restart(G, H);
    fleet.runFor(NOTICED);

    for (ServerId survivor : List.of(G, H)) {
      List.of(D, E, F).forEach(server -> fleet.network().repair(server, survivor));
    }
    fleet.runFor(AGES);
    heal();

    assertEveryServerShows("before", "working");
  }

  @Test
  void aWorkingSideThatWasForcedTooGoesOn() {
    beginWithNorthOn(7, D, E, F, G);
    cutOff(F, G);
    force(D, F, G);
    goOnWith(F, G);
    confirm("working", D);

    heal();

    assertEveryServerShows("before", "working");
  }

  @Test
  void aSurvivorKeepsAnEditThatASideWhichWasForcedEarlierHasMissed() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(D, E);
    confirm("missed", F);
    fleet.runFor(NOTICED);
    goOnWith(D, E);
    confirm("working", D);
    fleet.crash(G, H);
    cutOff(F);
    goOnWith(F);

    heal();

    assertThat(stateVia(D)).contains("before", "missed");
  }

  @Test
  @ExpectedToFail(
      value = "nobody can tell that the disk is from before its side grew",
      withExceptions = AssertionError.class)
  void anOldDiskOfASoleSurvivorDoesNotConcedeForItsSide() {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    fleet.wipe(H);
    cutOff(D, E, G);
    force(F, D, E, G, H);
    SimulatedDisk.Image alone = fleet.server(F).disk().image();
    fleet.restart(H);
    await(() -> north.on(F).replica().group().roster().size() == 2);
    confirm("chosen", F);
    confirm("working", D);

    fleet.crash(F, H);
    fleet.server(F).restoreDisk(alone);
    fleet.restart(F);
    heal();
    fleet.restart(H);
    fleet.runFor(AGES);

    assertThat(stateVia(D)).contains("chosen");
  }

  @Test
  void aWorkingSideThatWasForcedAfterARestartGoesOn() {
    beginWithNorthOn(6, D, E, F);
    confirm("logged", D);
    fleet.runFor(NOTICED);
    cutOff(E);
    cutOff(F);
    fleet.restart(E);
    fleet.runFor(NOTICED);
    goOnWith(E);
    confirm("working", E);
    goOnWith(F);

    heal();

    assertEveryServerShows("before", "logged", "working");
  }

  @Test
  void anEditedSideOutlastsAContestBetweenTwoUneditedOnes() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(H);
    confirm("missed", D);
    fleet.runFor(NOTICED);
    cutOff(G);
    goOnWith(G);
    confirm("chosen", G);
    goOnWith(H);

    List.of(D, E, F).forEach(server -> fleet.network().repair(server, H));
    fleet.runFor(AGES);
    heal();

    assertEveryServerShows("before", "missed", "chosen");
  }

  /** E alone has logged an edit, and applies it at the {@code seq} that F's last edit has. */
  @Test
  void aSurvivorKeepsAnEditInWhosePlaceAnEarlierSideHasLoggedAnother() {
    beginWithNorthOn(6, E, D, F);
    fleet.network().partition(List.of(E));
    assertThat(add("unconfirmed", E)).isInstanceOf(Answer.Unknown.class);
    confirm("missed", F);
    fleet.runFor(NOTICED);
    goOnWith(E);
    confirm("working", E);
    assertThat(stateVia(E)).contains("unconfirmed");
    cutOff(F);
    goOnWith(F);

    heal();

    assertEveryServerShows("before", "missed");
  }

  /** The ranks decide whether the winner's era is above that of the edited side. */
  @ParameterizedTest
  @CsvSource({"0,4", "4,0", "1,0", "4,3"})
  void anEditedSideOutlastsAWinnerThatHasReplacedIt(int rankOfG, int rankOfH) {
    var roster = new ArrayList<>(List.of(D, E, F));
    roster.add(Math.min(rankOfG, rankOfH), rankOfG < rankOfH ? G : H);
    roster.add(Math.max(rankOfG, rankOfH), rankOfG < rankOfH ? H : G);
    SimulatedBoard north = beginWithNorthOn(8, roster.toArray(ServerId[]::new));
    letAnUneditedSideWinBesideG();
    order(new Command.Drain(G), D);
    await(() -> !north.on(D).replica().group().roster().contains(G));

    heal();

    assertEveryServerShows("missed", "chosen");
  }

  /** A replica that is between views cannot tell that its side has no edit. */
  @ParameterizedTest
  @ValueSource(ints = {700, 1600})
  void aWinnerThatHasConcededNeitherOverrulesNorContestsDuringAViewChange(int waitMillis) {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    letAnUneditedSideWinBesideG();
    order(new Command.Drain(G), D);
    await(() -> !north.on(D).replica().group().roster().contains(G));
    fleet.runFor(NOTICED);
    Group chosen = north.on(G).replica().group();
    List<ServerId> winners = north.on(D).replica().group().roster().servers();
    long era = north.on(D).replica().group().roster().era();
    fleet.network().heal();
    allBut(G).forEach(server -> fleet.network().hold(G, server));
    fleet.runUntil(() -> chosen.roster().era() > era);

    ServerId sequencer = requireNonNull(north.on(D).replica().group().sequencer());
    List<ServerId> rest = winners.stream().filter(id -> !id.equals(sequencer)).toList();
    rest.forEach(from -> rest.forEach(to -> fleet.network().delay(from, to, 200 * MILLIS)));
    fleet.crash(sequencer);
    List<Group> others = rest.stream().map(id -> north.on(id).replica().group()).toList();
    fleet.runFor(Duration.ofMillis(waitMillis));
    rest.forEach(server -> fleet.network().repairOneWay(G, server));
    fleet.runUntil(
        () -> {
          return others.stream().allMatch(group -> group.roster().era() > era);
        });
    fleet.restart(sequencer);
    heal();

    assertEveryServerShows("missed", "chosen");
  }

  @Test
  void aMoveOfAnEditedSideOutlastsAContestBetweenTwoUneditedOnes() {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    SimulatedBoard east = fleet.createBoard("east", D, E, F, G, H);
    fleet.runFor(NOTICED);
    cutOff(H);
    move("missed", D, north, east);
    cutOff(G);
    order(new Command.AcceptLoss(allBut(G), "north", true), G);
    order(new Command.AcceptLoss(allBut(G), "east", true), G);
    fleet.runFor(NOTICED);
    move("chosen", G, north, east);
    order(new Command.AcceptLoss(allBut(H), "north", true), H);
    order(new Command.AcceptLoss(allBut(H), "east", true), H);
    bringBackH();

    fleet.network().heal();
    fleet.runFor(NOTICED.multipliedBy(3));

    assertEveryServerShows("missed", "chosen");
    assertThat(stateOf("east", D)).contains("missed", "chosen");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveStaysWholeIfAServerOfOneOfItsBoardsIsSilent(boolean isEastEditedSince) {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    SimulatedBoard east = fleet.createBoard("east", D, E, C, G, H);
    letUneditedSidesWinBesideAMove(north, east);
    if (isEastEditedSince) {
      editEast(east);
    }
    fleet.crash(C);

    heal();
    fleet.runFor(AGES);

    assertThat(stateVia(D).contains("chosen")).isEqualTo(stateOf("east", D).contains("chosen"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveStaysWholeIfTheWinnersHaveReplacedItsSide(boolean isEastEditedSince) {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    SimulatedBoard east = fleet.createBoard("east", D, E, F, G, H);
    letUneditedSidesWinBesideAMove(north, east);
    order(new Command.Drain(G), D);
    await(() -> !north.on(D).replica().group().roster().contains(G));
    await(() -> !east.on(D).replica().group().roster().contains(G));
    if (isEastEditedSince) {
      editEast(east);
    }

    heal();
    fleet.runFor(AGES);

    assertThat(stateVia(D).contains("chosen")).isEqualTo(!isEastEditedSince);
    assertThat(stateOf("east", D).contains("chosen")).isEqualTo(!isEastEditedSince);
  }

  @Test
  void theWinnerOfAContestKeepsAnEditThatItHasConfirmedSince() {
    beginWithNorthOn(8, D, E, F, G, H);
    letAnUneditedSideWinBesideG();
    confirm("working", D);

    heal();

    assertEveryServerShows("before", "missed", "working");
  }

  @Test
  void theWinnerOfAContestGoesOnIfAnOperatorHasChosenItSince() {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    letAnUneditedSideWinBesideG();
    order(new Command.Remove(G), D);
    await(() -> !north.on(D).replica().group().roster().contains(G));

    heal();

    assertThat(stateVia(D)).contains("missed").doesNotContain("chosen");
  }

  @Test
  @ExpectedToFail(
      value = "only a side that is at work can contest",
      withExceptions = AssertionError.class)
  void anEditedSideThatHasRestartedOutlastsAContestBetweenTwoUneditedOnes() {
    beginWithNorthOn(8, D, E, F, G, H);
    letAnUneditedSideWinBesideG();
    fleet.restart(G);

    heal();
    ask(new Command.Vouch(G, "north", true), G);
    fleet.runFor(AGES);

    assertEveryServerShows("before", "missed", "chosen");
  }

  /** The edit is rejected, since the berth exists. Nobody can tell that without delivering it. */
  @Test
  @ExpectedToFail(
      value = "a survivor with a message that it cannot deliver does not answer",
      withExceptions = AssertionError.class)
  void survivorsThatHaveRestartedWithAnUndeliveredMessageGiveWay() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(G, H);
    goOnWith(G, H);
    assertThat(add("before", G)).isInstanceOf(Answer.Rejected.class);
    confirm("working", D);
    fleet.network().cut(G, H);
    fleet.restart(G, H);
    fleet.runFor(NOTICED);

    for (ServerId survivor : List.of(G, H)) {
      List.of(D, E, F).forEach(server -> fleet.network().repair(server, survivor));
    }
    fleet.runFor(AGES);
    heal();

    assertEveryServerShows("before", "working");
  }

  /** The survey no longer chooses such a survivor, but an earlier version may have forced it. */
  @Test
  void aSurvivorThatWasCutOffWhileTheBoardWasMadeGivesWay() {
    ObservedReplica survivor = acceptLossOnCBeforeItHasTheBoard();
    survivor.group().acceptLoss(List.of(C), survivor.group().roster().epoch());
    fleet.runFor(NOTICED);
    assertThat(survivor.group().roster().servers()).containsExactly(C);
    assertThat(survivor.seq()).isZero();
    confirm("working", D);

    heal();

    assertEveryServerShows("working");
  }

  @Test
  void aBoardThatNoSurvivorHasReceivedDoesNotRefuseForGood() {
    acceptLossOnCBeforeItHasTheBoard();
    assertTurnedDown(
        new Command.AcceptLoss(allBut(C), "north", true), C, NOT_POSSIBLE, "has no copy left");

    order(new Command.AcceptLoss(List.of(D, E, C), "north", true), C);
    List.of(D, E, F).forEach(server -> order(new Command.Remove(server), C));
    fleet.runFor(AGES);

    assertThat(add("later", C))
        .isInstanceOfSatisfying(
            Answer.Invalid.class, it -> assertThat(it.reason()).isEqualTo(NO_SUCH_BOARD));
  }

  @Test
  void aBoardThatNoSurvivorHasReceivedReturnsWithItsServers() {
    acceptLossOnCBeforeItHasTheBoard();
    order(new Command.AcceptLoss(List.of(D, E, C), "north", true), C);
    confirm("working", D);
    fleet.restart(D, E);

    heal();

    assertEveryServerShows("working");
  }

  @Test
  void aSurvivorThatHasLoggedTheBoardButNotDeliveredItGoesOn() {
    beginWithNorthOnItsWayToC();
    Group group = fleet.server(C).replica(NORTH).orElseThrow().group();
    fleet.runUntil(() -> !group.hasOnlyViews());
    List.of(D, E).forEach(server -> fleet.network().cut(server, C));
    fleet.runFor(NOTICED);
    fleet.crash(D, E);
    fleet.restart(C);
    fleet.runFor(NOTICED);
    assertThat(fleet.server(C).replica(NORTH).orElseThrow().name()).isEmpty();

    force(C, D, E);

    confirm("later", C);
  }

  /** C has the board's first view, and not its first message, so its {@code seq} never jumps. */
  private ObservedReplica acceptLossOnCBeforeItHasTheBoard() {
    beginWithNorthOnItsWayToC();
    List.of(D, E).forEach(server -> fleet.network().cut(server, C));
    fleet.runFor(NOTICED);
    cutOff(C);
    order(new Command.AcceptLoss(allBut(C), Command.ALL_BOARDS, true), C);
    fleet.runFor(NOTICED);
    return fleet.server(C).replica(NORTH).orElseThrow();
  }

  private void beginWithNorthOnItsWayToC() {
    beginUnchecked(FleetLayout.of(6));
    fleet.requestBoard("north", 3, List.of(D, E, C));
    fleet.runUntil(
        () ->
            fleet
                .server(C)
                .replica(NORTH)
                .filter(it -> !it.deliveredViews().isEmpty())
                .isPresent());
  }

  /** G has every edit of D, E and F, and one more. They overtake H, which was chosen after G. */
  private void letAnUneditedSideWinBesideG() {
    cutOff(H);
    confirm("missed", D);
    fleet.runFor(NOTICED);
    cutOff(G);
    goOnWith(G);
    confirm("chosen", G);
    goOnWith(H);
    bringBackH();
  }

  private void letUneditedSidesWinBesideAMove(SimulatedBoard north, SimulatedBoard east) {
    fleet.runFor(NOTICED);
    cutOff(H);
    move("missed", D, north, east);
    cutOff(G);
    order(new Command.AcceptLoss(allBut(G), "north", true), G);
    order(new Command.AcceptLoss(allBut(G), "east", true), G);
    fleet.runFor(NOTICED);
    move("chosen", G, north, east);
    order(new Command.AcceptLoss(allBut(H), "north", true), H);
    order(new Command.AcceptLoss(allBut(H), "east", true), H);
    bringBackH();
  }

  private void bringBackH() {
    fleet.serverIds().stream()
        .filter(server -> !server.equals(G))
        .forEach(server -> fleet.network().repair(server, H));
    fleet.runFor(AGES);
  }

  private SimulatedBoard beginWithNorthOn(int servers, ServerId... roster) {
    beginUnchecked(FleetLayout.of(servers));
    SimulatedBoard north = fleet.createBoard("north", roster);
    confirm("before", D);
    fleet.runFor(NOTICED);
    return north;
  }

  private void cutOff(ServerId... servers) {
    fleet.network().partition(List.of(servers));
    fleet.runFor(NOTICED);
  }

  private void goOnWith(ServerId... side) {
    force(side[0], allBut(side).toArray(ServerId[]::new));
  }

  private List<ServerId> allBut(ServerId... side) {
    return fleet.serverIds().stream().filter(id -> !List.of(side).contains(id)).toList();
  }

  private void force(ServerId via, ServerId... lost) {
    order(new Command.AcceptLoss(List.of(lost), "north", true), via);
    fleet.runFor(NOTICED);
  }

  private void confirm(String berth, ServerId via) {
    assertThat(add(berth, via)).isInstanceOf(Answer.Confirmed.class);
  }

  private void move(String berth, ServerId via, SimulatedBoard from, SimulatedBoard to) {
    String op = "{\"op\":\"equip\",\"addBerths\":[\"" + berth + "\"]}";
    fleet.runUntil(fleet.planner("p").via(via).submit(from.part(op), to.part(op))::isConfirmed);
    fleet.runFor(NOTICED);
  }

  private void editEast(SimulatedBoard east) {
    String op = "{\"op\":\"equip\",\"addBerths\":[\"working\"]}";
    fleet.runUntil(fleet.planner("p").via(D).submit(east.part(op))::isConfirmed);
  }

  private void heal() {
    fleet.network().heal();
    fleet.runFor(AGES);
  }
}
